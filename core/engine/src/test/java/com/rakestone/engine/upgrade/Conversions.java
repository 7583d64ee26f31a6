package com.rakestone.engine.upgrade;

import com.rakestone.legacy.v4.engine.table.TableRows;
import java.util.List;

public final class Conversions {
    private Conversions() {}

    /** Converts without the entry of an activation, so that the later entries of a recorded journal keep their indexes. */
    public static void convertState(VersionedEngine engine) {
        engine.convertState();
    }

    /** Returns the values of the rows in use of a keyed table of the frozen engine. */
    public static List<Long> listFrozenValues(VersionedEngine engine, String tableName) {
        TableRows table = engine.exportFrozenTables().get(tableName);
        return new OldRows(table)
                .streamAllocatedRows()
                .boxed()
                .flatMap(row -> table.listColumnNames().stream()
                        .map(name -> table.getColumn(name).applyAsLong(row)))
                .toList();
    }
}
