package com.rakestone.ouchvenue;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.nassau.soupbintcp.SoupBinTCP;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClient;
import com.paritytrading.nassau.soupbintcp.SoupBinTCPClientStatusListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;

/** Nassau's SoupBinTCP client on a blocking socket, and what it has received. */
final class NassauClient implements SoupBinTCPClientStatusListener, AutoCloseable {
    final List<String> events = new ArrayList<>();
    final SoupBinTCPClient session;

    NassauClient(InetSocketAddress address, String password, long sequence) throws IOException {
        session = new SoupBinTCPClient(
                SocketChannel.open(address), message -> events.add(new Report(message.slice()).toString()), this);
        SoupBinTCP.LoginRequest login = new SoupBinTCP.LoginRequest();
        login.setUsername("U1");
        login.setPassword(password);
        login.setRequestedSession("");
        login.setRequestedSequenceNumber(sequence);
        session.login(login);
    }

    void sendMessages(byte[]... messages) throws IOException {
        for (byte[] message : messages) {
            session.send(ByteBuffer.wrap(message));
        }
    }

    /** Asserts the next events. The end of the stream is the event "closed". */
    void assertEvents(String... expectedEvents) throws IOException {
        while (events.size() < expectedEvents.length) {
            if (session.receive() < 0) {
                events.add("closed");
            }
        }
        List<String> next = events.subList(0, expectedEvents.length);
        assertThat(next).containsExactly(expectedEvents);
        next.clear();
    }

    @Override
    public void loginAccepted(SoupBinTCPClient client, SoupBinTCP.LoginAccepted payload) {
        events.add("accepted " + payload.getSession().strip() + " " + payload.getSequenceNumber());
    }

    @Override
    public void loginRejected(SoupBinTCPClient client, SoupBinTCP.LoginRejected payload) {
        events.add("rejected " + (char) payload.getRejectReasonCode());
    }

    @Override
    public void endOfSession(SoupBinTCPClient client) {
        events.add("end of session");
    }

    @Override
    public void heartbeatTimeout(SoupBinTCPClient client) {
        events.add("heartbeat timeout");
    }

    @Override
    public void close() throws IOException {
        session.close();
    }
}
