/** Makes a disk of unknown age current, and decides which process holds each replica ID. */
package com.rakestone.replication.recovery;
