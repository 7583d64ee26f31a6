/** Runs a local cluster as child processes. */
package com.rakestone.supervisor;
