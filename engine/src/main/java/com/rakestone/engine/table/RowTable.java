package com.rakestone.engine.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.protocol.LittleEndian;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fixed-width rows in one {@code long[]}, addressed by row number. A row that was never written reads as zeros.
 *
 * <p>A write hands the row's old content to a snapshot in progress and keeps the digest current, so state that is kept in
 * a table needs no digest or snapshot code of its own. A subclass writes several columns with one {@link #beginWrite}
 * and one {@link #endWrite}.
 *
 * <p>The digest is the sum of all values, each multiplied by an odd factor of its row and one of its column's name.
 * It is a function of the content, whichever writes led to it and however a build lays out its columns. Any change of
 * one value changes it, and a column of zeros does not.
 */
public class RowTable {
    /** A large array starts at a heap region and has a 16-byte header, so this aligns row 0 with a cache line. */
    private static final int PADDING_WORD_COUNT = 6;

    private final TableLayout layout;
    private final Column[] firstRowColumns;
    private final Column[] columns;
    private final int rowWidth;
    private final int stride;
    private long[] words;
    private long digest;
    private int rowLimit;

    /** The rows that the snapshot in progress has already written. */
    private long[] preservedRowBits;

    private @Nullable SnapshotCursor snapshot;
    private int snapshotTableId;

    /** 0 while no snapshot is in progress. */
    private int snapshotRowLimit;

    /** The table grows beyond {@code initialCapacity} rows by copying. */
    public RowTable(RowLayout layout, int initialCapacity) {
        this(new TableLayout(layout, new RowLayout()), initialCapacity);
    }

    RowTable(TableLayout layout, int initialCapacity) {
        this.layout = layout;
        firstRowColumns = layout.getColumnsByName(0).values().toArray(Column[]::new);
        columns = layout.getColumnsByName(1).values().toArray(Column[]::new);
        rowWidth = layout.rows().getWordCount();
        stride = layout.rows().getStride();
        words = new long[computeArrayLength(initialCapacity)];

        preservedRowBits = new long[initialCapacity / Long.SIZE + 1];
    }

    public final long get(int row, Column column) {
        return column.extractValue(words[row * stride + PADDING_WORD_COUNT + column.word()]);
    }

    public final int getInt(int row, Column column) {
        return (int) get(row, column);
    }

    public final boolean isSet(int row, Column column) {
        return get(row, column) != 0;
    }

    public void set(int row, Column column, long value) {
        endWrite(row, write(beginWrite(row), column, value));
    }

    public final void setFlag(int row, Column column, boolean value) {
        set(row, column, value ? 1 : 0);
    }

    /** Returns the new value. */
    public final long add(int row, Column column, long increment) {
        long sum = get(row, column) + increment;
        set(row, column, sum);
        return sum;
    }

    public final long getElement(int row, BytesColumn column, int wordIndex) {
        return getWord(row, column.firstWord() + wordIndex);
    }

    public final void setElement(int row, BytesColumn column, int wordIndex, long value) {
        int index = beginWrite(row) + column.firstWord() + wordIndex;
        endWrite(row, (value - words[index]) * Column.computeDigestFactor(column.nameHash(), wordIndex));
        words[index] = value;
    }

    public final void getBytes(int row, BytesColumn column, byte[] target, int offset) {
        for (int word = 0; word < column.wordCount(); word++) {
            LittleEndian.putLong(target, offset + word * Long.BYTES, getElement(row, column, word));
        }
    }

    public final void setBytes(int row, BytesColumn column, DirectBuffer source, int offset) {
        for (int word = 0; word < column.wordCount(); word++) {
            setElement(row, column, word, source.getLong(offset + word * Long.BYTES, LITTLE_ENDIAN));
        }
    }

    public final String getText(int row, BytesColumn column) {
        byte[] bytes = new byte[column.getLength()];
        getBytes(row, column, bytes, 0);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return new String(bytes, 0, length, UTF_8);
    }

    /** Truncates {@code text} to the column's length. */
    public final void setText(int row, BytesColumn column, String text) {
        setBytes(row, column, new UnsafeBuffer(Arrays.copyOf(text.getBytes(UTF_8), column.getLength())), 0);
    }

    public final boolean isRowZero(int row) {
        for (int word = 0; word < rowWidth; word++) {
            if (getWord(row, word) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns an exclusive bound on the rows in use. It is local to a replica, so use it only to end a scan. */
    public final int getRowLimit() {
        return rowLimit;
    }

    /** Returns the heap that one row takes, with its share of the indexes. */
    public long getBytesPerRow() {
        return (long) stride * Long.BYTES;
    }

    /** Makes {@code row} addressable. */
    public final void ensureRow(int row) {
        if (row >= rowLimit) {
            raiseRowLimit(row);
        }
    }

    public final void clearRow(int row) {
        int offset = beginWrite(row);
        endWrite(row, -sumDigestTerms(row));
        Arrays.fill(words, offset, offset + rowWidth, 0);
    }

    /** Returns the offset of {@code row}, for {@link #write} and {@link #getWords}. {@link #endWrite} must follow. */
    protected int beginWrite(int row) {
        preserveRow(row);
        return getRowOffset(row);
    }

    /** Returns the change of the column's digest term. */
    protected final long write(int rowOffset, Column column, long value) {
        long bits = words[rowOffset + column.word()];
        words[rowOffset + column.word()] = column.insertValue(bits, value);
        return ((value & column.mask()) - column.extractValue(bits)) * column.digestFactor();
    }

    /** {@code termChange} is the sum of the changes of the row's digest terms. */
    protected final void endWrite(int row, long termChange) {
        digest += termChange * getRowFactor(row);
    }

    /** The array is replaced when the table grows. */
    protected final long[] getWords() {
        return words;
    }

    /** Recomputes what a subclass derives from the rows, after the table has grown or has been loaded. */
    protected void rebuildIndexes() {}

    final int getCapacity() {
        return (words.length - PADDING_WORD_COUNT) / stride;
    }

    final int getRowWidth() {
        return rowWidth;
    }

    public long getDigest() {
        return digest;
    }

    /** Reads both ends of a row, which loads its cache lines. */
    public final long touchRow(int row) {
        return getWord(row, 0) + getWord(row, rowWidth - 1);
    }

    final long getWord(int row, int word) {
        return words[getRowOffset(row) + word];
    }

    final TableLayout getLayout() {
        return layout;
    }

    final long computeRowDigest(int row) {
        return sumDigestTerms(row) * getRowFactor(row);
    }

    /** Bypasses the digest and copy-on-write; only for {@link SmallTable}. */
    final void setUntracked(int row, Column column, long value) {
        int index = getRowOffset(row) + column.word();
        words[index] = column.insertValue(words[index], value);
    }

    final void clearRows() {
        Arrays.fill(words, 0, getRowOffset(rowLimit), 0);
        digest = 0;
    }

    void attachSnapshot(SnapshotCursor cursor, int tableId) {
        snapshot = cursor;
        snapshotTableId = tableId;
        snapshotRowLimit = rowLimit;
        if (rowLimit / Long.SIZE < preservedRowBits.length) {
            Arrays.fill(preservedRowBits, 0, rowLimit / Long.SIZE + 1, 0);
        } else {
            preservedRowBits = new long[getCapacity() / Long.SIZE + 1];
        }
    }

    final void detachSnapshot() {
        snapshot = null;
        snapshotRowLimit = 0;
    }

    final int getSnapshotRowLimit() {
        return snapshotRowLimit;
    }

    /** Writes {@code row} to the snapshot, unless it is there already or is all zeros. */
    final void preserveRow(int row) {
        if (row < snapshotRowLimit && (preservedRowBits[row / Long.SIZE] & (1L << row)) == 0) {
            writeRowToSnapshot(row);
        }
    }

    private void writeRowToSnapshot(int row) {
        preservedRowBits[row / Long.SIZE] |= 1L << row;
        if (!isRowZero(row)) {
            Objects.requireNonNull(snapshot).writeRow(snapshotTableId, this, row);
        }
    }

    private int getRowOffset(int row) {
        return row * stride + PADDING_WORD_COUNT;
    }

    private int computeArrayLength(int capacity) {
        return Math.toIntExact((long) capacity * stride + PADDING_WORD_COUNT);
    }

    private void raiseRowLimit(int row) {
        if (row >= getCapacity()) {
            words = Arrays.copyOf(words, computeArrayLength(row + row / 2 + 1));
            rebuildIndexes();
        }
        rowLimit = row + 1;
    }

    private long sumDigestTerms(int row) {
        int offset = getRowOffset(row);
        long sum = 0;
        for (Column column : row == 0 ? firstRowColumns : columns) {
            sum += column.computeDigestTerm(words[offset + column.word()]);
        }
        return sum;
    }

    static long getRowFactor(int row) {
        return Hashes.foldBits(~row * Hashes.MULTIPLIER) | 1;
    }
}
