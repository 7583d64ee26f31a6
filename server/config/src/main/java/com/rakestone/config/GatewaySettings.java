package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The {@code [gateway]} table: tuning that is local to a process and never affects the state machine. To add a setting,
 * add a component with a {@link Default}, and a row to docs/operating/configuration.md.
 *
 * @param failureTimeoutMs the silence after which a standby starts an election; 0 chooses it from the core count
 * @param maxOrderAgeMs a primary denies an older new order or replace; 0 for no limit. The default leaves 100 ms of
 *     the one-second limit for the path from admission to the venue.
 * @param strategyThreads the most strategy I/O threads; 0 chooses it from the core count
 * @param venueThreads the most threads that share the venue sessions; 0 chooses it from the core count
 * @param fixThreads the most threads that share the sessions of FIX clients; 0 chooses it from the core count
 * @param warmUp compiles the order path before the first order; automatically off with under two cores per gateway,
 *     where it competes with trading. Turn it on if the host is idle at start (journal/warm-up.md)
 * @param spin saves a thread wakeup at each stage; automatically off with under four cores per gateway. Turn it on
 *     if the node's cores are its own (journal/thread-layout.md)
 * @param journalAffinity saves CPU wakeups in each synced write; automatically off with under four cores per gateway,
 *     because it keeps one CPU busy. Turn it on if one is free (journal/journal-cpu.md)
 * @param orderPathCpus removes stalls of several milliseconds in which the order path shares a CPU with another thread.
 *     Empty by default, because only the operator knows which CPUs are free. Set it if some are (journal/cpu-placement.md)
 * @param preallocation zeroes segments while idle instead of under load; automatically off with under four cores per
 *     gateway, because it takes 768 MiB. Turn it on for the peak rate (journal/order-path-latency.md)
 * @param archiveDirectory the parent of each replica's archive; by default the archive is in the data directory
 * @param fixLogDirectory the parent of each replica's raw log of FIX messages, which certification and disputes need. Off
 *     by default, because it writes about 520 bytes a request, and on the journal's disk that can delay its syncs. Set it if
 *     the host has another disk, or the rate is low (journal/fix-message-log.md)
 * @param fixLogMaxMib each replica deletes its oldest files of that log above this size
 * @param lowDiskSpaceMib the free space below which a primary denies new orders
 * @param trustDiskAfterReboot resumes trading without {@code force-join} when a host reboots while another is gone, if
 *     two disks and every venue agree. Off by default because an old copy of a disk that lacks only entries that no
 *     venue has seen passes those checks. Turn it on if disks are never rolled back (journal/forced-join.md)
 * @param killFrozenPrimary in a group with a FIX session and disk durability, a child process kills a primary that has
 *     had no runnable thread for 150 or 250 ms, which frees its logons seconds earlier
 *     (journal/bugs/fix-frozen-primary.md)
 * @param watchdogTimeoutMs that child process instead kills a primary that stalls this long for any cause. 0 by default,
 *     because a lack of CPU then costs a restart. Set 250 if the gateway has its own CPUs (journal/fix-adapter.md)
 * @param witnessDirectory a tmpfs directory, outside every data directory
 */
public record GatewaySettings(
        @Default("0") @Range(max = 60_000) int failureTimeoutMs,
        @Default("900") @Range(max = 3_600_000) int maxOrderAgeMs,
        @Default("'auto'") ThreadLayout threads,
        @Default("0") @Range(max = 64) int strategyThreads,
        @Default("0") @Range(max = 64) int venueThreads,
        @Default("0") @Range(max = 64) int fixThreads,
        @Default("'auto'") Toggle warmUp,
        @Default("'auto'") Toggle spin,
        @Default("'auto'") Toggle journalAffinity,
        @Default("[]") List<Integer> orderPathCpus,
        @Default("0") long snapshotIntervalEntries,
        @Default("64") @Range(min = 1, max = 1024) int segmentSizeMib,
        @Default("'auto'") Toggle preallocation,
        @Default("'keep'") ArchiveMode archive,
        Optional<Path> archiveDirectory,
        Optional<Path> fixLogDirectory,
        @Default("10_240") @Range(min = 16, max = 1_000_000) int fixLogMaxMib,
        @Default("1024") @Range(min = 1) int lowDiskSpaceMib,
        @Default("false") boolean trustDiskAfterReboot,
        @Default("true") boolean killFrozenPrimary,
        @Default("0") @Range(max = 60_000) int watchdogTimeoutMs,
        @Default("'/dev/shm'") Path witnessDirectory) {
    public static final GatewaySettings DEFAULTS = Toml.createDefaults(GatewaySettings.class);

    private static final int MAX_CPU_INDEX = 1023;

    /** A garbage collection can take half of this. */
    private static final int MIN_WATCHDOG_TIMEOUT_MS = 100;

    public GatewaySettings {
        if (watchdogTimeoutMs != 0 && watchdogTimeoutMs < MIN_WATCHDOG_TIMEOUT_MS) {
            throw new InvalidSettingException(
                    "watchdog_timeout_ms", watchdogTimeoutMs + " is neither 0 nor at least " + MIN_WATCHDOG_TIMEOUT_MS);
        }
        if (orderPathCpus.stream()
                        .filter(cpu -> cpu >= 0 && cpu <= MAX_CPU_INDEX)
                        .distinct()
                        .count()
                != orderPathCpus.size()) {
            throw new InvalidSettingException(
                    "order_path_cpus", orderPathCpus + " must be distinct numbers from 0 to " + MAX_CPU_INDEX);
        }
    }

    /** A switch that {@link NodeTuning} sets from the core count if it is {@code AUTO}. */
    public enum Toggle {
        AUTO,
        ON,
        OFF;

        public boolean resolve(boolean automaticValue) {
            return this == AUTO ? automaticValue : this == ON;
        }
    }

    /** How the stages of the order path share threads. See journal/thread-layout.md. */
    public enum ThreadLayout {
        AUTO,
        /** Strategy I/O, the sequencer and the engine share one thread. */
        SINGLE,
        /** The sequencer and the engine share one thread. */
        SPLIT,
        /** Each stage has its own thread. */
        PIPELINED
    }

    /** What happens to a journal segment that snapshots have made unnecessary. */
    public enum ArchiveMode {
        KEEP,
        /**
         * Saves the archives' disk space and I/O. Off by default because the archives are the audit trail; turn it on for
         * long benchmarks. See journal/retention.md.
         */
        DISCARD
    }

    /** Returns the directory of one replica's archives, unless they are in its data directory. */
    public Optional<Path> findArchiveDirectory(int groupId, int replicaId) {
        return archiveDirectory.map(parent -> resolveReplica(parent, groupId, replicaId));
    }

    /** Returns the directory of one replica's raw FIX log, unless it writes none. */
    public Optional<Path> findFixLogDirectory(int groupId, int replicaId) {
        return fixLogDirectory.map(parent -> resolveReplica(parent, groupId, replicaId));
    }

    private static Path resolveReplica(Path parent, int groupId, int replicaId) {
        return parent.resolve("group-" + groupId + "-replica-" + replicaId);
    }
}
