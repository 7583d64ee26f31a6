package com.rakestone.engine.table;

import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;

/** Packs columns into 64-bit words, first fit. Any change to a layout needs a new {@link SnapshotFormat#VERSION}. */
public final class RowLayout {
    /** The width of a column that refers to a row of a {@link SlotTable}. */
    static final int ROW_NUMBER_BITS = 26;

    private final IntArrayList usedBitsByWord = new IntArrayList();

    public Column addLong() {
        return addBits(Long.SIZE);
    }

    public Column addFlag() {
        return addBits(1);
    }

    public Column addRowNumber() {
        return addBits(ROW_NUMBER_BITS);
    }

    public Column addBits(int width) {
        int word = 0;
        while (word < usedBitsByWord.size() && usedBitsByWord.getInt(word) + width > Long.SIZE) {
            word++;
        }
        if (word == usedBitsByWord.size()) {
            usedBitsByWord.addInt(0);
        }
        int shift = usedBitsByWord.getInt(word);
        usedBitsByWord.setInt(word, shift + width);
        return new Column(word, shift, -1L >>> (Long.SIZE - width));
    }

    public BytesColumn addBytes(int length) {
        BytesColumn column = new BytesColumn(usedBitsByWord.size(), BitUtil.align(length, Long.BYTES) / Long.BYTES);
        for (int word = 0; word < column.wordCount(); word++) {
            usedBitsByWord.addInt(Long.SIZE);
        }
        return column;
    }

    RowLayout copy() {
        RowLayout copy = new RowLayout();
        copy.usedBitsByWord.addAll(usedBitsByWord);
        return copy;
    }

    int getWordCount() {
        return usedBitsByWord.size();
    }
}
