package com.rakestone.gateway.recovery;

import com.rakestone.gateway.recovery.Finding.Verdict;
import com.rakestone.gateway.recovery.SessionCheck.JournaledSession;
import com.rakestone.gateway.session.SessionProbe;
import com.rakestone.replication.DiskComparison;
import com.rakestone.transport.TransportContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One comparison: of the disks, and then, once their committed entries are applied, of each venue session. */
final class JournalComparison implements AutoCloseable {
    private static final long REPLAY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final TransportContext transport;
    private final SessionProbe.Factory probeFactory;
    private final int replicaId;
    private final CompletableFuture<DiskComparison> disks;
    private final Function<DiskComparison, CompletableFuture<Optional<List<JournaledSession>>>> sessionReader;
    private final long replayDeadlineNs;
    private CompletableFuture<Optional<List<JournaledSession>>> sessions =
            CompletableFuture.completedFuture(Optional.empty());
    private List<SessionCheck> sessionChecks = List.of();

    /** The result of {@code sessionReader} is empty while the state machine has not applied the committed entries. */
    JournalComparison(
            TransportContext transport,
            SessionProbe.Factory probeFactory,
            int replicaId,
            CompletableFuture<DiskComparison> disks,
            Function<DiskComparison, CompletableFuture<Optional<List<JournaledSession>>>> sessionReader) {
        this.transport = transport;
        this.probeFactory = probeFactory;
        this.replicaId = replicaId;
        this.disks = disks;
        this.sessionReader = sessionReader;
        replayDeadlineNs = transport.clock().nanoTime() + REPLAY_TIMEOUT_NS;
    }

    /** Returns null until the comparison is complete. */
    @Nullable
    List<Finding> pollFindings(long nowNs) {
        if (!disks.isDone() || !sessions.isDone()) {
            return null;
        }
        DiskComparison.Result result = disks.join().result();
        Finding diskFinding = describeDisks(result);
        if (result == DiskComparison.Result.GROUP_HAS_PRIMARY || result == DiskComparison.Result.LOCAL_DATA_LOST) {
            return List.of(diskFinding);
        } else if (sessions.join().isPresent()) {
            return pollSessions(diskFinding, sessions.join().orElseThrow(), nowNs);
        } else if (nowNs - replayDeadlineNs >= 0) {
            return List.of(
                    diskFinding, createInconclusiveFinding("is still replaying its journal; repeat the command"));
        }
        sessions = sessionReader.apply(disks.join());
        return null;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessionChecks);
    }

    private @Nullable List<Finding> pollSessions(Finding diskFinding, List<JournaledSession> journaled, long nowNs) {
        if (journaled.isEmpty()) {
            return List.of(diskFinding, createInconclusiveFinding("knows no venue session"));
        }
        if (sessionChecks.isEmpty()) {
            sessionChecks = journaled.stream()
                    .map(session -> new SessionCheck(transport, probeFactory, session))
                    .toList();
        }
        List<Finding> findings = new ArrayList<>(List.of(diskFinding));
        for (SessionCheck check : sessionChecks) {
            Optional.ofNullable(check.pollFinding(nowNs)).ifPresent(findings::add);
        }
        return findings.size() > sessionChecks.size() ? findings : null;
    }

    private Finding describeDisks(DiskComparison.Result result) {
        return switch (result) {
            case CONSISTENT ->
                new Finding(Verdict.AGREES, "two disks are intact, and their journals end in the same epoch");
            case GROUP_HAS_PRIMARY -> createInconclusiveFinding("knows of a primary, so the journal is still growing");
            case LOCAL_DATA_LOST -> createInconclusiveFinding("has an empty, damaged or outdated disk");
            case NO_INTACT_PEER -> createInconclusiveFinding("reaches no peer with an intact disk");
            case DIFFERENT_EPOCHS ->
                createInconclusiveFinding("and its peer stopped in different epochs, or during an election");
        };
    }

    private Finding createInconclusiveFinding(String detail) {
        return new Finding(Verdict.INCONCLUSIVE, "replica " + replicaId + " " + detail);
    }
}
