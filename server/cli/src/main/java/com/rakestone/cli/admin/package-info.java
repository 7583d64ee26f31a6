/** Commands that use the admin ports. */
package com.rakestone.cli.admin;
