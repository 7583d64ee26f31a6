package com.rakestone.engine.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.rakestone.protocol.LittleEndian;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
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

    static final long FIRST_ROW_OFFSET =
            UnsafeApi.arrayBaseOffset(long[].class) + (long) PADDING_WORD_COUNT * Long.BYTES;

    /** Follows the last row, so that even a column of another table cannot address a word outside the array. */
    private static final int MAX_ROW_WORD_COUNT = 128;

    private static final int MIN_SPARE_ROW_COUNT = 16_384;

    private final TableLayout layout;
    private final Column[] firstRowColumns;
    private final Column[] columns;
    private final int rowWidth;
    private final int stride;
    private final long strideBytes;
    private long[] words;
    private long digest;
    private int capacity;

    /** The capacity before {@link #suspendPreallocation}, until the table has it again; otherwise 0. */
    private int suspendedCapacity;

    private int rowLimit;
    private int maxRow;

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
        strideBytes = (long) Objects.checkIndex(stride, MAX_ROW_WORD_COUNT) * Long.BYTES;
        capacity = initialCapacity;
        words = new long[computeArrayLength()];

        preservedRowBits = new long[initialCapacity / Long.SIZE + 1];
    }

    /** Returns the array for the methods of {@link Column}. It is replaced when the table grows. */
    public final long[] getWords() {
        // The JIT compiler treats an unchecked access as a memory barrier unless its array is known not to be null.
        return Objects.requireNonNull(words);
    }

    /** Returns the row's offset for the methods of {@link Column}. */
    public final long getOffset(int row) {
        if (Integer.compareUnsigned(row, capacity) >= 0) {
            throw createBoundsException(row);
        }
        return row * strideBytes + FIRST_ROW_OFFSET;
    }

    public final RowStride getStride() {
        return new RowStride(strideBytes);
    }

    public final long get(int row, Column column) {
        return column.get(getWords(), getOffset(row));
    }

    public final int getInt(int row, Column column) {
        return (int) column.get(getWords(), getOffset(row));
    }

    public final boolean isSet(int row, Column column) {
        return column.isSet(getWords(), getOffset(row));
    }

    public void set(int row, Column column, long value) {
        long offset = beginWrite(row);
        endWrite(row, column.set(getWords(), offset, value));
    }

    public final void setFlag(int row, Column column, boolean value) {
        set(row, column, value ? 1 : 0);
    }

    /** Returns the new value. */
    public long add(int row, Column column, long increment) {
        long offset = beginWrite(row);
        long sum = column.get(getWords(), offset) + increment;
        endWrite(row, column.set(getWords(), offset, sum));
        return sum;
    }

    public final long getElement(int row, BytesColumn column, int wordIndex) {
        return getWord(row, column.firstWord() + wordIndex);
    }

    public final void setElement(int row, BytesColumn column, int wordIndex, long value) {
        beginWrite(row);
        int index = getWordIndex(row) + column.firstWord() + wordIndex;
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

    /** Makes the table allocate no row above {@code maxRow}, unless such a row is used. */
    public final void limitGrowth(int maxRow) {
        this.maxRow = maxRow;
    }

    /** Returns the column that {@code row} has under this name, as a snapshot describes it, or null. */
    public final @Nullable Column findColumn(int row, String name) {
        return layout.findColumn(row, name);
    }

    /** Makes {@code row} addressable. */
    public final void ensureRow(int row) {
        if (row >= rowLimit) {
            raiseRowLimit(row);
        }
    }

    /** Allocates rows before their use. Unlike {@link #ensureRow}, it adds none to the scan of a snapshot. */
    public final void ensureCapacity(int rowCount) {
        if (rowCount > capacity) {
            growCapacity(rowCount);
        }
    }

    public final void clearRow(int row) {
        beginWrite(row);
        int offset = getWordIndex(row);
        endWrite(row, -sumDigestTerms(row));
        Arrays.fill(words, offset, offset + rowWidth, 0);
    }

    /** Returns {@link #getOffset}. {@link #endWrite} must follow the writes. */
    protected long beginWrite(int row) {
        if (row < snapshotRowLimit) {
            preserveRow(row);
        }
        return getOffset(row);
    }

    /** {@code termChange} is the sum of the changes of the row's digest terms. */
    protected final void endWrite(int row, long termChange) {
        digest += termChange * getRowFactor(row);
    }

    /** Recomputes what a subclass derives from the rows, after the table has grown or has been loaded. */
    protected void rebuildIndexes() {}

    /** Frees the rows that were never used. The table grows again by copying. No caller may hold its array. */
    public final void trimCapacity() {
        if (capacity > rowLimit + MIN_SPARE_ROW_COUNT) {
            capacity = rowLimit + MIN_SPARE_ROW_COUNT;
            words = Arrays.copyOf(words, computeArrayLength());
            rebuildIndexes();
        }
    }

    /** As {@link #trimCapacity}, but the table's next growth returns to its present capacity in one step. */
    final void suspendPreallocation() {
        suspendedCapacity = Math.max(suspendedCapacity, capacity);
        trimCapacity();
    }

    final void resumePreallocation() {
        if (capacity < suspendedCapacity) {
            growCapacity(suspendedCapacity);
        }
        suspendedCapacity = 0;
    }

    public final int getCapacity() {
        return capacity;
    }

    final int getRowWidth() {
        return rowWidth;
    }

    public long getDigest() {
        return digest;
    }

    /** Reads both ends of a row, which loads its cache lines. */
    public final long touchRow(int row) {
        long offset = getOffset(row);
        return UnsafeApi.getLong(getWords(), offset) + UnsafeApi.getLong(getWords(), offset + strideBytes - Long.BYTES);
    }

    final long getWord(int row, int word) {
        return words[getWordIndex(row) + word];
    }

    final TableLayout getLayout() {
        return layout;
    }

    final long computeRowDigest(int row) {
        return sumDigestTerms(row) * getRowFactor(row);
    }

    final void clearRows() {
        Arrays.fill(words, 0, getWordIndex(rowLimit), 0);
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
    protected final void preserveRow(int row) {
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

    /** Is a method of its own, because an inlined constructor would use up the JIT compiler's budget for inlining. */
    private static IndexOutOfBoundsException createBoundsException(int row) {
        return new IndexOutOfBoundsException(row);
    }

    private int getWordIndex(int row) {
        return row * stride + PADDING_WORD_COUNT;
    }

    private int computeArrayLength() {
        return Math.toIntExact((long) capacity * stride + PADDING_WORD_COUNT + MAX_ROW_WORD_COUNT);
    }

    private void raiseRowLimit(int row) {
        if (row >= getCapacity()) {
            growCapacity(
                    row < suspendedCapacity
                            ? suspendedCapacity
                            : Math.min(row + row / 2, row <= maxRow ? maxRow : Integer.MAX_VALUE) + 1);
        }
        rowLimit = row + 1;
    }

    private void growCapacity(int rowCount) {
        capacity = rowCount;
        words = Arrays.copyOf(words, computeArrayLength());
        rebuildIndexes();
    }

    private long sumDigestTerms(int row) {
        long offset = getOffset(row);
        long sum = 0;
        for (Column column : row == 0 ? firstRowColumns : columns) {
            sum += column.getDigestTerm(getWords(), offset);
        }
        return sum;
    }

    static long getRowFactor(int row) {
        return Hashes.foldBits(~row * Hashes.MULTIPLIER) | 1;
    }
}
