package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReducingReplaceTest {
    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void openOrder() {
        fixture.openOrder(buy(1, 1000, 11));
    }

    @ParameterizedTest
    @CsvSource({
        "MAX_ORDER_QUANTITY,ORDER_LIMIT",
        "MAX_ORDER_NOTIONAL,ORDER_LIMIT",
        "MAX_LONG_POSITION,POSITION_LIMIT",
        "MAX_GROSS_NOTIONAL,NOTIONAL_LIMIT"
    })
    void passesAfterLimitCut(LimitType type, Reason reason) {
        fixture.setLimit(type, 100);
        assertOnlyReductionPasses(reason);
    }

    @Test
    void passesAfterTheLimitsOfItsAccountAreRemoved() {
        fixture.applyCommand(new Command.ApplyLimits(
                new LimitTable(List.of(EngineFixture.createUnboundedLimits("OTHER")), List.of()), false));
        assertOnlyReductionPasses(Reason.LIMIT_MISSING);
    }

    @ParameterizedTest
    @CsvSource({"40,1", "20,2"})
    void passesAfterBandOrTickChange(long referencePrice, long tickSize) {
        fixture.applyCommand(
                new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", referencePrice, tickSize, 1, 5000))));
        assertOnlyReductionPasses(Reason.INVALID_ORDER);
    }

    @Test
    void isComparedWithTheNewestPendingReplace() {
        assertAcked(fixture.replaceOrder(buy(2, 800, 12), 1));
        fixture.setLimit(LimitType.MAX_ORDER_QUANTITY, 100);

        assertDenied(fixture.replaceOrder(buy(3, 900, 12), 1), Reason.ORDER_LIMIT);
        assertDenied(fixture.replaceOrder(buy(4, 700, 11), 1), Reason.ORDER_LIMIT);
        assertAcked(fixture.replaceOrder(buy(5, 700, 12), 1));
    }

    @Test
    void countsTowardTheOrderRate() {
        fixture.setLimit(LimitType.MAX_ORDERS_PER_SECOND, 1);
        assertDenied(fixture.replaceOrder(buy(2, 500, 11), 1), Reason.RATE_LIMIT);
    }

    private void assertOnlyReductionPasses(Reason reasonOfIncrease) {
        assertAcked(fixture.replaceOrder(buy(2, 500, 11), 1));
        fixture.getVenue(1).confirmRequests();
        assertDenied(fixture.replaceOrder(buy(3, 501, 11), 2), reasonOfIncrease);
    }
}
