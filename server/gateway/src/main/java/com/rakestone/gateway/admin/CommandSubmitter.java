package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.config.AdminRole;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.CommandFrames;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.transport.IntervalTimer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Journals commands while this replica is the primary, and matches the engine's results to them. */
final class CommandSubmitter {
    /** Orders wait behind staged entries in the journal and in the engine, so a file is sent in short bursts. */
    private static final int STAGED_ENTRIES_PER_BURST = 512;

    /** Bounds the answers in memory, and the work that precedes a kill or an order in the journal. */
    static final int MAX_SENT_QUERIES = 4;

    private static final long BURST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

    private final GatewayControl control;
    private final IntervalTimer burstTimer;

    /** Single-entry commands. They go first, so that a kill never waits for the rows of a large file. */
    private final Queue<Submission> unsentSingles = new ArrayDeque<>();

    private final Queue<Submission> unsentQueries = new ArrayDeque<>();

    /** Commands with staged rows. The engine has one staging area, so their entries never interleave. */
    private final Queue<Submission> unsentStaged = new ArrayDeque<>();

    /** In journal order, which is also the order of the results. */
    private final List<Submission> sent = new ArrayList<>();

    private long epoch;
    private int remainingBurstCount = STAGED_ENTRIES_PER_BURST;

    private static final class Submission {
        final long commandId;
        final Optional<KeyIdentity> key;
        final Iterator<byte[]> laterFrames;
        final CompletableFuture<AdminReply> reply = new CompletableFuture<>();
        byte[] nextFrame;
        boolean isStarted;

        Submission(long commandId, Optional<KeyIdentity> key, Iterator<byte[]> frames) {
            this.commandId = commandId;
            this.key = key;
            laterFrames = frames;
            nextFrame = takeFrame();
        }

        byte[] takeFrame() {
            byte[] frame = laterFrames.next();
            return key.isPresent() ? CommandFrames.addKey(frame, key.get()) : frame;
        }

        boolean isAbandoned() {
            return reply.isCancelled() && !isStarted;
        }
    }

    CommandSubmitter(GatewayControl control, long nowNs) {
        burstTimer = new IntervalTimer(BURST_INTERVAL_NS, nowNs);
        this.control = control;
    }

    boolean isPrimary() {
        return epoch != 0;
    }

    /** Returns the reply, which completes on the admin thread. Requires {@link #isPrimary}. */
    CompletableFuture<AdminReply> submitCommand(CommandOrigin origin, Optional<KeyIdentity> key, Command command) {
        int pendingCount = unsentSingles.size() + unsentQueries.size() + unsentStaged.size() + sent.size();
        if (pendingCount == GatewayControl.MAX_PENDING_COMMANDS) {
            return CompletableFuture.completedFuture(
                    AdminReply.ofUnknownOutcome(pendingCount + " commands are waiting for the journal"));
        }
        Iterator<byte[]> frames;
        try {
            frames = CommandEncoder.streamFrames(origin.commandId(), origin.author(), origin.reason(), command)
                    .iterator();
        } catch (IllegalArgumentException cause) {
            return CompletableFuture.completedFuture(AdminReply.ofRefusal(String.valueOf(cause.getMessage())));
        }
        Submission submission = new Submission(origin.commandId(), key, frames);
        if (frames.hasNext()) {
            unsentStaged.add(submission);
        } else if (new AdminRequest.Execute(origin, command).getRequiredRole() == AdminRole.VIEW) {
            unsentQueries.add(submission);
        } else {
            unsentSingles.add(submission);
        }
        return submission.reply;
    }

    int receiveResults() {
        // The epoch is read first, so that every result of an earlier epoch is consumed before a new submission.
        long currentEpoch = control.getPrimaryEpoch();
        int resultCount = 0;
        for (CommandResult result = control.pollCommandResult(); result != null; result = control.pollCommandResult()) {
            completeSubmission(result);
            resultCount++;
        }
        if (currentEpoch != epoch) {
            abandonSubmissions();
            epoch = currentEpoch;
        }
        return resultCount;
    }

    /** Returns the amount of work, which stays positive under back-pressure so that the thread does not block. */
    int sendEntries(long nowNs) {
        if (burstTimer.pollTick(nowNs)) {
            remainingBurstCount = STAGED_ENTRIES_PER_BURST;
        }
        // A reply is canceled when its connection closes. A kill is still journaled then.
        unsentQueries.removeIf(Submission::isAbandoned);
        unsentStaged.removeIf(Submission::isAbandoned);
        int queryCount = Math.max(0, Math.min(unsentQueries.size(), MAX_SENT_QUERIES - sent.size()));
        int workCount = unsentSingles.size() + queryCount + Math.min(remainingBurstCount, unsentStaged.size());
        sendFrames(unsentSingles, Integer.MAX_VALUE);
        if (unsentSingles.isEmpty()) {
            sendFrames(unsentQueries, queryCount);
            remainingBurstCount -= sendFrames(unsentStaged, remainingBurstCount);
        }
        return workCount;
    }

    /** Returns the number of frames sent. */
    private int sendFrames(Queue<Submission> submissions, int maxFrameCount) {
        int frameCount = 0;
        while (frameCount < maxFrameCount && !submissions.isEmpty()) {
            Submission submission = submissions.element();
            if (!control.offerEntry(epoch, submission.nextFrame)) {
                break;
            }
            frameCount++;
            submission.isStarted = true;
            if (submission.laterFrames.hasNext()) {
                submission.nextFrame = submission.takeFrame();
            } else {
                sent.add(submissions.remove());
            }
        }
        return frameCount;
    }

    private void completeSubmission(CommandResult result) {
        for (int index = 0; index < sent.size(); index++) {
            if (sent.get(index).commandId == result.commandId()) {
                sent.remove(index).reply.complete(AdminReply.ofResult(result));
                return;
            }
        }
    }

    private void abandonSubmissions() {
        AdminReply reply = AdminReply.ofUnknownOutcome("epoch " + epoch + " ended before the command was applied");
        for (Collection<Submission> submissions : List.of(unsentSingles, unsentQueries, unsentStaged, sent)) {
            submissions.forEach(submission -> submission.reply.complete(reply));
            submissions.clear();
        }
    }
}
