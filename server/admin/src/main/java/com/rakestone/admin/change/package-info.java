/**
 * Changes that span groups. Each reads the groups' journaled state and orders its steps so that it is safe to stop after
 * any of them, and to run it again.
 */
package com.rakestone.admin.change;
