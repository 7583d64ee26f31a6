package com.rakestone.bench.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProxyLinkTest {
    private static final byte[] REQUEST = {2, 0, 0, 2, 11, 12};
    private static final byte[] HEARTBEAT = {0, 0, 0, 6};
    private static final int READ_TIMEOUT_MS = 30_000;

    private ServerSocket listener;
    private ProxyLink link;
    private Socket gateway;
    private Socket venue;

    @BeforeEach
    void connectThroughProxy() throws IOException {
        listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        link = new ProxyLink(
                (InetSocketAddress) listener.getLocalSocketAddress(),
                new ProxyLink.Withholding(Framing.ofFrameTypes(type -> type == REQUEST[3]), null));
        gateway = connectGateway();
        venue = listener.accept();
    }

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(gateway, venue, link, listener);
    }

    @Test
    void cutHoldsBothDirectionsAndTheCloseUntilTheLastHeal() throws IOException {
        link.cut();
        link.cut();
        gateway.getOutputStream().write(REQUEST);
        venue.getOutputStream().write(HEARTBEAT);
        venue.shutdownOutput();
        link.heal();
        assertSilent(venue);
        assertSilent(gateway);

        link.heal();

        assertReceives(venue, REQUEST);
        assertReceives(gateway, HEARTBEAT);
        assertThat(gateway.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void heartbeatsOvertakeWithheldRequestsButTheCloseDoesNot() throws IOException {
        link.withholdFrames();
        gateway.getOutputStream()
                .write(ByteBuffer.allocate(16)
                        .put(REQUEST)
                        .put(HEARTBEAT)
                        .put(REQUEST)
                        .array());
        gateway.close();
        assertReceives(venue, HEARTBEAT);
        assertSilent(venue);

        link.releaseFrames();

        assertReceives(venue, REQUEST);
        assertReceives(venue, REQUEST);
        assertThat(venue.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void frameThatIsSplitAcrossTheStartOfAStallIsWithheldWhole() throws IOException {
        gateway.getOutputStream().write(REQUEST, 0, 5);
        assertSilent(venue);
        link.withholdFrames();
        gateway.getOutputStream().write(REQUEST, 5, 1);
        gateway.getOutputStream().write(HEARTBEAT);

        assertReceives(venue, HEARTBEAT);
        link.releaseFrames();
        assertReceives(venue, REQUEST);
    }

    @Test
    void connectionIsClosedIfTheDestinationIsDown() throws IOException {
        listener.close();
        try (Socket socket = connectGateway()) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    private Socket connectGateway() throws IOException {
        Socket socket =
                new Socket(link.getAddress().getAddress(), link.getAddress().getPort());
        socket.setSoTimeout(READ_TIMEOUT_MS);
        return socket;
    }

    private static void assertReceives(Socket socket, byte[] expected) throws IOException {
        socket.setSoTimeout(READ_TIMEOUT_MS);
        assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(100);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
    }
}
