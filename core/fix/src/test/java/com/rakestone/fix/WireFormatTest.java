package com.rakestone.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.rakestone.protocol.AsciiWords;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.TextView;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

/** The word-at-a-time conversions, against the JDK's and against loops over bytes. */
class WireFormatTest {
    @Example
    void eachHalfOfAWordOfDigitsIsFormattedAndParsed() {
        for (int half = 0; half < 10_000; half++) {
            int value = half * 10_000 + (9999 - half);
            long word = AsciiWords.packText("%08d".formatted(value), 0);

            assertThat(AsciiWords.formatDigits(value)).isEqualTo(word);
            assertThat(AsciiWords.parseDigits(word, Long.BYTES)).isEqualTo(value);
        }
    }

    @Example
    void eachByteIsClassifiedAtEachIndexOfAnId() {
        for (int index = 1; index < FixOrderId.LENGTH; index++) {
            for (char character = 0; character <= 0xFF; character++) {
                StringBuilder id = new StringBuilder("0".repeat(FixOrderId.LENGTH));
                id.setCharAt(index, character);
                // A higher first digit of the client order ID exceeds 64 bits.
                boolean isValid = String.valueOf(character).matches(index == 6 ? "[0-3]" : "[0-9A-Z]");

                assertThat(new FixOrderId().tryParse(TextView.copyOf(id.toString())))
                        .isEqualTo(isValid);
            }
        }
    }

    @Property(seed = "1")
    void clientOrderIdHasThirteenDigitsInBase36(@ForAll long id) {
        String digits = "0".repeat(13) + Long.toUnsignedString(id, 36).toUpperCase(Locale.ROOT);

        assertThat(FixOrderId.format(2027_01_11, 7, id)).endsWith(digits.substring(digits.length() - 13));
    }

    @Property(seed = "1", tries = 5000)
    void numberIsParsedAsBigDecimalDoes(
            @ForAll @Chars({'0', '1', '2', '3', '4', '5', '6', '7', '8', '9', '.', '-', ':'}) @StringLength(max = 10)
                    String text,
            @ForAll @IntRange(max = 8) int scale) {
        long expected = text.matches("-?(\\d+\\.?\\d*|\\.\\d+)")
                ? new BigDecimal(text)
                        .setScale(scale, RoundingMode.HALF_UP)
                        .unscaledValue()
                        .longValueExact()
                : Decimals.INVALID;

        assertThat(Decimals.parseScaled(TextView.copyOf(text), scale)).isEqualTo(expected);
    }

    @Property(seed = "1")
    void timestampOfAnyPrecisionIsParsed(
            @ForAll @LongRange(min = 0, max = Long.MAX_VALUE / 2) long timeNs,
            @ForAll @IntRange(max = 12) int fractionLength) {
        String text = DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSSSSSSSS'999'")
                .format(Instant.EPOCH.plusNanos(timeNs).atOffset(ZoneOffset.UTC))
                .substring(0, fractionLength == 0 ? 17 : 18 + fractionLength);
        long unitNs = (long) Math.pow(10, Math.max(0, 9 - fractionLength));

        assertThat(new TimestampParser().parseTimeNs(TextView.copyOf(text))).isEqualTo(timeNs - timeNs % unitNs);
    }

    @Property(seed = "1")
    void checksumIsTheSumOfTheBytes(
            @ForAll @Size(min = 8, max = 3000) byte[] bytes,
            @ForAll @IntRange(max = 8) int startOffset,
            @ForAll @IntRange(max = 8) int remainingLength) {
        int endOffset = Math.max(startOffset, bytes.length - remainingLength);

        assertThat(Framing.computeChecksum(bytes, startOffset, endOffset))
                .isEqualTo(IntStream.range(startOffset, endOffset)
                                .map(offset -> bytes[offset])
                                .sum()
                        & 0xFF);
    }

    @Example
    void bodyLengthOfAnyDigitCountFollowsEarlierMessages() {
        MessageWriter writer = new MessageWriter("FIX.4.4");
        ByteBuffer output = ByteBuffer.allocate(32 * 1024);
        StringBuilder expected = new StringBuilder();
        for (int bodyLength : List.of(9, 10, 99, 100, 999, 1000, 9999, 10_000, 9)) {
            String text = "~".repeat(bodyLength - "58=|".length());
            writer.startMessage(output);
            writer.putText(58, text);
            writer.finishMessage(output);
            String prefix = "8=FIX.4.4|9=" + bodyLength + "|58=" + text + "|";
            expected.append(prefix)
                    .append("10=%03d|"
                            .formatted(prefix.replace('|', '\1').chars().sum() % 256));
        }

        assertThat(StandardCharsets.US_ASCII.decode(output.flip()).toString().replace('\1', '|'))
                .isEqualTo(expected.toString());
    }

    @Example
    void tagOutsideTheSetCannotBeMistakenForAnAbsentOne() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ReceivedFields(new TagSet(35)).getText(34))
                .withMessageContaining("tag 34");
    }
}
