package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.Command;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;
import com.rakestone.legacy.v4.protocol.sbe.Role;
import java.util.List;

/** The minimum generation of each revoked key, keyed by (role code, principal ID). */
public final class RevocationTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column MIN_GENERATION = LAYOUT.addBits("min_generation", Integer.SIZE);

    RevocationTable() {
        super(LAYOUT, 0);
    }

    public int getMinGeneration(Role role, int principalId) {
        return getInt(findRow(role.value(), principalId), MIN_GENERATION);
    }

    public void setMinGeneration(Role role, int principalId, int minGeneration) {
        set(findOrInsertRow(role.value(), principalId), MIN_GENERATION, minGeneration);
    }

    public List<Command.RevokeKeys> listRevocations() {
        return streamRows()
                .mapToObj(row -> new Command.RevokeKeys(
                        Role.get((short) get(row, OWNER)), getInt(row, KEY), getInt(row, MIN_GENERATION)))
                .toList();
    }
}
