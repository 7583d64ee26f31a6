package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.FixClientSettings;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/** A FIX client's socket, without session rules. QuickFIX/J's dictionary validates what it receives. A bar is the separator. */
final class FixPeer {
    static final String HOST = "fix-client";

    private static final Pattern MESSAGE = Pattern.compile("8=FIX.*?\00110=\\d{3}\001");
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Map<String, DataDictionary> DICTIONARIES = Map.of(
            FixClientSettings.FIX_42,
            loadDictionary("FIX42.xml"),
            FixClientSettings.FIX_44,
            loadDictionary("FIX44.xml"));

    final Queue<Map<Integer, String>> messages = new ArrayDeque<>();
    long nextNumber = 1;

    private final SimulatedCluster cluster;
    private final StrategyConfiguration strategy;
    private final FixClientSettings settings;
    private final TransportContext transport;
    private final StringBuilder input = new StringBuilder();
    private final StringBuilder output = new StringBuilder();
    private final ByteBuffer buffer = ByteBuffer.allocate(64 * 1024);
    private @Nullable Socket socket;
    private boolean wasConnected;

    FixPeer(SimulatedCluster cluster, int strategyId) {
        this.cluster = cluster;
        strategy = cluster.getConfiguration().getStrategy(strategyId);
        settings = strategy.fix().orElseThrow();
        transport = cluster.getNetwork().createContext(HOST, cluster.getRandom());
    }

    void connect(int replicaId) {
        close();
        wasConnected = false;
        Address address = cluster.getConfiguration()
                .getGroup(1)
                .getReplica(replicaId)
                .fixAddress()
                .orElseThrow();
        try {
            socket = transport.network().connect(address.toSocketAddress());
            socket.attach(transport.poller());
        } catch (IOException refusal) {
            socket = null;
        }
    }

    void close() {
        if (socket != null) {
            socket.close();
        }
        socket = null;
        input.setLength(0);
        output.setLength(0);
    }

    boolean isOpen() {
        return socket != null;
    }

    /** Returns whether the last attempt established a TCP connection. */
    boolean wasConnected() {
        return wasConnected;
    }

    String getPassword() {
        return cluster.deriveCredential(new Principal(
                        settings.dropCopy() ? Role.OBSERVER : Role.STRATEGY, strategy.id(), strategy.keyGeneration()))
                .format();
    }

    String formatTime(long offsetMs) {
        return TIME_FORMAT.format(
                Instant.EPOCH.plusNanos(cluster.getWallClockTimeNs()).plusMillis(offsetMs));
    }

    String formatBody(String type, long number, String fields) {
        return "35=" + type + "|34=" + number + "|49=" + settings.clientCompId() + "|56=" + settings.gatewayCompId()
                + "|52=" + formatTime(0) + "|" + (fields.isEmpty() ? "" : fields + "|");
    }

    String frameBody(String body) {
        String text = "8=" + settings.beginString() + "|9=" + body.length() + "|" + body;
        return text + "10=%03d|".formatted(text.replace('|', '\1').chars().sum() % 256);
    }

    void send(String type, String fields) {
        send(type, nextNumber++, fields);
    }

    void send(String type, long number, String fields) {
        sendText(frameBody(formatBody(type, number, fields)));
    }

    void sendText(String text) {
        output.append(text.replace('|', '\1'));
    }

    boolean hasUnsentText() {
        return output.length() > 0;
    }

    void poll(boolean isReading) {
        transport.poller().poll();
        try {
            if (socket == null || !socket.finishConnect()) {
                return;
            }
            wasConnected = true;
            if (isReading) {
                readMessages(socket);
            }
            if (hasUnsentText()) {
                String text = output.substring(0, Math.min(output.length(), buffer.capacity()));
                output.delete(0, socket.write(ByteBuffer.wrap(text.getBytes(StandardCharsets.ISO_8859_1))));
            }
        } catch (IOException failure) {
            close();
        }
    }

    /** Runs until the next message, which must have {@code fields}. An empty value stands for an absent tag. */
    Map<Integer, String> expect(String type, String fields) {
        cluster.runUntil(() -> {
            poll(true);
            return !messages.isEmpty() || !isOpen();
        });
        assertThat(messages).as("a message of type %s with %s", type, fields).isNotEmpty();
        Map<Integer, String> message = messages.remove();
        parseFields("35=" + type + "|" + fields)
                .forEach((tag, value) -> assertThat(message.getOrDefault(tag, ""))
                        .as("tag %d of %s", tag, message)
                        .isEqualTo(value));
        return message;
    }

    void expectDisconnect() {
        cluster.runUntil(() -> {
            poll(true);
            return !isOpen();
        });
        assertThat(messages).isEmpty();
    }

    private void readMessages(Socket open) throws IOException {
        int byteCount = open.read(buffer.clear());
        if (byteCount < 0) {
            throw new IOException("end of stream");
        }
        input.append(StandardCharsets.ISO_8859_1.decode(buffer.flip()));
        Matcher matcher = MESSAGE.matcher(input);
        int endIndex = 0;
        while (matcher.region(endIndex, input.length()).lookingAt()) {
            validateMessage(matcher.group());
            messages.add(parseFields(matcher.group().replace('\1', '|')));
            endIndex = matcher.end();
        }
        input.delete(0, endIndex);
    }

    private void validateMessage(String text) {
        DataDictionary dictionary = DICTIONARIES.get(settings.beginString());
        try {
            dictionary.validate(new Message(text, dictionary, true));
        } catch (Exception invalid) {
            throw new AssertionError(text.replace('\1', '|'), invalid);
        }
    }

    private static Map<Integer, String> parseFields(String text) {
        Map<Integer, String> fields = new LinkedHashMap<>();
        Pattern.compile("(\\d+)=([^|]*)")
                .matcher(text)
                .results()
                .forEach(field -> fields.put(Integer.valueOf(field.group(1)), field.group(2)));
        return fields;
    }

    private static DataDictionary loadDictionary(String name) {
        try {
            return new DataDictionary(name);
        } catch (ConfigError cause) {
            throw new IllegalStateException(cause);
        }
    }
}
