package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.protocol.sbe.InboundType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cancels during a recovery whose inbound gap stays open. */
class RecoveryCancelTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;
    private final SequencedLink link = venue.link;

    @Test
    void killIsSentDuringTheRecoveryAndBookedAfterTheFillsOfTheGap() {
        venue.openOrder(1, 10);
        long fillNumber = startRecovery();

        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        link.fireTimer(200);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
        long answerNumber = link.nextInboundNumber;
        assertEvents(link.receive(InboundType.CANCELED, 1));
        assertThat(venue.getWorkingNotional()).isEqualTo(200);

        link.nextInboundNumber = fillNumber;
        assertEvents(link.receiveExecution(InboundType.FILLED, 1, 71, 0, 4), "FILLED 1");
        link.receiveResent(fillNumber + 1, InboundType.GAP_FILL, answerNumber);
        assertEvents(link.receiveResent(answerNumber, InboundType.CANCELED, 1), "CANCELED 1 KILL_SWITCH");
    }

    @Test
    void onlyTheRequestsUpToTheLastCancelAreSent() {
        venue.openOrder(1, 10);
        startRecovery();
        fixture.submitOrder(buy(2, 10, 20));
        link.fireTimer(200);
        assertThat(venue.takeRequests()).isEmpty();

        fixture.cancelOrder(3, 1);
        fixture.submitOrder(buy(4, 10, 20));
        link.fireTimer(200);

        assertThat(venue.takeRequests()).containsExactly("NEW_ORDER 2", "CANCEL 3 of 1");
    }

    @Test
    void shortRecoverySendsNoRequest() {
        venue.openOrder(1, 10);
        startRecovery();
        fixture.cancelOrder(2, 1);

        link.fireTimer(100);

        assertThat(venue.takeRequests()).isEmpty();
    }

    /** The throttles have windows of 33, 2 and 1 slots. The unconfirmed Logon fills the last one in the first tick. */
    @ParameterizedTest
    @CsvSource({"46, 3", "4, 80", "1, 81"})
    void cancelsBeyondTheWindowFollowAHeartbeatAboveTheGap(int maxRequestsPerSecond, int maxTickCount) {
        link.maxRequestsPerSecond = maxRequestsPerSecond;
        IntStream.rangeClosed(1, 80).forEach(id -> venue.openOrder(id, 1));
        startRecovery();
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        List<String> requests = new ArrayList<>();

        for (int tickCount = 0; tickCount < maxTickCount; tickCount++) {
            link.fireTimer(200);
            requests.addAll(venue.takeRequests());
            link.confirmSlots();
        }

        assertThat(requests).hasSize(80).doesNotHaveDuplicates();
        assertThat(link.queue.getPhase()).isEqualTo(Phase.RECOVERING);
    }

    @Test
    void resendThatWaitsForTheGapStartsForACancel() {
        venue.openOrder(1, 10);
        long lostSlot = link.queue.getNextSlot();
        fixture.submitOrder(buy(2, 10, 20));
        startRecovery();
        link.receive(InboundType.RESEND_REQUEST, lostSlot);
        fixture.cancelOrder(3, 1);

        link.fireTimer(200);

        assertThat(link.takeMessages())
                .contains(lostSlot + " GAP_FILL")
                .anyMatch(text -> text.endsWith("CANCEL 3 of 1"));
    }

    /** Returns the first missing number. */
    private long startRecovery() {
        long missingNumber = link.nextInboundNumber;
        link.connect();
        link.nextInboundNumber += 1_000;
        link.receive(InboundType.LOGON, 0);
        link.takeMessages();
        return missingNumber;
    }
}
