package com.rakestone.legacy.v4.engine.table;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;

/**
 * Packs columns into 64-bit words, first fit. Snapshots and digests identify a column by its name, so columns may be
 * added, reordered and widened. A name that a release has stored must keep its meaning.
 */
public final class RowLayout {
    /** The width of a column that refers to a row of a {@link SlotTable}. */
    static final int ROW_NUMBER_BITS = 26;

    private static final int CACHE_LINE_WORD_COUNT = BitUtil.CACHE_LINE_LENGTH / Long.BYTES;

    /** A space, then NAME:FIRST_BIT:WIDTH, or NAME:FIRST_BIT:[WORD_COUNT] for bytes. */
    private static final Pattern COLUMN_DESCRIPTION =
            Pattern.compile(" ([^ :]+):(\\d{1,5}):(?:(\\d{1,2})|\\[(\\d{1,3})])");

    private final StringBuilder description = new StringBuilder();
    private final IntArrayList usedBitsByWord = new IntArrayList();
    private final Map<String, Column> columnsByName = new LinkedHashMap<>();
    private boolean isCacheLine;

    /** Makes each row exactly one cache line. */
    public RowLayout padToCacheLine() {
        isCacheLine = true;
        return this;
    }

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
        int shift = word < usedBitsByWord.size() ? usedBitsByWord.getInt(word) : 0;
        return defineBits(name, word * Long.SIZE + shift, width);
    }

    public BytesColumn addBytes(String name, int length) {
        return defineBytes(name, getWordCount() * Long.SIZE, BitUtil.align(length, Long.BYTES) / Long.BYTES);
    }

    /** Reads the result of {@link #describeColumns}. Throws {@link IllegalArgumentException} if it is invalid. */
    static RowLayout parseDescription(String text) {
        RowLayout layout = new RowLayout();
        for (Matcher column = COLUMN_DESCRIPTION.matcher(text); column.find(); ) {
            int firstBit = Integer.parseInt(column.group(2));
            if (column.group(3) != null) {
                layout.defineBits(column.group(1), firstBit, Integer.parseInt(column.group(3)));
            } else {
                layout.defineBytes(column.group(1), firstBit, Integer.parseInt(column.group(4)));
            }
        }
        if (!layout.describeColumns().equals(text)) {
            throw new IllegalArgumentException("invalid column description '" + text + "'");
        }
        return layout;
    }

    String describeColumns() {
        return description.toString();
    }

    public RowLayout copy() {
        return parseDescription(describeColumns());
    }

    /** Returns the words from one row to the next. */
    int getStride() {
        if (isCacheLine && getWordCount() > CACHE_LINE_WORD_COUNT) {
            throw new IllegalStateException("the columns" + description + " exceed a cache line");
        }
        return isCacheLine ? CACHE_LINE_WORD_COUNT : getWordCount();
    }

    int getWordCount() {
        return usedBitsByWord.size();
    }

    /** Each word of a {@link BytesColumn} is a column of its own, named NAME.INDEX. */
    Map<String, Column> getColumnsByName() {
        return columnsByName;
    }

    private Column defineBits(String name, int firstBit, int width) {
        description.append(" " + name + ":" + firstBit + ":" + width);
        Column column = new Column(
                firstBit / Long.SIZE,
                firstBit % Long.SIZE,
                -1L >>> (Long.SIZE - width),
                Column.computeDigestFactor(name.hashCode(), 0));
        registerColumn(name, column);
        return column;
    }

    private BytesColumn defineBytes(String name, int firstBit, int wordCount) {
        description.append(" " + name + ":" + firstBit + ":[" + wordCount + "]");
        BytesColumn column = new BytesColumn(firstBit / Long.SIZE, wordCount, name.hashCode());
        for (int word = 0; word < wordCount; word++) {
            registerColumn(name + "." + word, column.getWordColumn(word));
        }
        return column;
    }

    private void registerColumn(String name, Column column) {

        if (columnsByName.put(name, column) != null) {
            throw new IllegalArgumentException("duplicate column name " + name);
        }
        while (usedBitsByWord.size() <= column.word()) {
            usedBitsByWord.addInt(0);
        }
        usedBitsByWord.setInt(column.word(), column.shift() + Long.bitCount(column.mask()));
    }
}
