package com.rakestone.engine;

import static com.rakestone.engine.state.Strides.STRATEGIES;
import static com.rakestone.engine.table.SlotTable.NO_ROW;
import static com.rakestone.protocol.LittleEndian.getInt;
import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.engine.ouch.OuchLayer;
import com.rakestone.engine.ouch.OuchPrefetcher;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.OwnBookPrefetcher;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.RequestTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.table.LookupBatch;
import com.rakestone.engine.table.RowBatch;
import com.rakestone.protocol.AnswerRunReader;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.ReportRunReader;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;

/**
 * Loads the rows that the next entries will need into the cache. It changes no state, so the entries may be
 * uncommitted. With a million working orders most of an entry's time is otherwise spent on dependent cache misses
 * (journal/engine-table-layout.md, journal/answer-prefetch.md).
 */
public final class EntryPrefetcher {
    /** Enough to keep the memory system busy, and few enough that the rows stay in the L2 cache. A report counts as an entry. */
    private static final int WINDOW_ENTRY_COUNT = 256;

    /** With fewer pages of unanswered requests, the rows that an answer needs are still cached from its request. */
    private static final int MAX_CACHED_PAGE_COUNT = 48;

    // What an entry does to its target. The rows for the end of a canceled order are loaded with the request or the
    // answer.
    private static final byte CANCELS = 0;
    private static final byte ENDS = 1;
    private static final byte EXTENDS = 2;

    private final State state;
    private final OrderTable orders;
    private final ReplaceChainTable replaceChains;
    private final LookupBatch positions;
    private final OwnBookPrefetcher ownBooks;

    /** For each new order of an account that prevents self-trades, its index in {@link #positions} and its venue. */
    private final int[] bookPositionIndexes = new int[WINDOW_ENTRY_COUNT];

    private final int[] bookVenueIds = new int[WINDOW_ENTRY_COUNT];
    private int bookCount;

    /** The orders of cancels, replaces, fills and unsolicited cancels, and their keys. */
    private final LookupBatch targets;

    private final int[] targetStrategyIds = new int[WINDOW_ENTRY_COUNT];
    private final long[] targetIds = new long[WINDOW_ENTRY_COUNT];

    private final byte[] targetUses = new byte[WINDOW_ENTRY_COUNT];

    private final ReportRunReader runReader = new ReportRunReader();
    private final AnswerRunReader answerReader = new AnswerRunReader();
    private final RowBatch answeredRequests = new RowBatch(WINDOW_ENTRY_COUNT);
    private final RowBatch answeredOrders = new RowBatch(WINDOW_ENTRY_COUNT);
    private final OrderPrefetcher changedOrders;
    private final OuchRunReader ouchReader = new OuchRunReader();
    private final OuchPrefetcher ouchOrders;
    private final RowBatch reportedOrders = new RowBatch(WINDOW_ENTRY_COUNT);

    /** The targets that are not order IDs. */
    private final LookupBatch targetAliases;

    /** The keys that are inserted, deleted or expected to be absent. */
    private final LookupBatch orderBuckets;

    private final LookupBatch aliasBuckets;

    private final int[] symbolIds = new int[WINDOW_ENTRY_COUNT];
    private int symbolCount;
    private int entryCount;

    /** Keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    EntryPrefetcher(State state, OuchLayer ouchLayer) {
        ouchOrders = ouchLayer.createPrefetcher(WINDOW_ENTRY_COUNT);
        this.state = state;
        orders = state.orders;
        replaceChains = state.replaceChains;
        ownBooks = new OwnBookPrefetcher(state, WINDOW_ENTRY_COUNT);
        changedOrders = new OrderPrefetcher(state, ownBooks, WINDOW_ENTRY_COUNT);
        positions = new LookupBatch(state.positions, WINDOW_ENTRY_COUNT);
        orderBuckets = new LookupBatch(orders, WINDOW_ENTRY_COUNT);
        aliasBuckets = new LookupBatch(replaceChains, WINDOW_ENTRY_COUNT);

        targets = new LookupBatch(orders, WINDOW_ENTRY_COUNT);
        targetAliases = new LookupBatch(replaceChains, WINDOW_ENTRY_COUNT);
    }

    /** Adds the complete frames in {@code length} bytes. Their rows are loaded at the latest by {@link #loadRows}. */
    public void addEntries(byte[] bytes, int firstFrameOffset, int length) {
        int offset = firstFrameOffset;
        while (offset < firstFrameOffset + length) {
            int bodyLength = Frame.getBodyLength(bytes, offset);
            addEntry(Frame.getType(bytes, offset), bytes, offset + Frame.HEADER_LENGTH, bodyLength);
            offset += Frame.HEADER_LENGTH + bodyLength;
            countEntry();
        }
    }

    /** Loads the rows of the entries added since the last call. */
    public void loadRows() {
        if (entryCount == 0) {
            return;
        }
        targets.loadBuckets();
        positions.loadBuckets();
        orderBuckets.loadBuckets();
        loadedSum += targets.loadFirstRows() + positions.loadFirstRows();
        loadedSum += targets.loadSecondRows() + positions.loadSecondRows();
        classifyTargets();
        if (ouchOrders.isEnabled()) {
            loadedSum += loadOuchOrders();
        }
        loadedSum += loadAnsweredOrders() + loadAliases() + loadSymbols() + changedOrders.loadReferences();
        loadedSum += loadOwnBooks();
        symbolCount = 0;
        aliasBuckets.loadBuckets();
        orderBuckets.loadSecondLinks();
        orderBuckets.clear();
        aliasBuckets.clear();
        positions.clear();
        targets.clear();
        targetAliases.clear();
        answeredRequests.clear();
        answeredOrders.clear();
        entryCount = 0;
    }

    private void countEntry() {
        if (++entryCount == WINDOW_ENTRY_COUNT) {
            loadRows();
        }
    }

    private void classifyTargets() {
        for (int index = 0; index < targets.size(); index++) {
            int order = targets.getRow(index);
            if (order == NO_ROW) {
                targetAliases.addKey(targetStrategyIds[index], targetIds[index]);
            } else if (targetUses[index] == EXTENDS) {
                changedOrders.addOrderWithExtension(order);
            } else if (targetUses[index] == ENDS || !hasRequestBacklog()) {
                changedOrders.addOrder(order);
            }
        }
    }

    private long loadAnsweredOrders() {
        RequestTable requests = state.requests;
        for (int index = 0; index < answeredRequests.size(); index++) {
            answeredOrders.addRow(requests.getInt(answeredRequests.getRow(index), RequestTable.ORDER));
        }
        for (int index = 0; index < answeredRequests.size(); index++) {
            // The answer to a new order nearly always modifies only the order's own row. NEW is the lowest kind.
            int kind = requests.getInt(answeredRequests.getRow(index), RequestTable.KIND);
            int amendmentMask = (RequestTable.NEW - kind) >> (Integer.SIZE - 1);
            changedOrders.addUnsearchedOrder(answeredOrders.getRow(index) & amendmentMask);
        }
        return answeredOrders.loadRows(orders);
    }

    private long loadOuchOrders() {
        for (int index = 0; index < targets.size(); index++) {
            ouchOrders.addTarget(targets.getRow(index));
        }
        long sum = ouchOrders.loadRows(reportedOrders) + reportedOrders.loadRows(orders);
        for (int index = 0; index < reportedOrders.size(); index++) {
            changedOrders.addUnsearchedOrder(reportedOrders.getRow(index));
        }
        reportedOrders.clear();
        return sum;
    }

    private long loadOwnBooks() {
        for (int index = 0; index < bookCount; index++) {
            ownBooks.addBook(bookVenueIds[index], positions.getRow(bookPositionIndexes[index]));
        }
        bookCount = 0;
        return ownBooks.loadRows();
    }

    private long loadSymbols() {
        long sum = 0;
        for (int index = 0; index < symbolCount; index++) {
            sum += state.symbols.touchRow(symbolIds[index]);
        }
        return sum;
    }

    private long loadAliases() {
        targetAliases.loadBuckets();
        long sum = targetAliases.loadFirstRows();
        for (int index = 0; index < targetAliases.size(); index++) {
            int order = replaceChains.getInt(targetAliases.getRow(index), ReplaceChainTable.ORDER);
            changedOrders.addUnsearchedOrder(order);
            sum += orders.touchRow(order);
        }
        return sum;
    }

    private void addEntry(int type, byte[] bytes, int offset, int length) {
        if (type <= ReplaceEntryDecoder.TEMPLATE_ID && length >= CancelEntryDecoder.BLOCK_LENGTH) {
            addRequest(type, bytes, offset, length);
        } else if (type == ReportRunEntryDecoder.TEMPLATE_ID && length >= ReportRunEntryDecoder.BLOCK_LENGTH) {
            addReports(bytes, offset, length);
        } else if (type == AnswerRunEntryDecoder.TEMPLATE_ID && length >= AnswerRunEntryDecoder.BLOCK_LENGTH) {
            if (hasRequestBacklog()) {
                addAnswers(bytes, offset, length);
            }
        } else if (type == OuchReportRunEntryDecoder.TEMPLATE_ID && length >= OuchReportRunEntryDecoder.BLOCK_LENGTH) {
            if (hasRequestBacklog() && ouchOrders.isEnabled()) {
                addOuchReports(bytes, offset, length);
            }
        } else if (type == ExecutionReportEntryDecoder.TEMPLATE_ID
                && length >= ExecutionReportEntryDecoder.BLOCK_LENGTH) {
            addTarget(
                    getUnsignedShort(bytes, offset + ExecutionReportEntryDecoder.strategyIdEncodingOffset()),
                    getLong(bytes, offset + ExecutionReportEntryDecoder.orderIdEncodingOffset()),
                    EXTENDS);
        } else if (InboundMessageCodec.isMessageEntry(type)
                && length >= InboundMessageCodec.getPrefixLength(type) + InboundMessageEntryDecoder.BLOCK_LENGTH) {
            addInboundMessage(bytes, offset + InboundMessageCodec.getPrefixLength(type));
        }
    }

    /** A session message names no order, so its keys are absent. */
    private void addInboundMessage(byte[] bytes, int offset) {
        int strategyId = getUnsignedShort(bytes, offset + InboundMessageEntryDecoder.strategyIdEncodingOffset());
        long orderId = getLong(bytes, offset + InboundMessageEntryDecoder.argumentEncodingOffset());
        byte type = bytes[offset + InboundMessageEntryDecoder.typeEncodingOffset()];
        addTarget(strategyId, orderId, type == InboundType.ACCEPTED.value() ? ENDS : EXTENDS);
    }

    /** An accepted order's row is still cached from its admission. */
    private void addAnswers(byte[] bytes, int offset, int length) {
        answerReader.startRun(bytes, offset, length);
        while (answerReader.nextRecord()) {
            if (!answerReader.hasType(InboundType.ACCEPTED)) {
                answerReader.readIds();
                addTarget(answerReader.getStrategyId(), answerReader.getClientOrderId(), ENDS);
                countEntry();
            }
        }
    }

    private void addOuchReports(byte[] bytes, int offset, int length) {
        OuchReport report = ouchReader.report;
        int sessionId = ouchReader.startRun(bytes, offset, length);
        while (ouchReader.readReport(bytes)) {
            if (report.type != OuchReport.ACCEPTED) {
                ouchOrders.addReport(
                        sessionId, report.type == OuchReport.REPLACED ? report.originalUserRefNum : report.userRefNum);
                countEntry();
            }
        }
    }

    private void addReports(byte[] bytes, int offset, int length) {
        VenueReport report = runReader.report;
        runReader.startRun(bytes, offset, length);
        while (runReader.readReport(bytes)) {
            if (report.isExecution || report.requestNumber == 0) {
                addTarget(report.strategyId, report.orderId, report.isExecution ? EXTENDS : ENDS);
            } else if (hasRequestBacklog()) {
                answeredRequests.addRow(state.requests.locateRow(report.sessionId, report.requestNumber));
            }
            if (report.isExecution) {
                positions.addKey(report.accountId, report.symbolId);
            }
            countEntry();
        }
    }

    /** Every request starts with the same three fields, and a replace with all those of a cancel. */
    private void addRequest(int type, byte[] bytes, int offset, int length) {
        int strategyId = getUnsignedShort(bytes, offset + CancelEntryDecoder.strategyIdEncodingOffset());
        long clientOrderId = getLong(bytes, offset + CancelEntryDecoder.clientOrderIdEncodingOffset());
        long[] strategyWords = state.strategies.getWords();
        long strategy = STRATEGIES.getOffset(strategyId);
        boolean isKnown = strategyId < state.strategies.getRowLimit();
        boolean isSearched =
                isKnown && clientOrderId <= StrategyTable.HIGHEST_CLIENT_ORDER_ID.get(strategyWords, strategy);
        if (isSearched || type <= DeadlineOrderEntryDecoder.TEMPLATE_ID) {
            orderBuckets.addKey(strategyId, clientOrderId);
        }
        if (isSearched || type == ReplaceEntryDecoder.TEMPLATE_ID) {
            aliasBuckets.addKey(strategyId, clientOrderId);
        }

        if (type > DeadlineOrderEntryDecoder.TEMPLATE_ID) {
            long targetId = getLong(bytes, offset + CancelEntryDecoder.origClientOrderIdEncodingOffset());
            // After its strategy's first bulk cancel, a cancel can write the order's extension too.
            boolean mayExtend = type != CancelEntryDecoder.TEMPLATE_ID
                    || (isKnown && StrategyTable.BULK_CANCEL_NUMBER.isSet(strategyWords, strategy));
            addTarget(strategyId, targetId, mayExtend ? EXTENDS : CANCELS);
        } else if (length >= NewOrderEntryDecoder.BLOCK_LENGTH) {

            int symbolId = getInt(bytes, offset + NewOrderEntryDecoder.symbolIdEncodingOffset());
            int accountId = getInt(bytes, offset + NewOrderEntryDecoder.accountIdEncodingOffset());
            if (accountId >= 0 && accountId < state.accounts.size() && state.ownBooks.isEnabled(accountId)) {
                bookPositionIndexes[bookCount] = positions.size();
                bookVenueIds[bookCount++] =
                        getUnsignedShort(bytes, offset + NewOrderEntryDecoder.venueIdEncodingOffset());
            }
            positions.addKey(accountId, symbolId);
            if (symbolId >= 0 && symbolId < state.symbols.size()) {
                symbolIds[symbolCount++] = symbolId;
            }
        }
    }

    private boolean hasRequestBacklog() {
        return state.requests.pages.size() > MAX_CACHED_PAGE_COUNT;
    }

    private void addTarget(int strategyId, long targetId, byte use) {
        targetUses[targets.size()] = use;
        targetStrategyIds[targets.size()] = strategyId;
        targetIds[targets.size()] = targetId;
        targets.addKey(strategyId, targetId);
    }
}
