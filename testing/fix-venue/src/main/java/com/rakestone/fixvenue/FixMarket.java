package com.rakestone.fixvenue;

import com.rakestone.config.FixVenueSettings;
import com.rakestone.protocol.ShortOrderIds;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.market.Market;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.ClOrdID;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MsgType;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;
import quickfix.field.Symbol;

/**
 * The QuickFIX/J application of a venue. Any thread may call it: matching and the ledger write hold one lock, while
 * decoding and encoding do not.
 */
public final class FixMarket extends ApplicationAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(FixMarket.class);

    /** Bounds how many requests of a session share one acquisition of the lock and one ledger write. */
    private static final int MAX_BATCH_SIZE = 256;

    private static final List<Integer> ID_TAGS = List.of(ClOrdID.FIELD, OrigClOrdID.FIELD);

    private final Map<SessionID, Integer> sessionIds = new HashMap<>();
    private final Map<Integer, ReportSender> senders = new TreeMap<>();
    private final Map<SessionID, Queue<FixRequest>> pendingRequests = new HashMap<>();
    private final List<FixReport> uncommittedReports = new ArrayList<>();
    private final RequestParser parser;
    private final List<ReportSender> dropCopySenders;
    private final NanoClock clock;
    private final long reportLatencyNs;
    private final boolean hasShortIds;
    private final boolean cancelsAllSessions;
    private final Ledger ledger;
    private final RequestProcessor processor;
    private final Market market;
    private volatile Predicate<SessionID> hasQueuedMessages = fixId -> false;
    private @Nullable RuntimeException failure;
    private volatile boolean isStopped;

    /** Rebuilds the book from {@code ledger}. It lists no symbol until {@link #setSymbols}. */
    public FixMarket(
            FixVenueOptions options,
            Ledger ledger,
            VenueSizes sizes,
            NanoClock clock,
            RandomGenerator random,
            Function<SessionID, Session> sessionLookup) {
        this.ledger = ledger;
        this.clock = clock;
        hasShortIds = options.fix().shortClientOrderIds();
        cancelsAllSessions = options.fix().massCancelScopes().contains(FixVenueSettings.MassCancelScope.FIRM);

        reportLatencyNs = TimeUnit.MICROSECONDS.toNanos(options.switches().reportLatencyUs());
        ReportEncoder encoder =
                new ReportEncoder(options.fix(), options.switches().fixFillAttributes());
        options.sessions().forEach((sessionId, fixId) -> {
            sessionIds.put(fixId, sessionId);
            senders.put(sessionId, new ReportSender(() -> sessionLookup.apply(fixId), encoder));
            pendingRequests.put(fixId, new LinkedBlockingQueue<>());
        });
        dropCopySenders = options.dropCopyIds().stream()
                .map(id -> Objects.requireNonNull(senders.get(id)))
                .toList();
        processor = new RequestProcessor(
                options, ledger, sizes, clock.nanoTime(), random, report -> uncommittedReports.add(report.copy()));
        market = processor.getMarket();
        parser = new RequestParser(options.fix(), processor.getScales());
    }

    public synchronized void setSymbols(List<SymbolDefinition> symbols) {
        processor.setSymbols(symbols);
    }

    /** Adds pending states, flagged repetitions and other venues' dialects to the reports. With {@code delaysFills}, a fill can follow its order's cancel. */
    public void enableReportVariations(RandomGenerator random, boolean delaysFills) {
        senders.values().stream()
                .filter(sender -> !dropCopySenders.contains(sender))
                .forEach(sender -> sender.enableVariations(random, delaysFills));
    }

    /** While {@code probe} is true for a session, its requests form a batch. {@link #advanceTime} processes what remains. */
    void setQueueProbe(Predicate<SessionID> probe) {
        hasQueuedMessages = probe;
    }

    /** Applies cancel-on-disconnect to the logons that a restart has ended. QuickFIX/J's sessions must exist. */
    public void endPreviousLogons() {
        applyChange(() -> market.onDisconnect(Market.ALL_SESSIONS));
    }

    /** Sends the background orders and the delayed reports that are due. QuickFIX/J's sessions must exist. */
    public void advanceTime() {
        // A queued message that QuickFIX/J rejects reaches no callback, so it ends no batch.
        for (SessionID fixId : sessionIds.keySet()) {
            if (!getPendingRequests(fixId).isEmpty() && !hasQueuedMessages.test(fixId)) {
                processBatch(fixId);
            }
        }
        applyChange(() -> {
            if (!isStopped) {
                market.advanceTime(clock.nanoTime());
            }
        });
        if (reportLatencyNs > 0) {
            senders.values().forEach(sender -> sender.sendReports(clock.nanoTime() - reportLatencyNs));
        }
    }

    /** Lowers {@code fill} to {@code correctedQuantity}: with a bust if that is 0, and otherwise with a correction. */
    public void reduceFill(LedgerRow fill, long correctedQuantity, boolean restoresQuantity) {
        applyChange(() -> {
            market.bustFill(
                    new LedgerRow()
                            .copyFrom(fill)
                            .setField(LedgerField.QUANTITY, fill.getQuantity() - correctedQuantity),
                    restoresQuantity);
            uncommittedReports.forEach(report -> report.correctedQuantity = correctedQuantity);
        });
    }

    /** Cancels every order of the session, as the venue's desk does at a member's request. */
    public void cancelOrders(int sessionId) {
        applyChange(() -> market.cancelOrders(sessionId, Reason.VENUE_UNSOLICITED));
    }

    /** See {@link Market#restateOrder}. */
    public void restateOrder(LedgerRow orderRow, long openQuantity) {
        applyChange(() -> market.restateOrder(orderRow, openQuantity));
    }

    /** Sends every committed report. Afterwards only a request adds rows, and its reports are not delayed. */
    public void stopTrading() {
        synchronized (this) {
            isStopped = true;
        }
        senders.values().forEach(sender -> sender.sendReports(Long.MAX_VALUE));
    }

    @Override
    public void onLogon(SessionID fixId) {
        LOG.info("{} has logged on", fixId);
        applyChange(() -> processor.recordLogon(getSessionId(fixId)));
    }

    @Override
    public void onLogout(SessionID fixId) {
        LOG.info("{} is disconnected", fixId);
        processBatch(fixId);
        applyChange(() -> {
            if (!isStopped) {
                market.onDisconnect(getSessionId(fixId));
            }
        });
    }

    @Override
    public void fromAdmin(Message message, SessionID fixId) {
        processBatch(fixId);
    }

    @Override
    public void fromApp(Message message, SessionID fixId)
            throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
        if (hasShortIds) {
            expandIds(message);
        }
        if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.ORDER_STATUS_REQUEST)) {
            processBatch(fixId);
            Message answer;
            synchronized (this) {
                answer = processor.answerStatusRequest(message, getSessionId(fixId));
            }
            Objects.requireNonNull(senders.get(getSessionId(fixId))).sendStatus(answer);
            return;
        }
        if (message.getHeader().getString(MsgType.FIELD).equals(MsgType.ORDER_MASS_CANCEL_REQUEST)) {
            processBatch(fixId);
            cancelOrders(message, getSessionId(fixId));
            return;
        }
        Queue<FixRequest> requests = getPendingRequests(fixId);
        requests.add(parser.parseRequest(message));
        if (isStopped || requests.size() >= MAX_BATCH_SIZE || !hasQueuedMessages.test(fixId)) {
            processBatch(fixId);
        }
    }

    @Override
    public void toApp(Message report, SessionID fixId) {
        if (hasShortIds) {
            ID_TAGS.forEach(tag ->
                    report.getOptionalString(tag).ifPresent(id -> report.setString(tag, ShortOrderIds.shortenId(id))));
        }
    }

    private static void expandIds(Message request) throws IncorrectTagValue {
        for (int tag : ID_TAGS) {
            String id = request.getOptionalString(tag).orElse("");
            if (id.length() > ShortOrderIds.LENGTH) {
                throw new IncorrectTagValue(tag, id);
            } else if (!id.isEmpty()) {
                request.setString(tag, ShortOrderIds.expandId(id));
            }
        }
    }

    private void cancelOrders(Message request, int sessionId) throws FieldNotFound, IncorrectTagValue {
        char type = request.getChar(MassCancelRequestType.FIELD);
        Message report = new Message();
        report.getHeader().setString(MsgType.FIELD, MsgType.ORDER_MASS_CANCEL_REPORT);
        report.setString(ClOrdID.FIELD, request.getString(ClOrdID.FIELD));
        report.setString(OrderID.FIELD, request.getString(ClOrdID.FIELD));
        report.setChar(MassCancelRequestType.FIELD, type);
        report.setChar(MassCancelResponse.FIELD, type);
        String symbol = switch (type) {
            case MassCancelRequestType.CANCEL_ALL_ORDERS -> null;
            case MassCancelRequestType.CANCEL_ORDERS_FOR_A_SECURITY ->
                RequestParser.requireName(Symbol.FIELD, request.getString(Symbol.FIELD));
            default -> throw new IncorrectTagValue(MassCancelRequestType.FIELD);
        };
        Objects.requireNonNull(senders.get(sessionId)).sendStatus(report);
        applyChange(() -> processor.cancelOrders(cancelsAllSessions ? Market.ALL_SESSIONS : sessionId, symbol));
    }

    /** Takes the lock even if the queue is empty, because {@link #advanceTime} may hold a request that has no row yet. */
    private void processBatch(SessionID fixId) {
        applyChange(() -> processRequests(getSessionId(fixId), getPendingRequests(fixId)));
    }

    /** Runs {@code change}, writes the ledger, and only then sends the reports. */
    private void applyChange(Runnable change) {
        Set<ReportSender> affectedSenders = new LinkedHashSet<>();
        runLocked(() -> {
            processor.setTimeNs(clock.nanoTime());
            change.run();
            ledger.commit();
            queueReports(affectedSenders);
        });
        long maxReportTimeNs = isStopped ? Long.MAX_VALUE : clock.nanoTime() - reportLatencyNs;
        affectedSenders.forEach(sender -> sender.sendReports(maxReportTimeNs));
    }

    private void queueReports(Set<ReportSender> affectedSenders) {
        for (FixReport report : uncommittedReports) {
            // The ledger can have open orders of a session that the configuration no longer has.
            ReportSender sender = senders.get(report.row.getSessionId());
            if (sender != null) {
                sender.addReport(report);
                affectedSenders.add(sender);
            }
            if (report.row.getType().isExecution()) {
                dropCopySenders.forEach(copySender -> copySender.addReport(report));
                affectedSenders.addAll(dropCopySenders);
            }
        }
        uncommittedReports.clear();
    }

    /** QuickFIX/J only logs an exception, so every later change repeats it instead of using half-updated state. */
    private synchronized void runLocked(Runnable change) {
        if (failure != null) {
            throw failure;
        }
        try {
            change.run();
        } catch (RuntimeException error) {
            failure = error;
            throw error;
        }
    }

    private void processRequests(int sessionId, Queue<FixRequest> requests) {
        for (FixRequest request = requests.poll(); request != null; request = requests.poll()) {
            // The session's thread may have added the request after this change began.
            processor.setTimeNs(clock.nanoTime());
            processor.processRequest(request, sessionId);
        }
    }

    private Queue<FixRequest> getPendingRequests(SessionID fixId) {
        return Objects.requireNonNull(pendingRequests.get(fixId));
    }

    private int getSessionId(SessionID fixId) {
        return Objects.requireNonNull(sessionIds.get(fixId));
    }
}
