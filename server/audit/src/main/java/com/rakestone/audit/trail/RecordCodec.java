package com.rakestone.audit.trail;

import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VarintReader;
import com.rakestone.protocol.Varints;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Encodes a block of records, each as its difference from the previous one. A record is a varint with a bit for each
 * changed field, the changed numbers as deltas, the changed texts, and the deltas of its usages. One instance serves one block.
 */
final class RecordCodec {
    private static final int NUMBER_COUNT = 21;
    private static final int TEXT_COUNT = 16;
    private static final List<TrailRecord.Category> CATEGORIES = List.of(TrailRecord.Category.values());

    private long[] numbers = new long[NUMBER_COUNT];
    private String[] texts = new String[TEXT_COUNT];
    private long[] usageWords = new long[0];
    private byte[] bytes;
    private int length;

    private RecordCodec(byte[] bytes) {
        this.bytes = bytes;
        Arrays.fill(texts, "");
    }

    static byte[] encodeRecords(List<TrailRecord> records) {
        RecordCodec codec = new RecordCodec(new byte[records.size() * Long.SIZE]);
        records.forEach(codec::encodeRecord);
        return Arrays.copyOf(codec.bytes, codec.length);
    }

    static void decodeRecords(byte[] bytes, int groupId, Consumer<TrailRecord> consumer) {
        RecordCodec codec = new RecordCodec(bytes);
        VarintReader reader = new VarintReader(bytes);
        while (reader.getOffset() < bytes.length) {
            consumer.accept(codec.decodeRecord(reader, groupId));
        }
    }

    private static long[] listNumbers(TrailRecord record) {
        return new long[] {
            record.ordinal,
            record.journalIndex,
            record.wallClockNs,
            CATEGORIES.indexOf(record.category),
            record.journalGeneration,
            record.tradingDay,
            record.orderDay,
            record.strategyId,
            record.clientOrderId,
            record.origClientOrderId,
            record.quantity,
            record.price,
            record.scale.getCode(),
            record.sequence,
            record.executionId,
            record.limitAmount,
            record.usedAmount,
            record.requestedAmount,
            record.amountDecimals,
            record.venueTimeNs,
            record.halts == null ? 0 : 1
        };
    }

    private static String[] listTexts(TrailRecord record) {
        return new String[] {
            record.type,
            record.venue,
            record.account,
            record.symbol,
            record.side,
            record.timeInForce,
            record.reason,
            record.author,
            record.key,
            record.detail,
            record.venueOrderId,
            record.venueExecutionId,
            record.venueText,
            record.instructions.isEmpty() ? "" : record.instructions.formatHex(),
            record.fillAttributes.equals(FillAttributes.NONE)
                    ? ""
                    : String.join("|", record.fillAttributes.listValues()),
            Objects.requireNonNullElse(record.halts, "")
        };
    }

    /** Reverses {@link #listNumbers} and {@link #listTexts}. */
    private TrailRecord createRecord(int groupId) {
        TrailRecord record = new TrailRecord(
                groupId,
                numbers[4],
                numbers[1],
                numbers[2],
                (int) numbers[5],
                CATEGORIES.get((int) numbers[3]),
                texts[0]);
        record.ordinal = (int) numbers[0];
        record.orderDay = (int) numbers[6];
        record.strategyId = (int) numbers[7];
        record.clientOrderId = numbers[8];
        record.origClientOrderId = numbers[9];
        record.quantity = numbers[10];
        record.price = numbers[11];
        record.scale = Scale.ofCode((int) numbers[12]);
        record.sequence = numbers[13];
        record.executionId = numbers[14];
        record.limitAmount = numbers[15];
        record.usedAmount = numbers[16];
        record.requestedAmount = numbers[17];
        record.amountDecimals = (int) numbers[18];
        record.venueTimeNs = numbers[19];
        record.venue = texts[1];
        record.account = texts[2];
        record.symbol = texts[3];
        record.side = texts[4];
        record.timeInForce = texts[5];
        record.reason = texts[6];
        record.author = texts[7];
        record.key = texts[8];
        record.detail = texts[9];
        record.venueOrderId = texts[10];
        record.venueExecutionId = texts[11];
        record.venueText = texts[12];
        record.instructions = texts[13].isEmpty() ? OrderInstructions.NONE : OrderInstructions.parseHex(texts[13]);
        record.fillAttributes = texts[14].isEmpty() ? FillAttributes.NONE : FillAttributes.parse(texts[14]);
        record.halts = numbers[20] == 0 ? null : texts[15];
        return record;
    }

    private void encodeRecord(TrailRecord record) {
        long[] newNumbers = listNumbers(record);
        String[] newTexts = listTexts(record);
        long changeMask = 0;
        for (int index = 0; index < NUMBER_COUNT; index++) {
            changeMask |= newNumbers[index] == numbers[index] ? 0 : 1L << index;
        }
        for (int index = 0; index < TEXT_COUNT; index++) {
            changeMask |= newTexts[index].equals(texts[index]) ? 0 : 1L << (NUMBER_COUNT + index);
        }
        putNumber(changeMask);
        for (; changeMask != 0; changeMask &= changeMask - 1) {
            int index = Long.numberOfTrailingZeros(changeMask);
            if (index < NUMBER_COUNT) {
                putNumber(newNumbers[index] - numbers[index]);
            } else {
                putText(newTexts[index - NUMBER_COUNT]);
            }
        }
        numbers = newNumbers;
        texts = newTexts;
        putNumber(record.usages == null ? 0 : record.usages.words.length);
        if (record.usages != null) {
            long[] words = record.usages.words;
            for (int index = 0; index < words.length; index++) {
                putNumber(words[index] - getPreviousUsageWord(index));
            }
            usageWords = words;
        }
    }

    private TrailRecord decodeRecord(VarintReader reader, int groupId) {
        for (long changeMask = reader.readSigned(); changeMask != 0; changeMask &= changeMask - 1) {
            int index = Long.numberOfTrailingZeros(changeMask);
            long value = reader.readSigned();
            if (index < NUMBER_COUNT) {
                numbers[index] += value;
            } else {
                texts[index - NUMBER_COUNT] =
                        new String(bytes, reader.getOffset(), (int) value, StandardCharsets.UTF_8);
                reader.setOffset(reader.getOffset() + (int) value);
            }
        }
        TrailRecord record = createRecord(groupId);
        int wordCount = (int) reader.readSigned();
        if (wordCount > 0) {
            long[] words = new long[wordCount];
            for (int index = 0; index < wordCount; index++) {
                words[index] = getPreviousUsageWord(index) + reader.readSigned();
            }
            usageWords = words;
            record.usages = new UsageSample(words);
        }
        return record;
    }

    private long getPreviousUsageWord(int index) {
        return index < usageWords.length ? usageWords[index] : 0;
    }

    private void putNumber(long value) {
        reserveBytes(Varints.MAX_LENGTH);
        length = Varints.putSigned(bytes, length, value);
    }

    private void putText(String text) {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        putNumber(encoded.length);
        reserveBytes(encoded.length);
        System.arraycopy(encoded, 0, bytes, length, encoded.length);
        length += encoded.length;
    }

    private void reserveBytes(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + count));
        }
    }
}
