package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/** Gives both acceptors the same input at the same time, and requires the same bytes, disconnects and ledger from them. */
final class AcceptorPair implements SystemTimeSource, AutoCloseable {
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS");
    private static final List<SymbolDefinition> SYMBOLS = List.of(
            new SymbolDefinition("ACME", Prices.parse("100"), 100, 1, 1000),
            new SymbolDefinition("A_SYMBOL_OF_24_CHARACTER", Prices.parse("100"), 25, 1, 1000));

    private final FixVenueOptions options;
    private final ScriptedVenue quickFix;
    private final ScriptedVenue lean;
    private final StringBuilder transcript = new StringBuilder();

    /** A script of over ten seconds passes midnight. */
    private long timeMs = Instant.parse("2029-12-31T23:59:50Z").toEpochMilli();

    AcceptorPair(String version, List<String> switches) throws Exception {
        SystemTime.setTimeSource(this);
        AtomicInteger lastPort = new AtomicInteger();
        FixVenueOptions oneSession = FixVenueOptions.create(
                new ClusterBuilder()
                        .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(switches))
                        .fixVenues(
                                name -> true,
                                List.of("version='" + version + "'", "symbols=['ACME=ACME.N']", "user_tag=7001"))
                        .build(1, Path.of("/unused"), () -> Address.ofLoopback(lastPort.incrementAndGet())),
                "ALPHA");
        String beginString = oneSession.fix().getBeginString();
        options = new FixVenueOptions(
                oneSession.ledgerHeader(),
                oneSession.fix(),
                oneSession.switches(),
                new TreeMap<>(Map.of(
                        1, new SessionID(beginString, "ALPHA", "FIRM1"),
                        2, new SessionID(beginString, "ALPHA", "FIRM2"))),
                Set.of());
        quickFix = new ScriptedVenue(options, SYMBOLS, this::getTimeFromNanos);
        lean = new ScriptedVenue(options.withAcceptor(FixAcceptorName.LEAN), SYMBOLS, this::getTimeFromNanos);
    }

    @Override
    public long getTime() {
        return timeMs;
    }

    @Override
    public long getTimeFromNanos() {
        return TimeUnit.MILLISECONDS.toNanos(timeMs);
    }

    @Override
    public LocalDateTime getNow() {
        return LocalDateTime.ofInstant(Instant.ofEpochMilli(timeMs), ZoneOffset.UTC);
    }

    String formatTime(long offsetMs) {
        return getNow().plusNanos(TimeUnit.MILLISECONDS.toNanos(offsetMs)).format(TIMESTAMP);
    }

    /** Returns the fields from MsgType to TargetCompID, each followed by a vertical bar. */
    String formatHeader(int sessionId, String type, int sequence) {
        return "35=%s|34=%d|49=FIRM%d|52=%s|56=ALPHA|".formatted(type, sequence, sessionId, formatTime(0));
    }

    String frameMessage(String fields) {
        return frameMessage(options.fix().getBeginString(), fields.length(), fields);
    }

    static String frameMessage(String beginString, int bodyLength, String fields) {
        String text = ("8=" + beginString + "|9=" + bodyLength + "|" + fields).replace('|', '\u0001');
        return text + "10=%03d\u0001".formatted(MessageUtils.checksum(ISO_8859_1, text, false));
    }

    /** For the cases in which the acceptors differ. */
    ScriptedVenue getLeanVenue() {
        return lean;
    }

    boolean isConnected(int connectionId) {
        return lean.isConnected(connectionId);
    }

    /** Opens the connection if necessary, and returns the answer on it. */
    String sendText(int connectionId, String text) throws Exception {
        transcript.append("\n> ").append(connectionId).append(' ').append(text.replace('\u0001', '|'));
        for (ScriptedVenue venue : List.of(quickFix, lean)) {
            if (!venue.isConnected(connectionId)) {
                venue.openConnection(connectionId);
            }
            venue.sendText(connectionId, text);
        }
        return compareOutput().get(connectionId);
    }

    void closeConnection(int connectionId) throws Exception {
        transcript.append("\nclose ").append(connectionId);
        quickFix.closeConnection(connectionId);
        lean.closeConnection(connectionId);
        compareOutput();
    }

    /** Returns the output by connection. */
    Map<Integer, String> advanceTime(long durationMs) throws Exception {
        transcript.append("\nwait ").append(durationMs).append(" ms");
        timeMs += durationMs;
        return compareOutput();
    }

    String getTranscript() {
        return transcript.toString();
    }

    /** Returns the ledger's rows. */
    List<String> compareLedgers() {
        List<String> rows = lean.readLedger();
        List<String> expectedRows = quickFix.readLedger();
        assertThat(rows)
                .hasSameSizeAs(expectedRows)
                .zipSatisfy(expectedRows, (row, expected) -> assertThat(row).isEqualTo(expected));
        return rows;
    }

    @Override
    public void close() {
        SystemTime.setTimeSource(null);
    }

    private Map<Integer, String> compareOutput() throws Exception {
        Map<Integer, String> expected = quickFix.collectOutput();
        assertThat(lean.collectOutput())
                .as(() -> transcript.substring(Math.max(0, transcript.length() - 2500)))
                .isEqualTo(expected);
        transcript.append("\n< ").append(expected);
        return expected;
    }
}
