package com.rakestone.engine.table;

import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;

/** Packs columns into 64-bit words, first fit. Any change to a layout needs a new {@link SnapshotFormat#VERSION}. */
public final class RowLayout {
    /** The width of a column that refers to a row of a {@link SlotTable}. */
    static final int ROW_NUMBER_BITS = 26;

    private final IntArrayList usedBitsByWord = new IntArrayList();
    private final Map<String, Column> columnsByName = new LinkedHashMap<>();

    public Column addLong(String name) {
        return addBits(name, Long.SIZE);
    }

    public Column addFlag(String name) {
        return addBits(name, 1);
    }

    public Column addRowNumber(String name) {
        return addBits(name, ROW_NUMBER_BITS);
    }

    public Column addBits(String name, int width) {
        int word = 0;
        while (word < usedBitsByWord.size() && usedBitsByWord.getInt(word) + width > Long.SIZE) {
            word++;
        }
        if (word == usedBitsByWord.size()) {
            usedBitsByWord.addInt(0);
        }
        int shift = usedBitsByWord.getInt(word);
        usedBitsByWord.setInt(word, shift + width);
        Column column = new Column(word, shift, -1L >>> (Long.SIZE - width));
        registerColumn(name, column);
        return column;
    }

    public BytesColumn addBytes(String name, int length) {
        BytesColumn column = new BytesColumn(usedBitsByWord.size(), BitUtil.align(length, Long.BYTES) / Long.BYTES);
        for (int word = 0; word < column.wordCount(); word++) {
            registerColumn(name + "." + word, new Column(usedBitsByWord.size(), 0, -1L));
            usedBitsByWord.addInt(Long.SIZE);
        }
        return column;
    }

    RowLayout copy() {
        RowLayout copy = new RowLayout();
        copy.usedBitsByWord.addAll(usedBitsByWord);
        copy.columnsByName.putAll(columnsByName);
        return copy;
    }

    int getWordCount() {
        return usedBitsByWord.size();
    }

    private void registerColumn(String name, Column column) {
        if (columnsByName.put(name, column) != null) {
            throw new IllegalArgumentException("duplicate column name " + name);
        }
    }
}
