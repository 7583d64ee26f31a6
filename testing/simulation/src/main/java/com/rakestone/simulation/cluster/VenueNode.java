package com.rakestone.simulation.cluster;

import com.rakestone.checker.history.LedgerSource;
import com.rakestone.checker.history.RowSource;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.OuchSwitches;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.config.VenueSwitches;
import com.rakestone.fixvenue.FixMarket;
import com.rakestone.fixvenue.FixVenueOptions;
import com.rakestone.ouchvenue.OuchExchange;
import com.rakestone.ouchvenue.OuchVenueAgent;
import com.rakestone.ouchvenue.OuchVenueOptions;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.DirectCancelClient;
import com.rakestone.venue.VenueAgent;
import com.rakestone.venue.VenueOptions;
import com.rakestone.venue.ledger.LedgerNames;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.MessageStore;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.field.MsgType;

/** A venue's host. It reads the ledger as the venue writes it. */
public final class VenueNode extends Node {
    private final MemoryDisk disk = new MemoryDisk(4096);
    private final List<LedgerRow> rows = new ArrayList<>();
    private final int id;
    private final Map<SessionID, MessageStore> fixStores = new HashMap<>();
    private VenueConfiguration configuration;
    private @Nullable VenueRun run;
    private @Nullable FixAcceptor fixAcceptor;
    private @Nullable VenueAgent agent;
    private @Nullable OuchVenueAgent ouchAgent;
    private @Nullable LedgerNames names;
    private boolean isRestored;

    /** @param dutyCycle returns the work count */
    /** A FIX venue's answer to a valid Logon. */
    public enum LogonResponse {
        ACCEPT,
        CLOSE,
        LOGOUT
    }

    private record VenueRun(IntSupplier dutyCycle, LedgerReader ledger) {}

    VenueNode(SimulatedCluster cluster, VenueConfiguration venue) {
        super(cluster, venue.name());
        id = venue.id();
        configuration = venue;
    }

    /** Restarts a running venue, with its ledger, if {@code venue} has another address. */
    void reloadConfiguration(VenueConfiguration venue) {
        boolean hasMoved = !venue.address().equals(configuration.address());
        configuration = venue;
        if (isRunning() && hasMoved) {
            restart();
        }
    }

    public boolean isFix() {
        return configuration.isFix();
    }

    public boolean isOuch() {
        return configuration.isOuch();
    }

    /** Only the simulated protocol has epochs, a cancel port and the ledger's own sequence numbers. */
    public boolean hasSimulatedProtocol() {
        return configuration.protocol() == VenueProtocolName.SIMULATED;
    }

    /** Returns whether a silent primary's logon keeps its successor out until the venue's timeout. */
    public boolean refusesSecondLogon() {
        return isFix() || (isOuch() && createOuchSwitches().getOuch().secondLogin() == OuchSwitches.SecondLogin.REFUSE);
    }

    /** Runs {@code command} in the running OUCH venue's next step. */
    public void submitOuchCommand(Consumer<OuchExchange> command) {
        Objects.requireNonNull(ouchAgent).submitCommand(command);
    }

    /** Returns whether {@code host} is logged on to a FIX or OUCH session. */
    boolean hasLogon(int sessionId, String host) {
        return ouchAgent != null
                ? ouchAgent.hasLogin(sessionId, host)
                : findLoggedOnHost(sessionId).filter(host::equals).isPresent();
    }

    /** Sets how the running FIX venue answers each Logon. */
    public void setLogonResponse(LogonResponse response) {
        Objects.requireNonNull(fixAcceptor).logonResponse = response;
    }

    /** Makes the running FIX venue consume its next new order or replace without a ledger row or an answer. */
    public void setIgnoresNextOrder(boolean ignoresNextOrder) {
        if (fixAcceptor != null) {
            fixAcceptor.ignoresNextOrder = ignoresNextOrder;
        }
    }

    public boolean hasScheduledReset() {
        return isFix() && configuration.getFix().sequenceReset() == FixVenueSettings.SequenceReset.SCHEDULED;
    }

    /** Restarts the numbers of a stopped FIX venue's session, unless that would discard a report from {@code firstUnreadNumber} on. */
    public boolean tryResetNumbers(int sessionId, long firstUnreadNumber) {
        MessageStore store = fixStores.get(FixVenueOptions.create(cluster.getConfiguration(), getName())
                .sessions()
                .get(sessionId));
        if (store == null || isRunning()) {
            return false;
        }
        try {
            List<String> unreadMessages = new ArrayList<>();
            store.get((int) firstUnreadNumber, store.getNextSenderMsgSeqNum() - 1, unreadMessages);
            if (!unreadMessages.stream()
                    .allMatch(text -> MessageUtils.isAdminMessage(MessageUtils.getStringField(text, MsgType.FIELD)))) {
                return false;
            }
            store.reset();
            return true;
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** Restarts the numbers of a stopped FIX venue's session, and discards its unread reports. */
    public void resetNumbers(int sessionId) {
        if (!tryResetNumbers(sessionId, Integer.MAX_VALUE)) {
            throw new IllegalStateException(this + " is running, or has no session " + sessionId);
        }
    }

    /** Returns the host that holds the logon of a FIX session. */
    public Optional<String> findLoggedOnHost(int sessionId) {
        return Optional.ofNullable(fixAcceptor).flatMap(acceptor -> acceptor.findLoggedOnHost(sessionId));
    }

    private static VenueOptions createOptions(SimulatedCluster cluster, VenueConfiguration venue) {
        return new VenueOptions(
                venue.name(),
                new VenueOptions.Port(
                        venue.address().toSocketAddress(), cluster.deriveCredential(venue.getTradePrincipal())),
                new VenueOptions.Port(
                        venue.getCancelAddress().toSocketAddress(),
                        cluster.deriveCredential(venue.getCancelPrincipal())),
                venue.simulator(),
                cluster.getOptions().getVenueSizes());
    }

    public int getId() {
        return id;
    }

    public List<LedgerRow> getRows() {
        return rows;
    }

    /** Returns whether {@link #restoreDisk} was ever called. */
    public boolean isRestored() {
        return isRestored;
    }

    public String getName() {
        return configuration.name();
    }

    public String getSymbol(LedgerRow row) {
        return Objects.requireNonNull(names).symbols().getNameOrEmpty(row.getSymbolId());
    }

    /** Busts {@code fill} at the running venue. */
    public void bustFill(LedgerRow fill) {
        if (isFix()) {
            changeFixMarket(market -> market.reduceFill(fill, 0, false));
        } else if (isOuch()) {
            submitOuchCommand(exchange -> exchange.bustFill(fill));
            runStep();
        } else {
            Objects.requireNonNull(agent).bustFill(fill);
            publishNewRows(Objects.requireNonNull(run).ledger());
        }
    }

    /** Makes the running FIX venue change an order or a fill without a request. */
    public void changeFixMarket(Consumer<FixMarket> change) {
        Objects.requireNonNull(fixAcceptor).changeMarket(change);
        publishNewRows(Objects.requireNonNull(run).ledger());
    }

    /** Returns the ledger's rows of one type. */
    public List<LedgerRow> listRows(LedgerRowType type) {
        return rows.stream().filter(row -> row.getType() == type).toList();
    }

    /** Returns the ledger in the form that the history checker reads. */
    public RowSource<VenueRow> getLedger(int tradingDay) {
        return new LedgerSource(() -> LedgerReader.open(disk), tradingDay);
    }

    /** Crashes the process at its next ledger write, after it has read requests and before it has recorded them. */
    public void crashAtNextWrite() {
        disk.crashAtOperation(1);
    }

    public MemoryDisk copyDisk() {
        return disk.copy();
    }

    /** Stops the process, and loses every ledger row that {@code backup} lacks. */
    public void restoreDisk(MemoryDisk backup) {
        kill();
        disk.rollBackTo(backup);
        rows.subList(Math.min(countStoredRows(), rows.size()), rows.size()).clear();
        isRestored = true;
        cluster.notifyListeners(listener -> listener.onLedgerRestored(this));
    }

    private int countStoredRows() {
        if (disk.getUsedBytes() == 0) {
            return 0;
        }
        try (LedgerReader ledger = LedgerReader.open(disk)) {
            return (int)
                    Stream.generate(ledger::readRow).takeWhile(Objects::nonNull).count();
        }
    }

    /** Does what {@code venue cancel-all --direct} does. The cluster runs until the venue has answered. */
    public void cancelOrdersDirectly() {
        VenueOptions.Port port = createOptions(cluster, configuration).cancelPort();
        try {
            DirectCancelClient.cancelAll(
                    cluster.getOperator().getTransport(),
                    port.address(),
                    port.credential(),
                    cluster.getConfiguration().listSessionIds(getName()),
                    Duration.ofSeconds(5));
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    @Override
    public boolean isRunning() {
        return run != null;
    }

    @Override
    void startProcess() {
        disk.cancelScheduledFaults();
        IntSupplier dutyCycle = switch (configuration.protocol()) {
            case SIMULATED -> startAgent()::doWork;
            case FIX -> startFixAcceptor()::runStep;
            case OUCH -> startOuchAgent();
        };
        LedgerReader ledger = LedgerReader.open(disk);
        rows.forEach(knownRow -> ledger.readRow());
        names = ledger.getNames();
        run = new VenueRun(dutyCycle, ledger);
    }

    private VenueAgent startAgent() {
        agent = new VenueAgent(
                createOptions(cluster, configuration),
                createTransport(),
                disk,
                cluster.getRandom(),
                cluster.getWallClockTimeNs());
        agent.updateSymbols(cluster.getSymbols());
        return agent;
    }

    private IntSupplier startOuchAgent() {
        TransportContext transport = createTransport();
        OuchVenueAgent started = new OuchVenueAgent(
                OuchVenueOptions.create(
                                cluster.getConfiguration(),
                                getName(),
                                ClusterOptions.FIRST_TRADING_DAY,
                                cluster.getOptions().getVenueSizes())
                        .withSwitches(createOuchSwitches()),
                configuration.address().toSocketAddress(),
                transport,
                disk,
                cluster.getRandom(),
                cluster.getWallClockTimeNs());
        started.updateSymbols(cluster.getSymbols());
        ouchAgent = started;
        return () -> {
            transport.poller().poll();
            return started.doWork();
        };
    }

    /** The default idle timeout is longer than a run. */
    private VenueSwitches createOuchSwitches() {
        return configuration
                .simulator()
                .withOverrides(
                        List.of("report_latency_us=0", "fill_before_accept_probability=0", "ouch.idle_timeout_ms=3000"))
                .withOverrides(cluster.getOptions().ouchSwitches);
    }

    private FixAcceptor startFixAcceptor() {
        fixAcceptor = new FixAcceptor(cluster, configuration, createTransport(), disk, fixStores);
        return fixAcceptor;
    }

    @Override
    void discardProcess() {
        if (fixAcceptor != null) {
            fixAcceptor.storeDelayedReports();
            fixAcceptor = null;
        }
        disk.crashProcess();
        agent = null;
        ouchAgent = null;
        run = null;
    }

    @Override
    int runStep() {
        try {
            if (run == null || run.dutyCycle().getAsInt() == 0) {
                return 0;
            }
            // QuickFIX/J catches a crash in onLogout, so this read can be the first to throw it.
            publishNewRows(run.ledger());
            return 1;
        } catch (SimulatedCrashException crash) {
            kill();
            return 0;
        }
    }

    private void publishNewRows(LedgerReader ledger) {
        for (LedgerRow row = ledger.readRow(); row != null; row = ledger.readRow()) {
            LedgerRow copy = new LedgerRow().copyFrom(row);
            rows.add(copy);
            cluster.notifyListeners(listener -> listener.onLedgerRow(this, copy));
        }
    }
}
