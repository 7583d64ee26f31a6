package com.rakestone.peer.harness;

/** How the polling threads use the CPUs. */
public enum Threading {
    /** The polling threads spin on reserved CPUs. */
    PINNED,

    /** The polling threads spin with a yield and the kernel schedules them, as in the gateway. */
    UNPINNED,

    /** Threads are not pinned and sleep when idle, for a functional test on a small or busy machine. */
    SHARED
}
