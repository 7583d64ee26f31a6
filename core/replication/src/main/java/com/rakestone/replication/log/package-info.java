/** Copies, commits and delivers the journal, transfers snapshots, and compares state digests. */
package com.rakestone.replication.log;
