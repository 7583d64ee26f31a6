/** Imports a venue's statement of executions. */
package com.rakestone.admin.statement;
