package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodePacket;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A SoupBinTCP client on the simulated network. Each send runs the venue until it is idle. */
final class MemoryClient {
    /** The type and payload of each packet other than sequenced data. */
    final List<String> controlPackets = new ArrayList<>();

    final List<Report> reports = new ArrayList<>();
    boolean isClosed;
    boolean isReading = true;

    private final ByteBuffer input = ByteBuffer.allocate(8192);
    private final VenueFixture venue;
    private final Socket socket;
    private int takenCount;

    MemoryClient(VenueFixture venue, Socket socket) {
        this.venue = venue;
        this.socket = socket;
    }

    /** Sends the messages, and returns the summaries of the reports that no earlier call has returned. */
    List<String> exchangeMessages(byte[]... messages) {
        for (byte[] message : messages) {
            sendBytes(encodePacket('U', message));
        }
        List<String> summaries = reports.subList(takenCount, reports.size()).stream()
                .map(Report::toString)
                .toList();
        takenCount = reports.size();
        return summaries;
    }

    MemoryClient sendBytes(byte... bytes) {
        ByteBuffer output = ByteBuffer.wrap(bytes);
        try {
            while (output.hasRemaining() && !isClosed) {
                socket.write(output);
                venue.runUntilIdle();
            }
        } catch (IOException reset) {
            isClosed = true;
        }
        return this;
    }

    Report getLastReport() {
        return reports.get(reports.size() - 1);
    }

    void close() {
        socket.close();
        isClosed = true;
        venue.runUntilIdle();
    }

    int receivePackets() {
        int byteCount;
        try {
            byteCount = isReading && !isClosed ? socket.read(input) : 0;
        } catch (IOException reset) {
            byteCount = -1;
        }
        isClosed |= byteCount < 0;
        input.flip();
        while (input.remaining() >= 2 && input.remaining() >= 2 + input.getChar(input.position())) {
            byte[] payload = new byte[input.getChar() - 1];
            char type = (char) input.get();
            input.get(payload);
            if (type == 'S') {
                reports.add(new Report(ByteBuffer.wrap(payload)));
            } else {
                controlPackets.add(type + new String(payload, ISO_8859_1));
            }
        }
        input.compact();
        return Math.max(0, byteCount);
    }
}
