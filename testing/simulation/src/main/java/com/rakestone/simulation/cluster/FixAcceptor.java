package com.rakestone.simulation.cluster;

import com.rakestone.config.VenueConfiguration;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.fixvenue.FixMarket;
import com.rakestone.fixvenue.FixVenueOptions;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.storage.disk.Disk;
import com.rakestone.transport.IntervalTimer;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.memory.MemoryNetwork;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.DefaultSessionFactory;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.ClOrdID;
import quickfix.field.CxlRejReason;
import quickfix.field.CxlRejResponseTo;
import quickfix.field.EndSeqNo;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassCancelResponse;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;
import quickfix.field.ResetSeqNumFlag;

/** One process of a FIX venue: QuickFIX/J's own session classes, run in steps on the simulated network and clock. */
final class FixAcceptor {
    private static final MessageFactory MESSAGE_FACTORY = new DefaultMessageFactory();

    /** QuickFIX/J checks its heartbeat timeouts this often. */
    private static final long TIMER_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private static final int CANCEL_REFUSAL_INTERVAL = 16;

    private final Set<String> refusedOrderIds = new HashSet<>();
    private final Map<String, String> orderIdsByClientId = new HashMap<>();
    private final boolean requiresOrderId;
    private final ThrottleCheck throttle;
    private final Map<SessionID, Session> sessions = new LinkedHashMap<>();
    private final List<FixConnection> connections = new ArrayList<>();
    private final SimulatedCluster cluster;
    private final FixVenueOptions options;
    private final Ledger ledger;
    private final FixMarket market;
    private final Listener listener;
    private final IntervalTimer timer;
    private final Map<SessionID, Long> latestConnectionNumbers = new HashMap<>();

    boolean ignoresNextOrder;
    VenueNode.LogonResponse logonResponse = VenueNode.LogonResponse.ACCEPT;

    /** {@code stores} outlive the process, as the numbers and messages of a venue must. */
    FixAcceptor(
            SimulatedCluster cluster,
            VenueConfiguration venue,
            TransportContext transport,
            Disk disk,
            Map<SessionID, MessageStore> stores) {
        this.cluster = cluster;
        throttle = new ThrottleCheck(venue.getFix().maxRequestsPerSecond());
        requiresOrderId = venue.getFix().sendOrderId();
        options = FixVenueOptions.create(cluster.getConfiguration(), venue.name());
        VenueSizes sizes = cluster.getOptions().getVenueSizes();
        ledger = new Ledger(disk, options.ledgerHeader(), sizes.bufferCapacity());
        market = new FixMarket(options, ledger, sizes, transport.clock(), cluster.getRandom(), this::getSession);
        market.setSymbols(cluster.getSymbols());
        if (cluster.getOptions().variesFixReports) {
            market.enableReportVariations(cluster.getRandom(), cluster.getOptions().delaysFixFills);
        }
        listener = transport.network().listen(venue.address().toSocketAddress(), transport.poller());
        timer = new IntervalTimer(TIMER_INTERVAL_NS, cluster.getTimeNs());
        SessionFactory factory = new DefaultSessionFactory(
                new FaultyApplication(),
                id -> stores.computeIfAbsent(id, new MemoryStoreFactory()::create),
                null,
                MESSAGE_FACTORY);
        FixClock.callInSimulatedTime(cluster, () -> {
            options.sessions().values().forEach(id -> sessions.put(id, createSession(factory, id)));
            market.endPreviousLogons();
            return sessions;
        });
    }

    /** Returns the work count. */
    int runStep() {
        return FixClock.callInSimulatedTime(cluster, this::pollConnections);
    }

    /** A report that the latency switch delays would be on the network, so a crash leaves it in the store. */
    void storeDelayedReports() {
        changeMarket(FixMarket::stopTrading);
    }

    void changeMarket(Consumer<FixMarket> change) {
        FixClock.callInSimulatedTime(cluster, () -> {
            change.accept(market);
            return market;
        });
    }

    /** Returns the host that holds the session's logon. */
    Optional<String> findLoggedOnHost(int sessionId) {
        return Optional.ofNullable(sessions.get(options.sessions().get(sessionId)))
                .filter(Session::isLoggedOn)
                .map(Session::getRemoteAddress);
    }

    private int pollConnections() {
        long ledgerOffset = ledger.getBlockOffset();
        for (Socket socket = listener.accept(); socket != null; socket = listener.accept()) {
            long connectionNumber = MemoryNetwork.getConnectionNumber(socket);
            connections.add(new FixConnection(
                    socket,
                    logon -> findSession(logon, connectionNumber),
                    session -> throttle.recordMessage(session.getSessionID(), cluster.getTimeNs())));
        }
        int workCount = 0;
        for (FixConnection connection : connections) {
            workCount += connection.receiveMessages();
        }
        if (timer.pollTick(cluster.getTimeNs())) {
            sessions.values().forEach(FixAcceptor::checkTimeouts);
        }
        market.advanceTime();
        for (FixConnection connection : connections) {
            workCount += connection.flushOutput();
        }
        connections.removeIf(FixConnection::isClosed);
        return workCount + (ledger.getBlockOffset() == ledgerOffset ? 0 : 1);
    }

    private @Nullable Session findSession(String logon, long connectionNumber) {
        if (logonResponse == VenueNode.LogonResponse.CLOSE) {
            return null;
        }
        SessionID id = MessageUtils.getReverseSessionID(logon);
        boolean isDelayedReset = latestConnectionNumbers.merge(id, connectionNumber, Math::max) > connectionNumber
                && MessageUtils.getStringField(logon, ResetSeqNumFlag.FIELD) != null;
        return isDelayedReset && cluster.getOptions().refusesDelayedResets ? null : sessions.get(id);
    }

    private Session getSession(SessionID id) {
        return Objects.requireNonNull(sessions.get(id));
    }

    private Session createSession(SessionFactory factory, SessionID id) {
        SessionSettings settings = options.createSessionSettings();
        settings.setLong(Session.SETTING_RESEND_REQUEST_CHUNK_SIZE, cluster.getOptions().fixRequestChunkSize);
        try {
            Session session = factory.create(id, settings);
            // With a memory store and no log, this only leaves the static registry, which all seeds would share.
            session.close();
            return session;
        } catch (ConfigError | IOException cause) {
            throw new IllegalStateException("cannot create session " + id, cause);
        }
    }

    private static void checkTimeouts(Session session) {
        try {
            session.next();
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private final class FaultyApplication extends ApplicationAdapter {
        @Override
        public void onLogon(SessionID id) {
            market.onLogon(id);
        }

        @Override
        public void onLogout(SessionID id) {
            market.onLogout(id);
        }

        @Override
        public void fromAdmin(Message message, SessionID id) throws FieldNotFound, RejectLogon, IncorrectTagValue {
            if (logonResponse == VenueNode.LogonResponse.LOGOUT) {
                throw new RejectLogon("the venue is closed");
            }
            if (message.isSetField(BeginSeqNo.FIELD)) {
                checkResendRange(message, id);
            }
            if (cluster.getOptions().requiresNumberOneAfterReset
                    && message.getHeader().getString(MsgType.FIELD).equals(MsgType.LOGON)
                    && message.getHeader().getInt(MsgSeqNum.FIELD) > 1
                    && getSession(id).getExpectedTargetNum() == 1) {
                throw new RejectLogon("the first Logon must have MsgSeqNum 1");
            }
        }

        @Override
        public void fromApp(Message message, SessionID id)
                throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
            if (requiresOrderId && message.isSetField(OrigClOrdID.FIELD)) {
                checkOrderId(message);
            }
            if (ignoresNextOrder
                    && !message.getHeader().getString(MsgType.FIELD).equals(MsgType.ORDER_CANCEL_REQUEST)) {
                ignoresNextOrder = false;
            } else if (!tryFailMassCancel(message, id) && !tryRefuseCancel(message, id)) {
                market.fromApp(message, id);
            }
        }

        @Override
        public void toApp(Message report, SessionID id) {
            if (requiresOrderId) {
                report.getOptionalString(OrderID.FIELD)
                        .filter(orderId -> !orderId.equals(OutboundMessage.UNKNOWN_ORDER_ID))
                        .ifPresent(orderId -> report.getOptionalString(ClOrdID.FIELD)
                                .ifPresent(clientId -> orderIdsByClientId.putIfAbsent(clientId, orderId)));
            }
        }

        private void checkResendRange(Message request, SessionID id) throws FieldNotFound, IncorrectTagValue {
            int maxCount = cluster.getOptions().maxFixResendCount;
            int endNumber = request.getInt(EndSeqNo.FIELD);
            int lastNumber = endNumber == 0 ? getSession(id).getExpectedSenderNum() - 1 : endNumber;
            if (maxCount > 0 && lastNumber - request.getInt(BeginSeqNo.FIELD) >= maxCount) {
                throw new IncorrectTagValue(EndSeqNo.FIELD);
            }
        }

        /** The gateway may not have read the report with the ID yet. */
        private void checkOrderId(Message request) throws FieldNotFound {
            String orderId = request.getOptionalString(OrderID.FIELD).orElse("");
            String knownId = orderIdsByClientId.getOrDefault(request.getString(OrigClOrdID.FIELD), orderId);
            if (orderId.isEmpty() || !(orderId.equals(knownId) || orderId.equals(OutboundMessage.UNKNOWN_ORDER_ID))) {
                throw new AssertionError("WRONG_ORDER_ID: expected " + knownId + " in " + request);
            }
        }

        private boolean tryFailMassCancel(Message request, SessionID id) throws FieldNotFound {
            if (!request.isSetField(MassCancelRequestType.FIELD)) {
                return false;
            }
            if (!cluster.getOptions().refusesMassCancels) {
                return cluster.getRandom().nextDouble() < cluster.getOptions().ignoredMassCancelProbability;
            }
            Message report = new Message();
            report.getHeader().setString(MsgType.FIELD, MsgType.ORDER_MASS_CANCEL_REPORT);
            report.setString(OrderID.FIELD, "NONE");
            report.setString(ClOrdID.FIELD, request.getString(ClOrdID.FIELD));
            report.setChar(MassCancelRequestType.FIELD, request.getChar(MassCancelRequestType.FIELD));
            report.setChar(
                    MassCancelResponse.FIELD, MassCancelResponse.CANCEL_REQUEST_REJECTED_SEE_MASSCANCELREJECTREASON);
            getSession(id).send(report);
            return true;
        }

        /** The ledger has no row for the refusal, so it must not cause an event: only the gateway's cancels get one. */
        private boolean tryRefuseCancel(Message request, SessionID id) throws FieldNotFound {
            FixOrderId cancelId = new FixOrderId();
            if (!cluster.getOptions().refusesFixCancels
                    || !request.isSetField(OrigClOrdID.FIELD)
                    || !cancelId.tryParse(request.getString(ClOrdID.FIELD))
                    || !cancelId.isGatewayCancelId()
                    || cluster.getRandom().nextInt(CANCEL_REFUSAL_INTERVAL) != 0
                    || !isOpenDay(cancelId.getTradingDay())
                    || !refusedOrderIds.add(request.getString(OrigClOrdID.FIELD))) {
                return false;
            }
            Message reject = new Message();
            reject.getHeader().setString(MsgType.FIELD, MsgType.ORDER_CANCEL_REJECT);
            reject.setString(OrderID.FIELD, "NONE");
            reject.setString(ClOrdID.FIELD, request.getString(ClOrdID.FIELD));
            reject.setString(OrigClOrdID.FIELD, request.getString(OrigClOrdID.FIELD));
            reject.setChar(OrdStatus.FIELD, OrdStatus.NEW);
            reject.setChar(CxlRejResponseTo.FIELD, CxlRejResponseTo.ORDER_CANCEL_REQUEST);
            reject.setInt(CxlRejReason.FIELD, CxlRejReason.TOO_LATE_TO_CANCEL);
            getSession(id).send(reject);
            return true;
        }

        /** The refused cancel of an earlier day's detached order is a break, which needs an operator. */
        private boolean isOpenDay(int tradingDay) {
            return cluster.getGroups().stream()
                    .allMatch(group -> group.findPrimary()
                            .map(primary -> primary.getEngine().getSummary())
                            .filter(summary -> summary.tradingDay() == tradingDay
                                    && summary.dayState() == EngineSummary.DayState.OPEN)
                            .isPresent());
        }
    }
}
