package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.SYMBOL;
import static com.rakestone.checker.HistoryRecorder.UNLIMITED;
import static com.rakestone.checker.HistoryRecorder.createLimits;
import static com.rakestone.checker.HistoryRecorder.toPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.LimitChange;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promise 3: the single-order limits and the rate limit. */
class AdmissionLimitTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @ParameterizedTest
    @CsvSource({
        "FUND,ACME,10010,10,max_order_quantity is 10000",
        "FUND,ACME,7510,20,max_order_notional is 150000",
        "FUND,ACME,9223372036854775800,20,max_order_quantity",
        "FUND,ACME,0,20,not valid",
        "FUND,ACME,-10,20,not valid",
        "FUND,ACME,15,20,lot_size 10",
        "FUND,ACME,10,20.5,tick_size 1",
        "FUND,ACME,10,31,band from 10 to 30",
        "FUND,ACME,10,9,band from 10 to 30",
        "FUND,OTHER,10,20,symbol is unknown",
        "OTHER,ACME,10,20,account has no limits"
    })
    void invalidOrderMayBeDeniedButNotAcked(
            String account, String symbol, long quantity, String price, String evidence) {
        history.symbols = List.of(new SymbolDefinition(SYMBOL, toPrice(20), toPrice(1), 10, 5000));
        TraceRow denied = history.receiveDenial(history.sendNew(1, "ALPHA", Side.BUY, quantity), Reason.INVALID_ORDER);
        denied.account = account;
        denied.symbol = symbol;
        denied.price = Prices.parse(price);
        assertThat(history.checkHistory().violations()).isEmpty();

        TraceRow acked = history.sendRetry(denied);
        acked.clientOrderId = 2;
        history.completeRequest(acked);
        assertThat(history.checkHistory().violations())
                .singleElement()
                .asString()
                .contains("ORDER_LIMIT", evidence);
    }

    @Test
    void cutOfTheOrderLimitsDoesNotBindAReplaceThatOnlyLowersTheQuantity() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        LimitTable cut = new LimitTable(
                List.of(new AccountLimits(HistoryRecorder.ACCOUNT, UNLIMITED, UNLIMITED, UNLIMITED, UNLIMITED, 1, 1)),
                List.of());
        history.metadata.limitChanges(List.of(new LimitChange(history.timeNs - 1, history.timeNs, 0, cut)));
        history.completeRequest(history.sendReplace(2, order, 50, order.price));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendReplace(3, order, 60, order.price));
        assertThat(history.getFailedChecks()).containsExactly(Check.ORDER_LIMIT);
    }

    /** Fixed windows and token buckets both admit this pattern. */
    @Test
    void rateCountsNewOrdersAndReplacesInAnyWindow() {
        history.limits = createLimits(UNLIMITED, UNLIMITED, 2);
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.advanceTimeMs(900);
        history.completeRequest(history.sendReplace(2, order, 50, order.price));
        history.advanceTimeMs(200);
        history.completeRequest(history.sendNew(3));
        history.recordArrival(history.receiveAck(history.sendCancel(4, order)));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.advanceTimeMs(700);
        history.completeRequest(history.sendNew(5));
        assertThat(history.getFailedChecks()).containsExactly(Check.RATE_LIMIT);
    }

    @ParameterizedTest
    @CsvSource({
        "BUY,30,20,true",
        "BUY,31,20,false",
        "BUY,29,20,false",
        "BUY,33,22,true",
        "BUY,34,22,false",
        "SELL,10,22,true",
        "SELL,11,20,false",
        "SELL,9,20,false"
    })
    void protectionPriceMustBeAtTheEdgeOfABandOfTheRun(Side side, long price, long raisedReference, boolean isValid) {
        history.metadata.raisedReferencePrices(Map.of(SYMBOL, toPrice(raisedReference)));
        TraceRow order = history.sendNew(1, "ALPHA", side, 1);
        order.instructions = OrderInstructions.NONE.withOrderType(OrderType.MARKET);
        order.price = 0;
        history.receiveEvent(order, EventType.ACKED).event.price = toPrice(price);
        history.recordArrival(order).price = toPrice(price);

        assertThat(history.getFailedChecks()).isEqualTo(isValid ? Set.of() : Set.of(Check.ORDER_LIMIT));
    }

    @Test
    void acksExactlyOneSecondApartShareNoWindow() {
        history.limits = createLimits(UNLIMITED, UNLIMITED, 1);
        history.recordArrival(history.receiveAck(history.sendNew(1)));
        history.recordArrival(history.receiveAck(history.sendNew(2)));
        Event second = history.events.get(1).event;
        second.journalTimeNs = history.events.get(0).event.journalTimeNs + 1_000_000_000;
        assertThat(history.checkHistory().violations()).isEmpty();

        second.journalTimeNs--;
        assertThat(history.getFailedChecks()).containsExactly(Check.RATE_LIMIT);
    }

    @Test
    void rateIsSummedOverGroups() {
        history.usePerVenueLayout();
        history.limits = createLimits(UNLIMITED, UNLIMITED, 1);
        history.completeRequest(history.sendNew(1));
        history.advanceTimeMs(1000);
        history.completeRequest(history.sendNew(2, "BRAVO", Side.BUY, 1));
        assertThat(history.checkHistory().violations()).isEmpty();

        history.completeRequest(history.sendNew(3));
        assertThat(history.getFailedChecks()).containsExactly(Check.CROSS_GROUP_RATE_LIMIT);
    }
}
