/** Epochs, elections, commit and recovery. */
package com.rakestone.replication;
