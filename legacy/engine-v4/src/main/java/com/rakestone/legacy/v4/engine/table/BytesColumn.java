package com.rakestone.legacy.v4.engine.table;

/** Consecutive words of a row that hold bytes, padded with zeros. */
public record BytesColumn(int firstWord, int wordCount, int nameHash) {
    /** Returns one of the words as a column. */
    public Column getWordColumn(int wordIndex) {
        return new Column(firstWord + wordIndex, 0, -1L, Column.computeDigestFactor(nameHash, wordIndex));
    }

    public int getLength() {
        return wordCount * Long.BYTES;
    }
}
