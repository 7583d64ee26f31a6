package com.rakestone.gateway;

import com.rakestone.gateway.pipeline.ProgressFlag;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process that kills this gateway when it stalls as the primary. A FIX venue permits one logon, and keeps a frozen
 * primary's for about three heartbeat intervals unless its socket closes. See journal/fix-adapter.md. A standby with an open FIX port
 * counts as a primary here, because its kernel would accept the connections that should move to another replica.
 */
final class Watchdog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final int TICKS_PER_TIMEOUT = 10;

    /** The kernel discards a SIGKILL for this process, unless it comes from outside its namespace. */
    private static final long INIT_PID = 1;

    private static final int PRIMARY = 'p';
    private static final int STANDBY = 's';

    /**
     * A shell has no garbage collector that could stall with the gateway's. It exits at the end of its input, so it never
     * signals another process with the same ID. Reading the states of a hundred threads can double a tick, so the clock
     * ends the timeout. It does so only after half of the ticks, so that a pause of the whole host kills nothing.
     */
    private static final String SCRIPT = """
            trap '' HUP INT TERM
            pid=$1 tick_seconds=$2 max_tick_count=$3 kills_runnable=$4 timeout_ms=$5 role= tick_count=0
            has_runnable_thread() {
              local file status
              for file in /proc/"$pid"/task/*/stat; do
                read -r status <"$file" && [[ $status == *') R '* ]] && return
              done 2>/dev/null
              false
            }
            # Sets now_ms, which has a resolution of 10 ms.
            read_clock() {
              local seconds idle_seconds
              read -r seconds idle_seconds </proc/uptime && now_ms=$((10#${seconds/./}0))
            } 2>/dev/null
            restart_timeout() {
              read_clock
              tick_count=0 deadline_ms=$((now_ms + timeout_ms))
            }
            has_timeout_expired() {
              read_clock
              ((++tick_count >= max_tick_count || (tick_count >= max_tick_count / 2 && now_ms > deadline_ms)))
            }
            has_exited() {
              local status
              ! kill -0 "$pid" || { read -r status <"/proc/$pid/stat" && [[ ${status##*) } == Z* ]]; }
            } 2>/dev/null
            kill_gateway() {
              local attempt
              echo "The watchdog sends SIGKILL to process $pid, a primary that has stalled" >&2
              kill -s KILL "$pid" || return
              for ((attempt = 0; attempt < 100; attempt++)); do
                has_exited && echo "The watchdog killed process $pid" >&2 && return
                sleep 0.05
              done
              echo "Process $pid has not exited 5 s after SIGKILL, so a venue may still hold its logon" >&2
            }
            while :; do
              heartbeat=
              read -r -N 1 -t "$tick_seconds" heartbeat
              status=$?
              # read reports a timeout even for a byte that arrives just before it.
              if [[ $heartbeat ]]; then
                role=$heartbeat
                restart_timeout
              elif ((status <= 128)); then
                exit
              elif [[ $role != p ]] || { [[ $kills_runnable == false ]] && has_runnable_thread; }; then
                restart_timeout
              elif has_timeout_expired; then
                kill_gateway
                exit
              fi
            done
            """;

    private final Process shell;
    private final ScheduledExecutorService heartbeats = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "watchdog");
        thread.setDaemon(true);
        return thread;
    });

    /**
     * Kills {@code pid} once {@code progress} has not been recorded for {@code timeout} since {@code isPrimary} was true.
     * Unless {@code killsRunnableProcess}, a thread that runs or waits for a CPU counts as progress.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // sendHeartbeat handles its failure.
    Watchdog(
            long pid,
            Duration timeout,
            boolean killsRunnableProcess,
            ProgressFlag progress,
            BooleanSupplier isPrimary) {
        if (pid == INIT_PID) {
            throw new IllegalArgumentException(
                    "the watchdog cannot kill process 1 of a PID namespace; start the gateway"
                            + " with bin/rakestone or under an init process");
        }
        long tickNs = timeout.toNanos() / TICKS_PER_TIMEOUT;
        String tickSeconds = BigDecimal.valueOf(tickNs, 9).toPlainString();
        try {
            shell = new ProcessBuilder(
                            "bash",
                            "-c",
                            SCRIPT,
                            "rakestone-gateway-watchdog",
                            Long.toString(pid),
                            tickSeconds,
                            Integer.toString(TICKS_PER_TIMEOUT),
                            Boolean.toString(killsRunnableProcess),
                            Long.toString(timeout.toMillis()))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException cause) {
            throw new UncheckedIOException(
                    "cannot start bash for the watchdog; install it, or set gateway.kill_frozen_primary = false",
                    cause);
        }
        heartbeats.scheduleWithFixedDelay(
                () -> sendHeartbeat(progress, isPrimary), 0, tickNs / 2, TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        heartbeats.shutdownNow();
        shell.destroyForcibly();
    }

    private void sendHeartbeat(ProgressFlag progress, BooleanSupplier isPrimary) {
        if (!progress.consumeProgress()) {
            return;
        }
        try {
            shell.getOutputStream().write(isPrimary.getAsBoolean() ? PRIMARY : STANDBY);
            shell.getOutputStream().flush();
        } catch (IOException cause) {
            if (!heartbeats.isShutdown()) {
                LOG.warn("The watchdog has exited, so nothing kills this gateway if it freezes", cause);
                heartbeats.shutdown();
            }
        }
    }
}
