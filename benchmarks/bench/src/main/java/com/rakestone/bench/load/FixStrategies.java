package com.rakestone.bench.load;

import com.rakestone.bench.spool.Spool;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.KeyDirectory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** The strategies of one thread, as sessions of an unmodified QuickFIX/J initiator, which has threads of its own, or of lean ones. */
final class FixStrategies extends ApplicationAdapter {
    static final boolean IS_LEAN = Boolean.getBoolean(ProcessOptions.LEAN_INITIATOR_PROPERTY);

    private static final long PARK_NS = TimeUnit.MICROSECONDS.toNanos(50);

    private final StrategyJob job;
    private final Spool spool;
    private final ClusterConfiguration configuration;
    private final ControlFile control;
    private final Map<SessionID, FixStrategyReplay> replays = new LinkedHashMap<>();
    private final SessionSettings settings = new SessionSettings();
    private final LatencyHistogram sendLag = LatencyHistogram.createPreallocated();

    FixStrategies(
            StrategyJob job, int threadIndex, Spool spool, ClusterConfiguration configuration, ControlFile control) {
        this.job = job;
        this.spool = spool;
        this.configuration = configuration;
        this.control = control;
        job.threads().get(threadIndex).forEach(this::addSession);
    }

    /** Runs until the stop, writes the strategies' histories, and returns the send lag. */
    @SuppressWarnings("ThreadPriorityCheck") // The yield lets the initiator's threads run.
    LatencyHistogram runStrategies() {
        SocketInitiator initiator = IS_LEAN ? null : startInitiator();
        FixStrategyReplay[] strategies = replays.values().toArray(FixStrategyReplay[]::new);
        while (!control.isStopRequested()) {
            int requestCount = 0;
            for (FixStrategyReplay strategy : strategies) {
                requestCount += strategy.sendDueRequests(sendLag);
            }
            if (requestCount == 0 && job.spin()) {
                Thread.yield();
            } else if (requestCount == 0) {
                LockSupport.parkNanos(PARK_NS);
            }
        }
        if (initiator != null) {
            initiator.stop(true);
        }
        replays.values().parallelStream().forEach(replay -> replay.writeHistory(configuration));
        return sendLag;
    }

    @Override
    public void onLogon(SessionID sessionId) {
        Objects.requireNonNull(replays.get(sessionId)).reportReady();
    }

    @Override
    public void fromApp(Message message, SessionID sessionId) throws FieldNotFound {
        Objects.requireNonNull(replays.get(sessionId)).recordReport(message);
    }

    private SocketInitiator startInitiator() {
        try {
            SocketInitiator initiator = new SocketInitiator(
                    this,
                    new MemoryStoreFactory(),
                    settings,
                    new CompositeLogFactory(new LogFactory[0]),
                    new DefaultMessageFactory());
            initiator.start();
            return initiator;
        } catch (ConfigError cause) {
            throw new IllegalStateException(cause);
        }
    }

    private void addSession(TraceSummary.Strategy strategy) {
        FixClientSettings fix = configuration.getStrategy(strategy.id()).fix().orElseThrow();
        SessionID sessionId = new SessionID(fix.beginString(), fix.clientCompId(), fix.gatewayCompId());
        List<Address> addresses = configuration.groups().get(0).replicas().stream()
                .flatMap(replica -> replica.fixAddress().stream())
                .toList();
        if (configuration.groups().size() > 1 || addresses.stream().anyMatch(configuration::usesTls)) {
            throw new InvalidInputException("the FIX strategies of a benchmark need one group, without TLS");
        }
        String password =
                new KeyDirectory(configuration).loadStrategyKey(strategy.id()).format();
        Map.of(
                        "ConnectionType", "initiator",
                        "NonStopSession", "Y",
                        "HeartBtInt", "1",
                        "ReconnectInterval", "1",
                        "LogonTag", "554=" + password)
                .forEach((key, value) -> settings.setString(sessionId, key, value));
        for (int index = 0; index < addresses.size(); index++) {
            String suffix = index == 0 ? "" : Integer.toString(index);
            settings.setString(
                    sessionId,
                    "SocketConnectHost" + suffix,
                    addresses.get(index).host());
            settings.setLong(
                    sessionId,
                    "SocketConnectPort" + suffix,
                    addresses.get(index).port());
        }
        replays.put(
                sessionId,
                new FixStrategyReplay(
                        strategy,
                        spool,
                        job.names(),
                        control,
                        replay -> IS_LEAN
                                ? new LeanInitiator(
                                        replay,
                                        fix,
                                        addresses.get(0),
                                        password,
                                        Math.toIntExact(strategy.requestCount()))
                                : new QuickFixInitiator(sessionId)));
    }
}
