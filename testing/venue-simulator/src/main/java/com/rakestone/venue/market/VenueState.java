package com.rakestone.venue.market;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.book.OrderBook;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.session.Incarnations;
import com.rakestone.venue.session.Session;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a venue remembers, and the only way to change it. A change is a ledger row: it is appended and then
 * applied, and a restart applies the stored rows with the same code.
 *
 * <p>A caller fills the one reused row after {@link #beginRow} or {@link #beginOrderRow}, then calls {@link #recordRow}.
 */
public final class VenueState {
    /** An execution ID is the venue ID times this, plus a counter. */
    private static final long EXECUTION_IDS_PER_VENUE = 1_000_000_000_000L;

    private final LedgerRow row = new LedgerRow();
    private final Int2ObjectHashMap<Session> sessions = new Int2ObjectHashMap<>();
    private final Incarnations incarnations = new Incarnations();
    private final Ledger ledger;
    private final OrderBook book;
    private final int historyCapacity;
    private final BiConsumer<LedgerRow, OrderTable> rowObserver;
    private long lastExecutionId;
    private boolean sharesExecutionIds;
    private boolean repeatsExecutionId;
    private long timeNs;

    /** Rebuilds the state from {@code ledger}. */
    public VenueState(int venueId, Ledger ledger, int expectedOrderCount, int historyCapacity) {
        this(venueId, ledger, expectedOrderCount, historyCapacity, (appliedRow, orders) -> {});
    }

    /** {@code rowObserver} gets every stored and new row of a session, with the orders as they are before that row. */
    public VenueState(
            int venueId,
            Ledger ledger,
            int expectedOrderCount,
            int historyCapacity,
            BiConsumer<LedgerRow, OrderTable> rowObserver) {
        this.rowObserver = rowObserver;
        this.ledger = ledger;
        this.historyCapacity = historyCapacity;
        book = new OrderBook(expectedOrderCount);
        lastExecutionId = venueId * EXECUTION_IDS_PER_VENUE;
        ledger.recover(this::applyRow);
    }

    public Ledger getLedger() {
        return ledger;
    }

    public OrderBook getBook() {
        return book;
    }

    public Incarnations getIncarnations() {
        return incarnations;
    }

    /** The start time is the incarnation, so that it also exceeds those that the ledger has lost. */
    public void recordStart(long startUnixTimeNs) {
        beginRow(0, 0)
                .setField(LedgerField.INCARNATION, Math.max(startUnixTimeNs, incarnations.getLatestIncarnation() + 1));
        recordRow(LedgerRowType.STARTED, Reason.NONE);
    }

    List<Integer> listSessionIds() {
        return sessions.keySet().stream().sorted().toList();
    }

    /** Returns a session, which exists from its first use. */
    public Session getSession(int sessionId) {
        Session session = sessions.get(sessionId);
        if (session == null) {
            session = new Session(sessionId, ledger, historyCapacity);
            sessions.put(sessionId, session);
        }
        return session;
    }

    /** Unlike {@link #getSession}, this creates no session. */
    public @Nullable Session findSession(int sessionId) {
        return sessions.get(sessionId);
    }

    /** Sets whether both sides of a trade between two orders have one execution ID. */
    public void setSharesExecutionIds(boolean sharesExecutionIds) {
        this.sharesExecutionIds = sharesExecutionIds;
    }

    /** Declares that the next fill is the other side of the last one. */
    void beginSecondSide() {
        repeatsExecutionId = sharesExecutionIds;
    }

    /** Sets the time of the rows that follow. */
    public void setTimeNs(long timeNs) {
        this.timeNs = timeNs;
    }

    /** Starts the row of a message from a gateway, with every order column empty. */
    public LedgerRow beginRow(int sessionId, long epoch) {
        return row.setField(LedgerField.SESSION_ID, sessionId)
                .setField(LedgerField.EPOCH, epoch)
                .setField(LedgerField.REQUEST_NUMBER, 0)
                .setField(LedgerField.TRADING_DAY, 0)
                .setField(LedgerField.STRATEGY_ID, 0)
                .setField(LedgerField.CLIENT_ORDER_ID, 0)
                .setField(LedgerField.ORDER_ID, 0)
                .setField(LedgerField.ACCOUNT_ID, LedgerRow.NO_NAME)
                .setField(LedgerField.SYMBOL_ID, LedgerRow.NO_NAME)
                .setField(LedgerField.SIDE, 0)
                .setField(LedgerField.QUANTITY, 0)
                .setField(LedgerField.PRICE, 0);
    }

    /** Starts a report on an open order, with its current ID, open quantity and limit price. */
    public LedgerRow beginOrderRow(int order, long requestNumber) {
        OrderTable orders = book.getOrders();
        orders.copyIdentity(order, row);
        return row.setField(LedgerField.REQUEST_NUMBER, requestNumber)
                .setField(LedgerField.CLIENT_ORDER_ID, orders.getClientOrderId(order))
                .setField(LedgerField.QUANTITY, orders.getOpenQuantity(order))
                .setField(LedgerField.PRICE, orders.getPrice(order));
    }

    /** Starts a report with the columns of an earlier row. */
    void beginCopiedRow(LedgerRow source) {
        row.copyFrom(source);
    }

    /** Appends and applies the row. Its columns keep their values, so an answer can follow its request directly. */
    public void recordRow(LedgerRowType type, Reason reason) {
        row.setType(type, reason).setField(LedgerField.TIME_NS, timeNs);
        if (type.isReport()) {
            Session session = getSession(row.getSessionId());
            row.setField(LedgerField.SEQUENCE, session.getLastReportSequence() + 1)
                    .setField(LedgerField.EPOCH, session.getEpoch());
        }
        if (type == LedgerRowType.FILLED) {
            row.setField(LedgerField.EXECUTION_ID, lastExecutionId + (repeatsExecutionId ? 0 : 1));
            repeatsExecutionId = false;
        }
        ledger.appendRow(row);
        applyRow(row);
    }

    /** Records the end of an open order. {@code requestNumber} is 0 unless the report answers a cancel. */
    public void recordCancel(int order, long requestNumber, Reason reason) {
        beginOrderRow(order, requestNumber);
        recordRow(LedgerRowType.CANCELED, reason);
    }

    private void applyRow(LedgerRow appliedRow) {
        if (appliedRow.getType() == LedgerRowType.STARTED) {
            incarnations.addIncarnation(appliedRow.getIncarnation(), sessions.values());
            return;
        }
        rowObserver.accept(appliedRow, book.getOrders());
        getSession(appliedRow.getSessionId()).applyRow(appliedRow);
        book.applyRow(appliedRow);
        lastExecutionId = Math.max(lastExecutionId, appliedRow.getExecutionId());
    }
}
