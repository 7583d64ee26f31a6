package com.rakestone.ouchvenue;

import com.rakestone.config.OuchSwitches;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.market.BernoulliSampler;
import com.rakestone.venue.market.Market;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * What the venue does to an order {@code event_delay_ms} after a random draw. A draw is dropped if the queue is full, the
 * session ends or the venue restarts, which nobody can observe.
 */
final class DelayedEvents {
    private static final int CAPACITY = 1024;
    private static final String BUST_REASONS = "ECSX";

    private enum Type {
        BUST,
        END_UNCANCELABLE_PERIOD,
        PARTIAL_CANCEL,
        AIQ_CANCEL,
        PRIORITY_UPDATE,
        RESTATEMENT
    }

    private static final class Event {
        final LedgerRow fill = new LedgerRow();
        final ClOrdId clOrdId = new ClOrdId();
        Type type = Type.BUST;
        long dueTimeNs;
        int sessionId;
        long userRefNum;
    }

    private final List<Event> ring = Stream.generate(Event::new).limit(CAPACITY).toList();
    private final Appendage restatedOptions = new Appendage();
    private final OuchSwitches switches;
    private final BernoulliSampler sampler;
    private final Market market;
    private final OrderTable orders;
    private final SessionState sessionState;
    private final ReportWriter writer;
    private final OrderEditor editor;
    private int headIndex;
    private int size;
    private long timeNs;

    DelayedEvents(
            OuchSwitches switches,
            BernoulliSampler sampler,
            Market market,
            OrderTable orders,
            SessionState sessionState,
            ReportWriter writer,
            OrderEditor editor) {
        this.switches = switches;
        this.sampler = sampler;
        this.market = market;
        this.orders = orders;
        this.sessionState = sessionState;
        this.writer = writer;
        this.editor = editor;
    }

    void setTimeNs(long timeNs) {
        this.timeNs = timeNs;
    }

    /** Draws the unsolicited changes of an order that was just accepted or replaced. */
    void drawChanges(OuchOrder order) {
        drawEvent(switches.restatementProbability(), Type.RESTATEMENT, order);
        drawEvent(switches.priorityUpdateProbability(), Type.PRIORITY_UPDATE, order);
        drawEvent(switches.partialCancelProbability(), Type.PARTIAL_CANCEL, order);
        drawEvent(switches.aiqCancelProbability(), Type.AIQ_CANCEL, order);
    }

    /** Returns whether a request finds the order uncancelable, as in the late period of a cross. The request may start that period. */
    boolean drawUncancelable(OuchOrder order) {
        if (!order.isUncancelable) {
            order.isUncancelable = drawEvent(switches.uncancelableProbability(), Type.END_UNCANCELABLE_PERIOD, order);
        }
        return order.isUncancelable;
    }

    /** Returns whether the queue has room for the busts of both sides of a trade. */
    boolean canBustTrade() {
        return size + 2 <= CAPACITY;
    }

    void scheduleBust(OuchOrder order, LedgerRow fill) {
        Event event = addEvent(Type.BUST, order);
        event.fill.copyFrom(fill);
        event.clOrdId.copyFrom(order.clOrdId);
    }

    void runDueEvents() {
        while (size > 0 && timeNs - getEvent(0).dueTimeNs >= 0) {
            runEvent(getEvent(0));
            headIndex = (headIndex + 1) % CAPACITY;
            size--;
        }
    }

    /** The BUSTED row has the current client order ID of a live order, and otherwise the one that executed. */
    void bustFill(LedgerRow fill, long userRefNum, ClOrdId clOrdId) {
        int bookIndex = orders.findOrder(fill);
        fill.setField(
                LedgerField.CLIENT_ORDER_ID,
                bookIndex == OrderTable.NO_ORDER ? clOrdId.clientOrderId : orders.getClientOrderId(bookIndex));
        market.bustFill(fill, false);
        char reason = BUST_REASONS.charAt(sampler.random().nextInt(BUST_REASONS.length()));
        writer.writeBrokenTrade(fill.getSessionId(), userRefNum, fill.getExecutionId(), reason, clOrdId);
    }

    void clear() {
        size = 0;
    }

    private boolean drawEvent(double probability, Type type, OuchOrder order) {
        boolean isDrawn = size < CAPACITY && sampler.drawEvent(probability);
        if (isDrawn) {
            addEvent(type, order);
        }
        return isDrawn;
    }

    private Event addEvent(Type type, OuchOrder order) {
        Event event = getEvent(size++);
        event.type = type;
        event.dueTimeNs = timeNs + TimeUnit.MILLISECONDS.toNanos(switches.eventDelayMs());
        event.sessionId = order.sessionId;
        event.userRefNum = order.userRefNum;
        return event;
    }

    private Event getEvent(int index) {
        return ring.get((headIndex + index) % CAPACITY);
    }

    private void runEvent(Event event) {
        if (event.type == Type.BUST) {
            bustFill(event.fill, event.userRefNum, event.clOrdId);
            return;
        }
        OuchOrder order = sessionState.directory.findOrder(event.sessionId, event.userRefNum);
        if (order == null) {
            return;
        }
        switch (event.type) {
            case END_UNCANCELABLE_PERIOD -> {
                order.isUncancelable = false;
                if (order.isCancelPending) {
                    editor.reduceOrder(order, order.openQuantity, Reason.CANCEL_REQUESTED);
                }
            }
            case PARTIAL_CANCEL -> editor.reduceOrder(order, drawDecrement(order), Reason.VENUE_UNSOLICITED);
            case AIQ_CANCEL ->
                editor.preventSelfMatch(
                        order, sampler.random().nextBoolean() ? drawDecrement(order) : order.openQuantity);
            case PRIORITY_UPDATE -> writer.writePriorityUpdate(order, editor.improvePrice(order.bookIndex));
            default -> restateOrder(order);
        }
    }

    private long drawDecrement(OuchOrder order) {
        return order.openQuantity - editor.drawPartialQuantity(order.bookIndex, sampler.random());
    }

    private void restateOrder(OuchOrder order) {
        restatedOptions.clear();
        boolean isRefresh = sampler.random().nextBoolean();
        if (isRefresh) {
            restatedOptions.setValue(
                    Appendage.SECONDARY_ORDER_REFERENCE, sessionState.createOrderReference(order.bookIndex));
            restatedOptions.setValue(Appendage.DISPLAY_QUANTITY, drawDecrement(order));
        } else {
            restatedOptions.setValue(Appendage.DISPLAY_PRICE, orders.getPrice(order.bookIndex));
        }
        writer.writeRestated(order, isRefresh ? 'R' : 'P', restatedOptions);
    }
}
