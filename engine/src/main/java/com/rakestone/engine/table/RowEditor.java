package com.rakestone.engine.table;

/**
 * Writes the columns of the row that {@link RowTable#editRow} has selected, and keeps the table's digest current. A
 * table has one editor, so use it only in a chain of calls with no other write to that table in between.
 *
 * <p>The digest is the sum of all values, each multiplied by an odd factor of its row and one of its column's name.
 * It is a function of the content, whichever writes led to it and however a build lays out its columns. Any change of
 * one value changes it, and a column of zeros does not.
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
        long bits = words[rowOffset + column.word()];
        digest += ((value & column.mask()) - column.extractValue(bits)) * column.digestFactor() * rowFactor;
        words[rowOffset + column.word()] = column.insertValue(bits, value);
        return this;
    }

    public RowEditor setFlag(Column column, boolean value) {
        return set(column, value ? 1 : 0);
    }

    void setElement(BytesColumn column, int wordIndex, long value) {
        int index = rowOffset + column.firstWord() + wordIndex;
        digest += (value - words[index]) * Column.computeDigestFactor(column.nameHash(), wordIndex) * rowFactor;
        words[index] = value;
    }

    /** {@code rowDigest} is the row's part of the digest. */
    void clearWords(int wordCount, long rowDigest) {
        for (int word = 0; word < wordCount; word++) {
            words[rowOffset + word] = 0;
        }
        digest -= rowDigest;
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
}
