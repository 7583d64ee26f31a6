package com.rakestone.fixvenue;

import static com.rakestone.fixvenue.FixInitiator.formatId;
import static com.rakestone.protocol.sbe.Side.BUY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import quickfix.MemoryStore;
import quickfix.Message;
import quickfix.SessionID;
import quickfix.field.ClOrdID;
import quickfix.field.Price;

/** The initiator validates every report against QuickFIX/J's dictionary, and would not deliver an invalid one. */
class FixVenueProcessTest {
    private static final long REFERENCE_PRICE = Prices.parse("100");
    private static final long RESTING_PRICE = Prices.parse("99.5");

    @TempDir
    Path directory;

    private MemoryStore initiatorStore;
    private ClusterConfiguration configuration;
    private FixVenueProcess venue;
    private FixInitiator initiator;

    @AfterEach
    void stopProcesses() {
        CloseHelper.closeAll(initiator, venue);
    }

    @ParameterizedTest
    @CsvSource({
        "QUICKFIXJ, 4.4, 150=F, 150=H",
        "QUICKFIXJ, 4.2, 150=2 20=0, 150=2 20=1",
        "LEAN, 4.4, 150=F, 150=H",
        "LEAN, 4.2, 150=2 20=0, 150=2 20=1"
    })
    void reportsEachOutcomeAndRecordsEveryArrival(
            FixAcceptorName acceptor, String version, String fillFields, String bustFields) throws Exception {
        writeConfiguration(acceptor, version, "bust_probability=1");
        startProcesses();

        assertAnswer(initiator.createOrder(1, BUY, 10, RESTING_PRICE), "150=0 151=10 55=ACME.N 11=" + formatId(1));
        assertAnswer(initiator.createReplace(2, 1, BUY, 20, RESTING_PRICE), "150=5 151=20 41=" + formatId(1));
        Message gatewayCancel = initiator.createCancel(3, 2, BUY);
        String gatewayCancelId = FixOrderId.format(FixInitiator.TRADING_DAY, FixOrderId.GATEWAY_STRATEGY_ID, 77);
        gatewayCancel.setString(ClOrdID.FIELD, gatewayCancelId);
        assertAnswer(gatewayCancel, "150=4 151=0 11=" + gatewayCancelId + " 41=" + formatId(2));
        assertAnswer(initiator.createCancel(4, 2, BUY), "35=9 434=1 102=0");
        assertAnswer(initiator.createReplace(5, 99, BUY, 1, RESTING_PRICE), "35=9 434=2 102=1");
        assertAnswer(initiator.createOrder(6, BUY, 10, 2 * REFERENCE_PRICE), "150=8 58=VENUE_PRICE_BAND");
        Message inexactOrder = initiator.createOrder(7, BUY, 10, RESTING_PRICE);
        inexactOrder.setString(Price.FIELD, "99.00001");
        assertAnswer(inexactOrder, "35=3 371=44");
        assertAnswer(initiator.createOrder(1, BUY, 5, REFERENCE_PRICE), "150=0");
        assertNextMessage(fillFields + " 17=1000000000001 32=5 31=100 14=5 151=0 39=2");
        assertNextMessage(bustFields + " 19=1000000000001 32=5 31=100");

        assertThat(readLedger())
                .isEqualTo("LOGON 0, NEW 1, ACCEPTED 1, REPLACE 2, REPLACED 2, CANCEL 0, CANCELED 2, CANCEL 4,"
                        + " CANCEL_REJECTED 4, REPLACE 5, REPLACE_REJECTED 5, NEW 6, REJECTED 6, NEW 1, ACCEPTED 1,"
                        + " FILLED 1, BUSTED 1");
    }

    @ParameterizedTest
    @EnumSource
    void restartKeepsSequenceNumbersAndResendsTheCancelOnDisconnect(FixAcceptorName acceptor) throws Exception {
        writeConfiguration(acceptor, "4.4", "cancel_on_disconnect=true");
        startProcesses();
        assertAnswer(initiator.createOrder(1, BUY, 10, RESTING_PRICE), "150=0");
        assertAnswer(initiator.createReplace(2, 1, BUY, 20, RESTING_PRICE), "150=5");
        assertThatThrownBy(() -> FixVenueProcess.start(configuration, FixVenueOptions.create(configuration, "ALPHA")))
                .hasMessageContaining("is in use");

        CloseHelper.closeAll(venue, initiator);
        startProcesses();

        assertNextMessage("43=Y 150=4 58=VENUE_DISCONNECT 11=" + formatId(2));
        assertAnswer(initiator.createCancel(3, 2, BUY), "35=9 102=0 37=1-1");
    }

    private void writeConfiguration(FixAcceptorName acceptor, String version, String venueSwitch) throws IOException {
        initiatorStore = new MemoryStore();
        AtomicInteger lastPort = new AtomicInteger();
        configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(List.of(venueSwitch, acceptor.formatSwitch())))
                .fixVenues(name -> true, List.of("version='" + version + "'", "symbols=['ACME=ACME.N']"))
                .build(7, directory, () -> Address.ofLoopback(lastPort.incrementAndGet()));
        Address venueAddress = configuration.getVenue("ALPHA").address();
        configuration =
                configuration.mapAddresses(address -> address.equals(venueAddress) ? findFreeAddress() : address);
        SymbolsFile.write(
                configuration.symbolsFile(), List.of(new SymbolDefinition("ACME", REFERENCE_PRICE, 100, 1, 1000)));
    }

    private void startProcesses() throws Exception {
        venue = FixVenueProcess.start(configuration, FixVenueOptions.create(configuration, "ALPHA"));
        SessionID sessionId =
                FixVenueOptions.create(configuration, "ALPHA").sessions().get(1);
        initiator =
                new FixInitiator(sessionId, Address.ofLoopback(venue.getPort()), "ACME.N", ignored -> initiatorStore);
    }

    private void assertAnswer(Message request, String expectedFields) throws InterruptedException {
        initiator.sendMessage(request);
        assertNextMessage(expectedFields);
    }

    private void assertNextMessage(String expectedFields) throws InterruptedException {
        assertThat(initiator.receiveMessage().toString().split("\u0001", -1)).contains(expectedFields.split(" ", -1));
    }

    private String readLedger() {
        List<String> rows = new ArrayList<>();
        Path path = LedgerReader.getLedgerPath(configuration.getVenue("ALPHA").getDataDirectory());
        try (LedgerReader reader = LedgerReader.open(path)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                rows.add(row.getType() + " " + row.getClientOrderId());
            }
        }
        return String.join(", ", rows);
    }

    private static Address findFreeAddress() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return Address.ofLoopback(socket.getLocalPort());
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
