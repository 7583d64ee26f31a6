package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.KeyIdentity;
import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.Names;
import com.rakestone.legacy.v4.protocol.sbe.Role;
import java.util.List;

/** The configured keys, keyed by (role code, principal ID), each with its highest known generation. */
public final class KeyTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column GENERATION = LAYOUT.addBits("generation", Integer.SIZE);
    private static final BytesColumn NAME = LAYOUT.addBytes("name", Names.LENGTH);

    KeyTable() {
        super(LAYOUT, 0);
    }

    public boolean containsKey(KeyIdentity key) {
        return findKey(key) != NO_ROW;
    }

    public void putKey(KeyIdentity key) {
        setText(findOrInsertRow(key.role().value(), key.id()), NAME, key.name());
        raiseGeneration(key);
    }

    /** Does nothing if the key is not configured. */
    public void raiseGeneration(KeyIdentity key) {
        int row = findKey(key);
        if (row != NO_ROW && key.generation() > getInt(row, GENERATION)) {
            set(row, GENERATION, key.generation());
        }
    }

    public void deleteKey(KeyIdentity key) {
        deleteRow(findKey(key));
    }

    public List<KeyIdentity> listKeys() {
        return streamRows()
                .mapToObj(row -> new KeyIdentity(
                        Role.get((short) get(row, OWNER)),
                        getInt(row, KEY),
                        getInt(row, GENERATION),
                        getText(row, NAME)))
                .toList();
    }

    List<KeyIdentity> listAdminKeys() {
        return listKeys().stream().filter(key -> key.role() != Role.STRATEGY).toList();
    }

    private int findKey(KeyIdentity key) {
        return findRow(key.role().value(), key.id());
    }
}
