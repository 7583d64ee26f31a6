package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.UNLIMITED;
import static com.rakestone.checker.HistoryRecorder.createLimits;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.FalseDenials;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import org.junit.jupiter.api.Test;

class FalseDenialTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @Test
    void denialIsFalseBelowNinetyPercentOfFirmWidePosition() {
        history.usePerVenueLayout();
        history.limits = createLimits(UNLIMITED, 100, UNLIMITED);
        TraceRow working = history.completeRequest(history.sendNew(1, "ALPHA", Side.BUY, 80));

        history.receiveDenial(history.sendNew(2, "BRAVO", Side.BUY, 10), Reason.ALLOCATION_UNAVAILABLE);
        assertThat(countFalseDenials()).isEqualTo(new FalseDenials(2, 0));

        history.receiveDenial(history.sendNew(3, "BRAVO", Side.BUY, 9), Reason.ALLOCATION_UNAVAILABLE);
        history.completeReport(working, VenueRowType.CANCELED);
        history.advanceTimeMs(1);
        history.receiveDenial(history.sendNew(4, "BRAVO", Side.BUY, 10), Reason.POSITION_LIMIT);
        history.receiveDenial(history.sendNew(5, "BRAVO", Side.BUY, 10), Reason.HALTED);
        assertThat(countFalseDenials()).isEqualTo(new FalseDenials(5, 2));
    }

    @Test
    void rateDenialIsFalseOnceAcksHaveLeftTheWindow() {
        history.limits = createLimits(UNLIMITED, UNLIMITED, 2);
        history.completeRequest(history.sendNew(1));
        history.completeRequest(history.sendNew(2));
        history.receiveDenial(history.sendNew(3), Reason.RATE_LIMIT);

        history.advanceTimeMs(1001);
        history.receiveDenial(history.sendNew(4), Reason.RATE_LIMIT);

        assertThat(countFalseDenials()).isEqualTo(new FalseDenials(4, 1));
    }

    private FalseDenials countFalseDenials() {
        return history.checkHistory().falseDenials();
    }
}
