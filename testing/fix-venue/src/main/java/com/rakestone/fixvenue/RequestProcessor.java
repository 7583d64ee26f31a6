package com.rakestone.fixvenue;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.Throttle;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.book.OrderTable;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import com.rakestone.venue.market.Market;
import com.rakestone.venue.market.VenueState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;

/**
 * The market behind either acceptor: it converts decoded requests to ledger rows, and rows to reports. Every request becomes
 * a row, whatever its ClOrdID and PossDupFlag. The caller commits the ledger before a report leaves. Not thread-safe.
 */
final class RequestProcessor {
    /** FIX has no epochs. */
    private static final long NO_EPOCH = 0;

    private final Int2ObjectHashMap<Throttle> throttles = new Int2ObjectHashMap<>();
    private final OrderDirectory directory = new OrderDirectory();
    private final OrderStatuses statuses = new OrderStatuses(directory);
    private final FixReport report = new FixReport();
    private final UnsafeBuffer name = new UnsafeBuffer();
    private final SymbolAliases symbolAliases;
    private final SymbolAliases outboundAliases;
    private final ListedScales scales;
    private final Consumer<FixReport> reportHandler;
    private final Ledger ledger;
    private final VenueState state;
    private final Market market;
    private final int[] bucketIndexes = new int[RequestBatch.CAPACITY];

    /** Never read. Storing the prefetched values keeps the compiler from removing the loads. */
    long loadSink;

    private @Nullable FixRequest currentRequest;
    private boolean isRecovered;
    private long timeNs;

    /** Rebuilds the book from {@code ledger}. {@code reportHandler} gets each later report in one reused instance. */
    RequestProcessor(
            FixVenueOptions options,
            Ledger ledger,
            VenueSizes sizes,
            long nowNs,
            RandomGenerator random,
            Consumer<FixReport> reportHandler) {
        this.ledger = ledger;
        this.reportHandler = reportHandler;
        symbolAliases = SymbolAliases.createInbound(options.fix());
        outboundAliases = SymbolAliases.createOutbound(options.fix());
        scales = new ListedScales(options.fix());
        for (int sessionId : options.sessions().keySet()) {
            throttles.put(sessionId, new Throttle(options.switches().maxRequestsPerSecond(), nowNs));
        }
        // The session layer's store serves resends, so the state needs no history.
        state = new VenueState(
                options.ledgerHeader().venueId(), ledger, sizes.expectedOrderCount(), 0, this::observeRow);
        market = new Market(state, options.switches(), random, nowNs);
        isRecovered = true;
    }

    Market getMarket() {
        return market;
    }

    /** Sets the time of the rows that follow. */
    void setTimeNs(long nowNs) {
        timeNs = nowNs;
        state.setTimeNs(nowNs);
    }

    void recordLogon(int sessionId) {
        state.beginRow(sessionId, NO_EPOCH);
        state.recordRow(LedgerRowType.LOGON, Reason.NONE);
    }

    void processRequest(FixRequest request, int sessionId) {
        currentRequest = request;
        LedgerRow row = state.beginRow(sessionId, NO_EPOCH)
                .setField(LedgerField.REQUEST_NUMBER, request.sequenceNumber)
                .setField(LedgerField.TRADING_DAY, request.getTarget().getTradingDay())
                .setField(LedgerField.STRATEGY_ID, request.getTarget().getStrategyId())
                .setField(LedgerField.CLIENT_ORDER_ID, request.getClientOrderId())
                .setField(LedgerField.ORDER_ID, request.getTarget().getClientOrderId())
                .setField(LedgerField.QUANTITY, request.quantity)
                .setField(LedgerField.PRICE, request.price);
        if (!request.hasPrice) {
            row.setField(LedgerField.PRICE, market.getMarketPrice(internSymbol(request), request.side == Side.BUY));
        }
        // A cancel uses the allowance, but is never rejected for exceeding it.
        Reason rejection = Objects.requireNonNull(throttles.get(sessionId)).tryAcquire(timeNs)
                ? Reason.NONE
                : Reason.VENUE_THROTTLE;
        if (request.type == LedgerRowType.NEW) {
            submitOrder(request, row, rejection);
        } else {
            row.setField(LedgerField.ORDER_ID, directory.resolveOrderId(row, row.getOrderId()));
            if (request.type == LedgerRowType.CANCEL) {
                market.cancelOrder(row);
            } else {
                market.replaceOrder(row, rejection);
            }
        }
        currentRequest = null;
    }

    /** Processes and empties {@code batch}. Its rows get their requests' arrival times. */
    void processBatch(RequestBatch batch) {
        prefetchEntries(batch);
        long nowNs = timeNs;
        for (int index = 0; index < batch.size; index++) {
            setTimeNs(batch.arrivalTimesNs[index]);
            processRequest(batch.requests[index], batch.sessionIds[index]);
        }
        setTimeNs(nowNs);
        batch.size = 0;
    }

    /** Cancels the session's orders in {@code venueSymbol}, or in all symbols if that is null. */
    void cancelOrders(int sessionId, @Nullable String venueSymbol) {
        if (venueSymbol == null) {
            market.cancelOrders(sessionId, Reason.CANCEL_ALL);
            return;
        }
        FixRequest request = new FixRequest();
        Names.putName(request.symbol, 0, venueSymbol);
        int selectedId = internSymbol(request);
        market.cancelOrders(sessionId, symbolId -> symbolId == selectedId, Reason.CANCEL_ALL);
    }

    Message answerStatusRequest(Message request, int sessionId)
            throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        return statuses.createAnswer(request, sessionId, state.getBook().getOrders(), scales);
    }

    /** The processor overlaps the cache misses of these short loops, while those of whole requests would be serial. */
    private void prefetchEntries(RequestBatch batch) {
        OrderTable orders = state.getBook().getOrders();
        for (int index = 0; index < batch.size; index++) {
            loadSink += directory.prefetchEntries(getOwner(batch, index), batch.requests[index]);
        }
        for (int index = 0; index < batch.size; index++) {
            FixRequest request = batch.requests[index];
            long owner = getOwner(batch, index);
            long targetId = request.getTarget().getClientOrderId();
            bucketIndexes[index] = orders.getBucket(
                    owner, request.type == LedgerRowType.NEW ? targetId : directory.resolveOrderId(owner, targetId));
        }
        loadSink += orders.prefetchBuckets(bucketIndexes, batch.size);
    }

    ListedScales getScales() {
        return scales;
    }

    void setSymbols(List<SymbolDefinition> symbols) {
        scales.setSymbols(symbols);
        market.setSymbols(symbols);
    }

    private static long getOwner(RequestBatch batch, int index) {
        FixOrderId target = batch.requests[index].getTarget();
        return OrderTable.packOwner(target.getTradingDay(), target.getStrategyId(), batch.sessionIds[index]);
    }

    private void submitOrder(FixRequest request, LedgerRow row, Reason rejection) {
        name.wrap(request.account);
        row.setField(LedgerField.ACCOUNT_ID, ledger.internAccount(name, 0));
        row.setField(LedgerField.SYMBOL_ID, internSymbol(request))
                .setField(LedgerField.SIDE, request.side.value())
                .setInstructions(request.instructions);
        market.submitOrder(row, request.timeInForce, rejection);
    }

    private int internSymbol(FixRequest request) {
        name.wrap(symbolAliases.translateName(request.symbol));
        return ledger.internSymbol(name, 0);
    }

    private void observeRow(LedgerRow row, OrderTable orders) {
        directory.applyRow(row);
        statuses.applyRow(row);
        if (isRecovered && row.getType().isReport()) {
            report.loadRow(row, orders, ledger.getNames());
            report.cause = currentRequest;
            report.scale =
                    scales.isEmpty() ? Scale.DEFAULT : scales.getScale(outboundAliases.translateName(report.symbol));
            report.hasOrderArrived = !report.isCancelReject() || directory.hasOrderArrived(row);
            reportHandler.accept(report);
        }
    }
}
