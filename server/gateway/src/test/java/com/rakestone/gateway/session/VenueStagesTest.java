package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VenueStagesTest {
    private static final int SESSION_COUNT = 512;

    private final PipelineFixture environment = new PipelineFixture();
    private final StageChannels channels = StageChannels.create(1, 3, 4096, 4096, (stage, index) -> () -> {});
    private final Map<Integer, FakeAdapter> adapters = new HashMap<>();
    private final List<Integer> visitedIds = new ArrayList<>();
    private final VenueProtocol protocol = new VenueProtocol(
            FencingModel.EPOCH,
            true,
            (context, endpoint, journal) -> adapters.computeIfAbsent(endpoint.sessionId(), FakeAdapter::new),
            PipelineFixture.UNUSED_VENUE_PROTOCOL.probeFactory());
    private final VenueStages stages = new VenueStages(
            index -> PipelineFixture.createSessionContext(
                    environment.transport, channels.venues().list().get(index).entries),
            name -> protocol,
            channels);

    @BeforeEach
    void addSessions() {
        setSessionCount(SESSION_COUNT);
        visitedIds.clear();
    }

    @Test
    void dutyCycleVisitsOnlySignaledSessions() {
        signalSessions(7, 300);

        runCycles(10);

        assertThat(visitedIds).containsExactlyInAnyOrder(7, 300);
    }

    @Test
    void idleSessionIsVisitedEvery50Ms() {
        runCycles(200);

        assertThat(visitedIds).hasSize(4 * SESSION_COUNT);
    }

    @Test
    void sessionIsVisitedAfterItsAdaptersDelay() {
        adapters.get(7).pollDelayNs = TimeUnit.MILLISECONDS.toNanos(3);
        signalSessions(7);

        runCycles(10);

        assertThat(visitedIds).containsExactly(7, 7, 7, 7);
    }

    /** Each session alone exhausts a duty cycle's reads. All three belong to one stage. */
    @Test
    void floodingSessionsAreReadInTurn() {
        IntStream.of(3, 6, 9).forEach(sessionId -> adapters.get(sessionId).isFlooding = true);
        signalSessions(3, 6, 9);

        runCycles(30);

        assertThat(IntStream.of(3, 6, 9).map(sessionId -> adapters.get(sessionId).fullReadCount))
                .containsExactly(10, 10, 10);
    }

    @Test
    void removedSessionIsNeitherVisitedNorCounted() {
        assertThat(channels.venues().countReachableVenues()).isEqualTo(SESSION_COUNT);

        setSessionCount(5);
        runCycles(100);

        assertThat(Collections.max(visitedIds)).isEqualTo(5);
        assertThat(channels.venues().countReachableVenues()).isEqualTo(5);
    }

    @Test
    void statusHasTheSessionsOfAllStagesInOrder() {
        CompletableFuture<List<SessionStatus>> statuses = stages.collectStatuses();
        runCycles(1);

        assertThat(statuses.getNow(List.of()))
                .map(SessionStatus::sessionId)
                .isEqualTo(IntStream.rangeClosed(1, SESSION_COUNT).boxed().toList());
    }

    @Test
    void watchdogSeesProgressOnlyOnceEveryStageHasRun() {
        assertThat(channels.venues().watchdogProgress().consumeProgress()).isTrue();

        stages.getStages().get(0).doWork();
        stages.getStages().get(2).doWork();
        assertThat(channels.venues().watchdogProgress().consumeProgress()).isFalse();

        stages.getStages().get(1).doWork();
        assertThat(channels.venues().watchdogProgress().consumeProgress()).isTrue();
    }

    private void setSessionCount(int sessionCount) {
        var credential = PipelineFixture.SECRET.deriveCredential(new Principal(Role.VENUE_TRADE, 1, 1));
        stages.sendSessions(IntStream.rangeClosed(1, sessionCount)
                .mapToObj(id -> new VenueStage.Assignment(
                        new SessionEndpoint(
                                id, "VENUE", VenueProtocolName.SIMULATED, PipelineFixture.ADDRESS, credential),
                        new SessionChannel()))
                .toList());
        runCycles(1);
    }

    private void signalSessions(int... sessionIds) {
        stages.signalSessions(new IntArrayList(sessionIds, sessionIds.length, IntArrayList.DEFAULT_NULL_VALUE));
    }

    private void runCycles(int durationMs) {
        environment.runCycles(durationMs, () -> stages.getStages().forEach(VenueStage::doWork));
    }

    private final class FakeAdapter implements VenueAdapter {
        private final int sessionId;
        private long pollDelayNs = Long.MAX_VALUE;
        private boolean isFlooding;
        private int fullReadCount;

        FakeAdapter(int sessionId) {
            this.sessionId = sessionId;
        }

        @Override
        public void setServingEpoch(long epoch) {}

        @Override
        public void setEndpoint(SessionEndpoint endpoint) {}

        @Override
        public void pollConnection(long nowNs) {
            visitedIds.add(sessionId);
        }

        @Override
        public int sendRequests(long nowNs) {
            return 0;
        }

        @Override
        public int receiveReports(int maxMessageCount) {
            fullReadCount += isFlooding ? 1 : 0;
            return isFlooding ? maxMessageCount : 0;
        }

        @Override
        public long getPollDelayNs(long nowNs) {
            return pollDelayNs;
        }

        @Override
        public boolean isReachable() {
            return true;
        }

        @Override
        public Phase getPhase() {
            return Phase.CONNECTING;
        }

        @Override
        public String getLastFailure() {
            return "";
        }

        @Override
        public void endLogon() {}

        @Override
        public void close() {}
    }
}
