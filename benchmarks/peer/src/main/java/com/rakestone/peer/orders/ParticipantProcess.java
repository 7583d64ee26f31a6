package com.rakestone.peer.orders;

import com.rakestone.peer.aeron.AeronSettings;
import com.rakestone.peer.harness.ChildProcess;
import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.YieldingIdleStrategy;

/**
 * A process that runs strategies or a venue.
 *
 * @param threads the participant indexes of each thread
 */
record ParticipantProcess(AeronSettings settings, SessionTuning tuning, List<List<Integer>> threads, boolean spin) {
    private static final String CHANNEL = "aeron:udp?term-length=2m";
    private static final int FIRST_EGRESS_STREAM_ID = 1_000;

    /** Aeron has no blocking receive, so a thread that does not spin parks for as long as those of {@code bench}. */
    static final int MAX_PARK_US = 100;

    public static void main(String[] arguments) throws IOException {
        ChildProcess.initializeChild(arguments, ParticipantProcess.class).startThreads();
        ChildProcess.reportReady();
    }

    static String formatVenueThreadName(int venueNumber) {
        return "venue-" + venueNumber;
    }

    /** A thread polls its connected sessions while the next one connects, so that none expires or blocks its stream. */
    private void startThreads() throws IOException {
        Job job = Job.readFrom(settings.driverDirectory());
        Aeron aeron = Aeron.connect(new Aeron.Context()
                .aeronDirectoryName(settings.getDriverDirectoryName(AeronSettings.CLIENT_DRIVER_ID)));
        for (List<Integer> participantIndexes : threads) {
            List<ParticipantSession> sessions = new CopyOnWriteArrayList<>();
            int venueNumber = participantIndexes.get(0) - job.strategyCount();
            settings.load()
                    .cpus()
                    .createThreadFactory(venueNumber < 0 ? "strategies" : formatVenueThreadName(venueNumber))
                    .newThread(() -> runSessions(sessions))
                    .start();
            participantIndexes.forEach(index -> sessions.add(connectSession(aeron, job, index)));
        }
    }

    private ParticipantSession connectSession(Aeron aeron, Job job, int participantIndex) {
        boolean isVenue = participantIndex >= job.strategyCount();
        int streamIndex = isVenue ? participantIndex : participantIndex % tuning.egressStreams();
        String endpoint = settings.formatEndpoint(AeronSettings.CLIENT_DRIVER_ID, AeronSettings.Endpoint.EGRESS);
        AeronCluster.Context context = settings.createClientContext()
                .aeron(aeron)
                .isIngressExclusive(tuning.exclusiveIngress())
                .ingressChannel(CHANNEL)
                .egressChannel(CHANNEL + "|endpoint=" + endpoint)
                .egressStreamId(FIRST_EGRESS_STREAM_ID + streamIndex);
        return new ParticipantSession(
                context, settings.driverDirectory(), participantIndex, isVenue ? new Venue(job) : null);
    }

    private void runSessions(List<ParticipantSession> sessions) {
        while (true) {
            int workCount = 0;
            long parkNs = TimeUnit.MICROSECONDS.toNanos(MAX_PARK_US);
            // An index loop, because the C1 compiler would allocate an iterator.
            for (int index = 0; index < sessions.size(); index++) {
                ParticipantSession session = sessions.get(index);
                long nowNs = System.nanoTime();
                workCount += session.runCycle(nowNs);
                // An overdue message that was not sent is back-pressured, so it does not shorten the park.
                long dueTimeNs = session.getDueTimeNs();
                if (dueTimeNs > nowNs) {
                    parkNs = Math.min(parkNs, dueTimeNs - nowNs);
                }
                if (session.hasUnconfirmedMessages()) {
                    parkNs = Math.min(parkNs, TimeUnit.MICROSECONDS.toNanos(tuning.answerPollUs()));
                }
            }
            if (spin) {
                YieldingIdleStrategy.INSTANCE.idle(workCount);
            } else if (workCount == 0) {
                LockSupport.parkNanos(parkNs);
            }
        }
    }
}
