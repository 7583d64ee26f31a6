package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.FixField;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.transport.tls.TlsClient;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The profiles, names and literal messages of the codec's tests. A vertical bar stands for the field separator. */
public final class CodecFixture {
    static final int TRADING_DAY = 2027_01_11;
    static final int STRATEGY_ID = 7;
    static final long WALL_CLOCK_NS = TimeUnit.MILLISECONDS.toNanos(
            Instant.parse("2027-01-11T14:30:00.250Z").toEpochMilli());
    static final ReferenceSnapshot REFERENCE_DATA = new ReferenceSnapshot(
            TRADING_DAY,
            createNames("ACCOUNT1"),
            createNames("SYM1", "SYM2"),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    static final List<FixField> CREDENTIALS = List.of(FixField.parse("554=secret"));

    private static final Pattern ID_PLACEHOLDER = Pattern.compile("#(\\d+)");

    private CodecFixture() {}

    static SessionProfile createProfile(String... assignments) {
        return createProfile(CREDENTIALS, null, List.of(assignments));
    }

    static SessionProfile createProfile(
            List<FixField> credentials, @Nullable Path signingKeyFile, List<String> assignments) {
        FixVenueSettings venue = FixVenueSettings.create("VENUE").withOverrides(assignments);
        return new SessionProfile(
                venue,
                "FIRM",
                credentials,
                signingKeyFile == null ? null : new LogonSigner(venue, "FIRM", credentials, signingKeyFile),
                TlsClient.PLAINTEXT,
                Set.of("ADDED"),
                Optional.empty());
    }

    /** Replaces each {@code #N} by the ClOrdID of client order ID N. */
    static String expandIds(String fields) {
        return ID_PLACEHOLDER
                .matcher(fields)
                .replaceAll(match -> FixOrderId.format(TRADING_DAY, STRATEGY_ID, Long.parseLong(match.group(1))));
    }

    /** Adds the envelope, independently of the codec. */
    public static String frameBody(String beginString, String body) {
        String text =
                ("8=" + beginString + "|9=" + expandIds(body).length() + "|" + expandIds(body)).replace('|', '\1');
        return text.replace('\1', '|') + "10=%03d|".formatted(text.chars().sum() % 256);
    }

    /** Returns a message of the venue with MsgSeqNum 5. */
    static String createInbound(String messageType, String fields) {
        return frameBody("FIX.4.4", "35=" + messageType + "|34=5|49=VENUE|52=20270111-14:30:00|56=FIRM|" + fields);
    }

    public static ByteBuffer toBuffer(String message) {
        return ByteBuffer.wrap(message.replace('|', '\1').getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Returns a request of 100 at 99.5 for the first account. A cancel or a replace follows client order ID 1. */
    static OutboundMessage createRequest(
            OutboundMessage.Type type, long clientOrderId, long attributes, boolean isResent) {
        OutboundMessage message = new OutboundMessage();
        message.reset(type, 9, 1, WALL_CLOCK_NS - TimeUnit.SECONDS.toNanos(1), isResent);
        RequestRecord.putHeader(message.getWords(), 0, 3, RequestRecord.NEW, STRATEGY_ID, 0);
        RequestRecord.putIds(message.getWords(), 0, 1, clientOrderId, 0, TRADING_DAY);
        RequestRecord.putTerms(message.getWords(), 0, 100, 995_000, attributes);
        return message;
    }

    static void putInstructions(OutboundMessage request, byte[] instructions) {
        long[] words = request.getWords();
        ByteBuffer.wrap(instructions)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words, RequestRecord.getInstructionsOffset(words, 0), OrderInstructions.WORD_COUNT);
    }

    private static NameTable createNames(String... names) {
        NameTable table = new NameTable();
        Stream.of(names).forEach(table::intern);
        return table;
    }
}
