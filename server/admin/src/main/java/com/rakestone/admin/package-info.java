/** The administration API and its client. */
package com.rakestone.admin;
