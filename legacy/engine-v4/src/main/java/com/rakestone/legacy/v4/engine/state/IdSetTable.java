package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.KeyedTable;
import java.util.List;

/** A set of integers. */
public final class IdSetTable extends KeyedTable {
    IdSetTable() {
        super(createKeyedLayout(), 0);
    }

    public boolean containsId(int id) {
        return findRow(0, id) != NO_ROW;
    }

    /** Returns false if the set already had {@code id}. */
    public boolean addId(int id) {
        int oldSize = size();
        findOrInsertRow(0, id);
        return size() > oldSize;
    }

    /** Returns false if the set did not have {@code id}. */
    public boolean removeId(int id) {
        int row = findRow(0, id);
        if (row != NO_ROW) {
            deleteRow(row);
        }
        return row != NO_ROW;
    }

    public List<Integer> listIds() {
        return streamRows().mapToObj(row -> getInt(row, KEY)).toList();
    }
}
