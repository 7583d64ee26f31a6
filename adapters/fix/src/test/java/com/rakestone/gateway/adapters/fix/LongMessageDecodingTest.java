package com.rakestone.gateway.adapters.fix;

import static com.rakestone.gateway.adapters.fix.CodecFixture.REFERENCE_DATA;
import static com.rakestone.gateway.adapters.fix.CodecFixture.createInbound;
import static com.rakestone.gateway.adapters.fix.CodecFixture.toBuffer;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.fix.Framing;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages above the decoder's bounds, and what a garbled one tells the state machine. */
class LongMessageDecodingTest {
    private static final String FILL = "150=F|11=#1|37=V9|17=E42|55=SYM1|54=1|32=30|31=99.25|";
    private static final String LONG_GROUP = "55=SYMBOL|".repeat(40_000);

    private final MessageDecoder decoder = new MessageDecoder(CodecFixture.createProfile(), new AnswerTexts());

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 4099, 65_536})
    void oversizedMessageConsumesItsNumber(int readLength) {
        String stream = createInbound("y", LONG_GROUP) + createInbound("8", LONG_GROUP) + createInbound("8", FILL);

        assertThat(decodeStream(stream, readLength))
                .containsExactly("IGNORED 5 0 0", "UNEXPECTED 5 1 0", "FILLED 5 0 30");
    }

    @Test
    void oversizedMessageWithAnotherChecksumIsGarbled() {
        assertThat(decodeStream(createInbound("y", LONG_GROUP).replace("35=y", "35=B"), 4099))
                .containsExactly("GARBLED 5 1 0");
    }

    @Test
    void garbledMessageShowsItsNumberAndWhetherItMayAffectAnOrder() {
        assertThat(decodeStream(createInbound("B", "58=A|").replace("58=A", "58=AB"), 99))
                .containsExactly("GARBLED 5 1 0");
        assertThat(decodeStream(createInbound("8", FILL).replace("V9", "V8"), 999))
                .containsExactly("GARBLED 5 0 0");
        assertThat(decodeStream("HTTP/1.1 400|34=5|35=B|", 99)).containsExactly("GARBLED 0 0 0");
    }

    @Test
    void unreadableTradeCaptureReportIsIgnoredOnlyIfItShowsANewTrade() {
        String stream = createInbound("AE", "150=H|" + LONG_GROUP)
                + createInbound("AE", LONG_GROUP + "x|")
                + createInbound("AE", "150=F|" + LONG_GROUP)
                + createInbound("AE", "150=H|58=A|").replace("58=A", "58=B");

        assertThat(decodeStream(stream, 4099))
                .containsExactly("UNEXPECTED 5 1 0", "UNEXPECTED 5 1 0", "IGNORED 5 0 0", "GARBLED 5 0 0");
    }

    @Test
    void fillWithALongGroupOrRawDataIsDecoded() {
        String stream = createInbound("8", "448=PARTY|447=D|452=1|".repeat(200) + FILL)
                + createInbound("8", "354=8|355=a|32=7|b|" + FILL);

        assertThat(decodeStream(stream, 99)).containsExactly("FILLED 5 0 30", "FILLED 5 0 30");
    }

    @Test
    void oversizedBustIsDecoded() {
        String stream = createInbound("AE", "571=R1|150=H|17=42|32=1|31=1|11=#1|" + LONG_GROUP);

        assertThat(decodeStream(stream, 4099)).singleElement().asString().startsWith("BUSTED");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 4099, 65_536})
    void fieldsAfterALongGroupRawDataOrManyTagsAreDecoded(int readLength) {
        String rawData = "a|32=7|10=000|".repeat(20_000);
        String distinctTags =
                IntStream.range(5000, 5300).mapToObj(tag -> tag + "=1|").collect(Collectors.joining());
        String stream = createInbound("8", "448=PARTY|447=D|".repeat(20_000) + FILL + "32=9|")
                + createInbound("8", "354=" + rawData.length() + "|355=" + rawData + "|" + FILL)
                + createInbound("8", "58=" + "x".repeat(200_000) + "|" + FILL)
                + createInbound("8", distinctTags + FILL);

        assertThat(decodeStream(stream, readLength)).hasSize(4).containsOnly("FILLED 5 0 30");
    }

    @Test
    void truncatedMessageIsNotGarbled() {
        String stream = createInbound("8", FILL);
        for (int length = 0; length <= stream.length(); length++) {
            assertThat(decoder.decodeIncompleteMessage(toBuffer(stream.substring(0, length))))
                    .isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50_000, 2_000_000_000})
    void bodyLengthBeyondTheChecksumIsGarbledAtTheEndOfTheInput(int bodyLength) {
        String fill = createInbound("8", FILL);
        ByteBuffer input = toBuffer(
                fill.replaceFirst("\\|9=\\d+", "|9=" + bodyLength) + fill.repeat(Math.min(3000, bodyLength / 1000)));
        assertThat(decoder.decodeMessage(input, REFERENCE_DATA)).isNull();
        assertThat(decoder.pollSkipProgress()).isFalse();

        assertThat(decoder.decodeIncompleteMessage(input))
                .extracting("type", "sequenceNumber")
                .containsExactly(InboundType.GARBLED, 5L);
    }

    /** Returns the type, number, argument and quantity of each message up to a garbled one. */
    private List<String> decodeStream(String stream, int readLength) {
        ByteBuffer source = toBuffer(stream);
        ByteBuffer input = ByteBuffer.allocate(Framing.MAX_BODY_LENGTH + Framing.MAX_ENVELOPE_LENGTH)
                .limit(0);
        List<String> messages = new ArrayList<>();
        while (messages.stream().noneMatch(text -> text.startsWith("GARBLED"))) {
            InboundMessage message = decoder.decodeMessage(input, REFERENCE_DATA);
            if (message != null) {
                messages.add(
                        message.type + " " + message.sequenceNumber + " " + message.argument + " " + message.quantity);
            } else if (source.hasRemaining()) {
                if (input.position() > 0) {
                    input.compact().flip();
                }
                int length = Math.min(Math.min(readLength, source.remaining()), input.capacity() - input.limit());
                assertThat(length).isPositive();
                input.limit(input.limit() + length).put(input.limit() - length, source, source.position(), length);
                source.position(source.position() + length);
            } else {
                break;
            }
        }
        return messages;
    }
}
