package com.rakestone.gateway.adapters.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.sbe.InboundType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.provider.MethodSource;

/** A venue's bytes always become valid journal entries, which depend neither on the parser nor on the reads. */
class FixDecoderFuzzTest {
    private static final String HEADER = "34=5|49=VENUE|56=FIRM|";
    private static final SessionProfile PROFILE = CodecFixture.createProfile("symbols=['SYM2=ABC']", "trader_tag=50");
    private static final List<String> BODIES = List.of(
            "35=8|" + HEADER + "150=F|11=#1|37=ORDER-0001|17=42|1=ACCOUNT1|55=ABC|54=5|32=30.0|31=-99.25005|39=1|",
            "35=8|" + HEADER + "43=Y|57=ANA|150=0|11=#1|38=100|44=9.5|14=0|151=100|60=20270111-14:30:00.250001|",
            "35=8|" + HEADER + "150=H|11=#2|41=#1|17=B|19=A|354=3|355=a|b|58=A longer text|",
            "35=9|" + HEADER + "11=#2|41=#1|434=1|102=1|",
            "35=AE|" + HEADER + "150=H|17=42|32=1|31=1|11=#1|",
            "35=j|" + HEADER + "372=D|379=#1|",
            "35=5|" + HEADER + "58=MsgSeqNum too low, expecting 31|",
            "35=4|" + HEADER + "123=Y|36=9|");

    static Stream<byte[]> createBodies() {
        return BODIES.stream().map(CodecFixture::expandIds).map(FixDecoderFuzzTest::toBytes);
    }

    static Stream<byte[]> createStreams() {
        return BODIES.stream().map(body -> toBytes(frameBody(body) + frameBody("35=0|" + HEADER)));
    }

    /** A field of raw data leaves the body to the parser that reads a byte at a time. */
    @MethodSource("createBodies")
    @FuzzTest
    void bothParsersYieldTheSameEntry(byte[] data) {
        String body = new String(data, ISO_8859_1).replace('#', '$') + "|";

        assertThat(decodeStream(toBytes(frameBody(body)), Integer.MAX_VALUE))
                .hasSize(1)
                .isEqualTo(decodeStream(toBytes(frameBody("95=1|96=X|" + body)), Integer.MAX_VALUE));
    }

    /** A garbled message's entry has as much of its header as has arrived, so only its type is compared. */
    @MethodSource("createStreams")
    @FuzzTest
    void readLengthChangesNoEntry(byte[] data) {
        assertThat(decodeStream(data, 1))
                .usingElementComparator(Comparator.comparing(entry -> entry.replaceAll("GARBLED.*", "GARBLED")))
                .isEqualTo(decodeStream(data, Integer.MAX_VALUE));
    }

    private static List<String> decodeStream(byte[] data, int readLength) {
        MessageDecoder decoder = new MessageDecoder(PROFILE, new AnswerTexts());
        ByteBuffer input = ByteBuffer.wrap(data).limit(0);
        List<String> entries = new ArrayList<>();
        while (true) {
            InboundMessage message = decoder.decodeMessage(input, CodecFixture.REFERENCE_DATA);
            if (message == null && input.limit() < data.length) {
                input.limit(input.limit() + Math.min(readLength, data.length - input.limit()));
                continue;
            }
            message = message == null ? decoder.decodeIncompleteMessage(input) : message;
            if (message == null) {
                return entries;
            }
            entries.add(message.type + " " + encodeEntry(message));
            if (message.type == InboundType.GARBLED) {
                return entries;
            }
        }
    }

    private static String encodeEntry(InboundMessage message) {
        byte[] body = new byte[InboundMessageCodec.computeBodyLength(message)];
        new InboundMessageCodec().encodeBody(1, message, new UnsafeBuffer(body), 0);
        assertThat(InboundMessageCodec.isValidBody(
                        InboundMessageCodec.getEntryType(message), new UnsafeBuffer(body), 0, body.length))
                .isTrue();
        return HexFormat.of().formatHex(body);
    }

    private static String frameBody(String body) {
        return CodecFixture.frameBody("FIX.4.4", body);
    }

    private static byte[] toBytes(String text) {
        return text.replace('|', '\1').getBytes(ISO_8859_1);
    }
}
