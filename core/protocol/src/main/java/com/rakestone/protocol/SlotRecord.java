package com.rakestone.protocol;

/**
 * The first transmission of a request whose {@link OutboundMessage} has only numbers: no instructions, extra fields or
 * venue's OrderID. It is a {@link RequestRecord} with four more words, so a run of them is copied in bulk.
 */
public final class SlotRecord {
    public static final int WORD_COUNT = RequestRecord.WORD_COUNT + 4;

    private static final int SLOT = RequestRecord.WORD_COUNT;
    private static final int ARGUMENT = SLOT + 1;
    private static final int SENDING_TIME_NS = SLOT + 2;
    private static final int RESET_COUNT = SLOT + 3;

    private SlotRecord() {}

    /** Completes the {@link RequestRecord} at {@code offset}. The values are those of {@link OutboundMessage}. */
    public static void putSlot(
            long[] words, int offset, long slot, long argument, long sendingTimeNs, long resetCount) {
        words[offset + SLOT] = slot;
        words[offset + ARGUMENT] = argument;
        words[offset + SENDING_TIME_NS] = sendingTimeNs;
        words[offset + RESET_COUNT] = resetCount;
    }

    public static void clearRecord(long[] words, int offset) {
        words[offset + SLOT] = 0;
    }

    public static boolean hasRecord(long[] words, int offset) {
        return words[offset + SLOT] != 0;
    }

    public static void decodeMessage(long[] words, int offset, OutboundMessage target) {
        target.reset(
                OutboundMessage.Type.ofRequestKind(RequestRecord.getKind(words, offset)),
                words[offset + SLOT],
                words[offset + ARGUMENT],
                words[offset + SENDING_TIME_NS],
                false);
        target.setResetCount(words[offset + RESET_COUNT]);
        System.arraycopy(words, offset, target.getWords(), target.getOffset(), RequestRecord.WORD_COUNT);
    }
}
