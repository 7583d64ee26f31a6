package com.rakestone.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.transport.TransportContext;
import com.rakestone.venue.ledger.LedgerReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VenueProcessTest {
    /** No other test binds this address or connects from it, so a released port stays free. */
    private static final String HOST = "127.0.1.2";

    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<ServerSocket> reservedPorts = new ArrayList<>();
    private ClusterConfiguration configuration;
    private KeyDirectory keys;
    private VenueConfiguration venue;

    @BeforeEach
    void writeConfiguration(@TempDir Path directory) {
        configuration = new ClusterBuilder()
                .venueNames(List.of("ALPHA"))
                .strategies(List.of())
                .build(7, directory, this::reserveAddress);
        venue = configuration.getVenue("ALPHA");
        keys = new KeyDirectory(configuration);
        keys.generateKeys(new SplittableRandom(1));
        SymbolsFile.write(configuration.symbolsFile(), List.of(VenueFixture.SYMBOL));
    }

    @AfterEach
    void releasePorts() {
        CloseHelper.closeAll(reservedPorts);
    }

    @Test
    void servesDirectCancelOverTcpAndLeavesReadableLedger() throws IOException {
        releasePorts();
        InetSocketAddress address = venue.getCancelAddress().toSocketAddress();
        VenueProcess process = VenueProcess.start(configuration, "ALPHA");
        try (process) {
            assertThat(DirectCancelClient.cancelAll(
                            TransportContext.createTcp(), address, keys.loadVenueCancelKey(1), List.of(1), TIMEOUT))
                    .isZero();
            assertThatIOException()
                    .isThrownBy(() -> DirectCancelClient.cancelAll(
                            TransportContext.createTcp(), address, keys.loadVenueTradeKey(1), List.of(1), TIMEOUT))
                    .withMessageContaining("NOT_AUTHORIZED");
        }
        process.awaitTermination();

        try (LedgerReader reader = LedgerReader.open(LedgerReader.getLedgerPath(venue.getDataDirectory()))) {
            assertThat(reader.getHeader().venueName()).isEqualTo("ALPHA");
        }
    }

    @Test
    void refusesPortOrDataDirectoryInUse() {
        assertThatThrownBy(() -> VenueProcess.start(configuration, "ALPHA"))
                .hasMessageContaining("cannot listen on " + venue.address());
        releasePorts();

        VenueProcess process = VenueProcess.start(configuration, "ALPHA");
        try (process) {
            assertThatThrownBy(() -> VenueProcess.start(configuration, "ALPHA")).hasMessageContaining("is in use");
        }
    }

    private Address reserveAddress() {
        try {
            ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(HOST));
            reservedPorts.add(socket);
            return new Address(HOST, socket.getLocalPort());
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
