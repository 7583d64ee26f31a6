package com.rakestone.engine.table;

/**
 * Writes the columns of the row that {@link RowTable#editRow} has selected, and keeps the table's digest current. A
 * table has one editor, so use it only in a chain of calls with no other write to that table in between.
 *
 * <p>The digest is the sum of all words, each multiplied by an odd factor of its row and one of its index in the row.
 * It is a function of the content, whichever writes led to it, and any change of one word changes it.
 */
public final class RowEditor {
    private long[] words;
    private int rowOffset;
    private long rowFactor;
    private long digest;

    RowEditor(long[] words) {
        this.words = words;
    }

    public RowEditor set(Column column, long value) {
        return setWord(column.word(), column.insertValue(words[rowOffset + column.word()], value));
    }

    public RowEditor setFlag(Column column, boolean value) {
        return set(column, value ? 1 : 0);
    }

    RowEditor setWord(int word, long value) {
        digest += (value - words[rowOffset + word]) * getWordFactor(word) * rowFactor;
        words[rowOffset + word] = value;
        return this;
    }

    void clearWords(int wordCount) {
        long sum = 0;
        for (int word = 0; word < wordCount; word++) {
            sum += words[rowOffset + word] * getWordFactor(word);
            words[rowOffset + word] = 0;
        }
        digest -= sum * rowFactor;
    }

    RowEditor selectRow(int row, int offset) {
        rowOffset = offset;
        rowFactor = getRowFactor(row);
        return this;
    }

    /** Follows the table to a new array, or to one that was cleared. */
    void wrapWords(long[] newWords, long newDigest) {
        words = newWords;
        digest = newDigest;
    }

    long getDigest() {
        return digest;
    }

    static long getRowFactor(int row) {
        return Hashes.foldBits(~row * Hashes.MULTIPLIER) | 1;
    }

    static long getWordFactor(int word) {
        return Integer.reverseBytes((word + 1) * (int) Hashes.MULTIPLIER) | 1;
    }
}
