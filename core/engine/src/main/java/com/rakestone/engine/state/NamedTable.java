package com.rakestone.engine.state;

import com.rakestone.engine.table.BytesColumn;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowTable;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A table whose row number is the ID that a {@link NameTable} gives to the row's name. Names are never removed. */
public class NamedTable extends RowTable {
    private final BytesColumn nameColumn;

    private final List<String> namesById = new ArrayList<>();
    private NameTable names = new NameTable();
    private @Nullable NameTable namesCopy;

    NamedTable(RowLayout layout, BytesColumn nameColumn, int initialCapacity) {
        super(layout, initialCapacity);
        this.nameColumn = nameColumn;
    }

    public final int size() {
        return names.size();
    }

    /** Returns the size that the table would have if it held {@code requiredNames} too. */
    public final long getSizeWith(Stream<String> requiredNames) {
        return size()
                + requiredNames.distinct().filter(name -> findId(name) < 0).count();
    }

    /** Returns a negative number for an unknown or invalid name. */
    public final int findId(String name) {
        return Names.isValid(name) ? names.findId(name) : -1;
    }

    public final int findId(DirectBuffer buffer, int offset) {
        return names.findId(buffer, offset);
    }

    /** Returns the ID of a valid name, and adds its row if it is new. */
    public final int internName(String name) {
        int id = names.intern(name);
        if (id == namesById.size()) {
            // Growth rebuilds the name index from the rows, which do not hold this name yet.
            ensureRow(id);
            setText(id, nameColumn, name);
            names.intern(name);
            namesById.add(name);
            namesCopy = null;
        }
        return id;
    }

    public final long getLongNameHash(int id) {
        return names.getLongHash(id);
    }

    public final String getName(int id) {
        return namesById.get(id);
    }

    public final String getNameOrEmpty(int id) {
        return names.getNameOrEmpty(id);
    }

    /** Returns whether the name has over 8 characters. */
    public final boolean isNameLongerThanWord(int id) {
        return getElement(id, nameColumn, 1) != 0;
    }

    public final void putName(int id, byte[] bytes, int offset) {
        getBytes(id, nameColumn, bytes, offset);
    }

    /** The copy is shared until a name is added, so nobody may modify it. */
    final NameTable copyNames() {
        if (namesCopy == null) {
            namesCopy = names.copyReadOnly();
        }
        return namesCopy;
    }

    @Override
    protected void rebuildIndexes() {
        namesCopy = null;
        names = new NameTable();
        namesById.clear();
        UnsafeBuffer encodedName = new UnsafeBuffer(new byte[Names.LENGTH]);
        for (int id = 0; id < getRowLimit(); id++) {
            getBytes(id, nameColumn, encodedName.byteArray(), 0);
            if (encodedName.getByte(0) == 0) {
                return;
            }
            namesById.add(names.getName(names.intern(encodedName, 0)));
        }
    }
}
