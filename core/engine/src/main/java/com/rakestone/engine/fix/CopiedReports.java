package com.rakestone.engine.fix;

import com.rakestone.engine.ledger.DropCopies;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;

/** Passes the executions of a drop-copy session to the ledger's {@link DropCopies}. Its other reports change nothing. */
final class CopiedReports {
    private final FixServices fix;
    private final InboundMessage message;
    private final ExecutedOrders executedOrders;
    private final ReportScaling scaling;

    /** {@code message} holds each message while it is applied. */
    CopiedReports(FixServices fix, InboundMessage message) {
        this.fix = fix;
        this.message = message;
        executedOrders = new ExecutedOrders(fix);
        scaling = new ReportScaling(fix, message);
    }

    void applyReport(int sessionId) {
        if (!message.isExecution()) {
            return;
        }
        executedOrders.resolveOrderId(sessionId, message);
        if (isOfOtherGroup() || !scaling.tryConvertMessage(sessionId)) {
            return;
        }
        // Without a symbol, the scale of the amounts is unknown.
        boolean lacksTerms = message.type == InboundType.FILLED
                && (message.quantity <= 0 || (message.symbolId < 0 && fix.state.symbols.hasScales()));
        long fillId = message.type == InboundType.BUSTED ? message.referencedExecutionId : message.executionId;
        if (lacksTerms || fillId == 0 || message.strategyId == FixOrderId.GATEWAY_STRATEGY_ID) {
            fix.services
                    .alarms()
                    .raiseReconciliationNeeded(
                            sessionId,
                            "the drop copy's message " + message.sequenceNumber
                                    + " is not booked: it lacks its order, ExecID, quantity or a known symbol");
        } else {
            fix.dropCopies.addExecution(sessionId, message);
        }
    }

    /** The ID of a gateway's cancel has its session. */
    private boolean isOfOtherGroup() {
        return message.strategyId == FixOrderId.GATEWAY_STRATEGY_ID
                ? !fix.isFixSession(FixOrderId.getSessionId(message.clientOrderId))
                : message.clientOrderId <= 0 || !fix.state.strategies.isConfigured(message.strategyId);
    }
}
