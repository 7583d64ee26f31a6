package com.rakestone.engine.ledger;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.ListTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.StagedExecutionDecoder;
import com.rakestone.protocol.sbe.StagedOrderDecoder;
import java.util.List;

/** The rows of the latest import command. Each waits for a lookup in the event history, and then has its outcome. */
final class ImportRowTable extends ListTable {
    private static final int MAX_ROW_COUNT = Command.ImportExecutions.MAX_ROW_COUNT;
    private static final List<ImportOutcome.Status> STATUSES = List.of(ImportOutcome.Status.values());
    private static final RowLayout LAYOUT = new RowLayout();
    private static final Column EXECUTION_ID = LAYOUT.addLong("execution_id");
    private static final Column QUANTITY = LAYOUT.addLong("quantity");
    private static final Column PRICE = LAYOUT.addLong("price");
    private static final Column VENUE_TIME_NS = LAYOUT.addLong("venue_time_ns");
    private static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);
    private static final Column STRATEGY_ID = LAYOUT.addBits("strategy_id", Short.SIZE);
    private static final Column IS_BUST = LAYOUT.addFlag("is_bust");
    private static final Column CLIENT_ORDER_ID = LAYOUT.addLong("client_order_id");
    private static final BytesColumn VENUE_EXECUTION_ID =
            LAYOUT.addBytes("venue_execution_id", InboundMessageCodec.MAX_ID_LENGTH);

    // The row's Command.StatedOrder. The IDs of its names are stored plus 1.
    static final Column STATED_VENUE_ID = LAYOUT.addBits("stated_venue_id", Short.SIZE);
    private static final Column SIDE = LAYOUT.addBits("side", Byte.SIZE);
    private static final Column ACCOUNT_NUMBER = LAYOUT.addRowNumber("account_number");
    private static final Column SYMBOL_NUMBER = LAYOUT.addRowNumber("symbol_number");

    /** The journal index from which a lookup is valid. The row's lookup number includes it. */
    private static final Column LOOKUP_INDEX = LAYOUT.addLong("lookup_index");

    /** The order's first ID. Until a lookup has found it, this is {@link #CLIENT_ORDER_ID}. */
    static final Column ORDER_ID = LAYOUT.addLong("order_id");

    // The components of an ImportOutcome.
    private static final Column STATUS = LAYOUT.addBits("status", Byte.SIZE);
    static final Column VENUE_ID = LAYOUT.addBits("venue_id", Short.SIZE);
    static final Column IS_WORKING = LAYOUT.addFlag("is_working");
    static final Column MAY_HAVE_ROUNDED_ID = LAYOUT.addFlag("may_have_rounded_id");
    static final Column IS_LOST_ORDER = LAYOUT.addFlag("is_lost_order");
    static final Column HAS_FILL_IN_BACKUP = LAYOUT.addFlag("has_fill_in_backup");
    static final Column IS_RECOVERED = LAYOUT.addFlag("is_recovered");
    static final Column ORDER_KEY = LAYOUT.addLong("order_key");
    static final Column UNFILLED_QUANTITY = LAYOUT.addLong("unfilled_quantity");

    private final ImportStatusTable status;

    ImportRowTable(ImportStatusTable status) {
        super(LAYOUT, 0);
        this.status = status;
    }

    void appendPendingRow(StagedExecutionDecoder staged, long journalIndex) {
        int row = appendRow();
        set(row, EXECUTION_ID, InboundMessage.toExecutionId(staged.executionId()));
        setText(row, VENUE_EXECUTION_ID, staged.executionId());
        set(row, QUANTITY, staged.quantity());
        set(row, PRICE, staged.price());
        set(row, VENUE_TIME_NS, staged.venueTimeNs());
        set(row, TRADING_DAY, staged.tradingDay());
        set(row, STRATEGY_ID, staged.strategyId());
        setFlag(row, IS_BUST, staged.isBust() != 0);
        set(row, CLIENT_ORDER_ID, staged.clientOrderId());
        set(row, ORDER_ID, staged.clientOrderId());
        repeatLookup(row, journalIndex);
        status.add(ImportStatusTable.PENDING_COUNT, 1);
    }

    void setStatedOrder(int row, StagedOrderDecoder order, State state) {
        set(row, STATED_VENUE_ID, order.venueId());
        set(row, SIDE, order.sideRaw());
        set(row, ACCOUNT_NUMBER, state.accounts.findId(order.account()) + 1);
        set(row, SYMBOL_NUMBER, state.symbols.findId(order.symbol()) + 1);
    }

    /** Returns the row as a message without its order's state. */
    InboundMessage createMessage(int row) {
        InboundMessage message =
                new InboundMessage().reset(isSet(row, IS_BUST) ? InboundType.BUSTED : InboundType.FILLED, 0, false);
        message.tradingDay = getInt(row, TRADING_DAY);
        message.strategyId = getInt(row, STRATEGY_ID);
        message.clientOrderId = get(row, CLIENT_ORDER_ID);
        message.executionId = get(row, EXECUTION_ID);
        message.venueExecutionId = getText(row, VENUE_EXECUTION_ID);
        message.quantity = get(row, QUANTITY);
        message.price = get(row, PRICE);
        message.transactTimeNs = get(row, VENUE_TIME_NS);
        message.side = Side.get((short) getInt(row, SIDE));
        message.accountId = getInt(row, ACCOUNT_NUMBER) - 1;
        message.symbolId = getInt(row, SYMBOL_NUMBER) - 1;
        boolean isCopy = status.get(ImportStatusTable.COPY_BATCH_INDEX) == status.get(ImportStatusTable.COMMAND_INDEX);
        message.text = isCopy ? "imported from the drop copy" : "imported from a statement";
        return message;
    }

    /** Returns the row of an execution of {@link DropCopies}. A bust has no terms, and takes those of its fill. */
    int appendCopiedRow(InboundMessage execution, long journalIndex) {
        int row = appendRow();
        set(row, EXECUTION_ID, execution.executionId);
        setText(row, VENUE_EXECUTION_ID, execution.venueExecutionId.toString());
        set(row, QUANTITY, execution.quantity);
        set(row, PRICE, execution.price);
        set(row, VENUE_TIME_NS, execution.transactTimeNs);
        set(row, TRADING_DAY, execution.tradingDay);
        set(row, STRATEGY_ID, execution.strategyId);
        setFlag(row, IS_BUST, execution.type == InboundType.BUSTED);
        set(row, CLIENT_ORDER_ID, execution.clientOrderId);
        set(row, ORDER_ID, execution.clientOrderId);
        repeatLookup(row, journalIndex);
        status.add(ImportStatusTable.PENDING_COUNT, 1);
        return row;
    }

    ImportOutcome.Status getStatus(int row) {
        return STATUSES.get(getInt(row, STATUS));
    }

    boolean isPending(int row) {
        return !isSet(row, STATUS);
    }

    void completeRow(int row, ImportOutcome.Status outcome) {
        set(row, STATUS, STATUSES.indexOf(outcome));
        status.add(ImportStatusTable.PENDING_COUNT, -1);
    }

    long getLookupNumber(int row) {
        return get(row, LOOKUP_INDEX) * MAX_ROW_COUNT + row - 1;
    }

    /** Returns the pending row that awaits the result with {@code lookupNumber}, or {@code NO_ROW}. */
    int findPendingRow(long lookupNumber) {
        int row = Math.floorMod(lookupNumber, MAX_ROW_COUNT) + 1;
        return row <= size() && isPending(row) && getLookupNumber(row) == lookupNumber ? row : SlotTable.NO_ROW;
    }

    /** Discards the results of the row's lookups that began before the entry at {@code journalIndex}. */
    void repeatLookup(int row, long journalIndex) {
        set(row, LOOKUP_INDEX, journalIndex);
    }

    /** Repeats the lookups whose results {@code booked} can change. A fill with another ID changes no row's booking. */
    void repeatLookups(VenueReport booked, long journalIndex) {
        if (!status.isSet(ImportStatusTable.PENDING_COUNT)) {
            return;
        }
        boolean concernsEveryRow = booked.executionId == 0 || booked.getType() == EventType.BUSTED;
        for (int row = 1; row <= size(); row++) {
            // After a restore, the row and the report may name one order by unrelated IDs.
            if (get(row, STRATEGY_ID) == booked.strategyId
                    && (get(row, EXECUTION_ID) == booked.executionId
                            || (concernsEveryRow && get(row, ORDER_ID) == booked.orderId))) {
                repeatLookup(row, journalIndex);
            }
        }
    }
}
