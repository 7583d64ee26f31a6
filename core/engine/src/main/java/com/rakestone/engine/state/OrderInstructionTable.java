package com.rakestone.engine.state;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowTable;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.OrderInstructions;

/** The encoded {@link OrderInstructions}, by the row of their order. An order without any never touches its row. */
public final class OrderInstructionTable extends RowTable {
    private static final RowLayout LAYOUT = new RowLayout();
    private static final BytesColumn INSTRUCTIONS = LAYOUT.addBytes("instructions", OrderInstructions.LENGTH);

    private final byte[] loadedBytes = new byte[OrderInstructions.LENGTH];

    public OrderInstructionTable(int initialCapacity) {
        super(LAYOUT, initialCapacity + 1);
        ensureRow(OrderTable.NO_ROW);
    }

    void setInstructions(int order, byte[] instructions) {
        ensureRow(order);
        for (int index = 0; index < OrderInstructions.WORD_COUNT; index++) {
            setElement(order, INSTRUCTIONS, index, LittleEndian.getLong(instructions, index * Long.BYTES));
        }
    }

    public void copyRowFrom(OrderInstructionTable source, int sourceRow, int row) {
        ensureRow(row);
        for (int index = 0; index < OrderInstructions.WORD_COUNT; index++) {
            setElement(row, INSTRUCTIONS, index, source.getElement(sourceRow, INSTRUCTIONS, index));
        }
    }

    /** The result is valid until the next call. */
    byte[] loadInstructions(int order) {
        copyInstructions(order, loadedBytes, 0);
        return loadedBytes;
    }

    public void copyInstructions(int order, byte[] target, int offset) {
        getBytes(order, INSTRUCTIONS, target, offset);
    }

    public void copyInstructions(int order, long[] target, int offset) {
        for (int index = 0; index < OrderInstructions.WORD_COUNT; index++) {
            target[offset + index] = getElement(order, INSTRUCTIONS, index);
        }
    }
}
