package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.api.Topology;
import com.rakestone.legacy.v4.engine.table.BytesColumn;
import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/** Where and with which key each session connects, keyed by (session ID, 0). */
public final class SessionAddressTable extends KeyedTable {
    /** The longest DNS name, a colon and a port. */
    public static final int MAX_ADDRESS_LENGTH = 259;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column KEY_GENERATION = LAYOUT.addBits("key_generation", Integer.SIZE);
    private static final Column IS_CHANGED = LAYOUT.addFlag("is_changed");
    private static final BytesColumn ADDRESS = LAYOUT.addBytes("address", MAX_ADDRESS_LENGTH);

    SessionAddressTable() {
        super(LAYOUT, 0);
    }

    /** Returns whether the address was set after the group's initial topology. */
    public boolean isChanged(int sessionId) {
        return isSet(findRow(sessionId, 0), IS_CHANGED);
    }

    /** A session without an address keeps its previous one. */
    public void storeAddress(Topology.Session session, boolean isInitialTopology) {
        if (session.address().isEmpty()) {
            return;
        }
        int row = findOrInsertRow(session.sessionId(), 0);
        if (!isInitialTopology && !session.address().equals(getText(row, ADDRESS))) {
            setFlag(row, IS_CHANGED, true);
        }
        setText(row, ADDRESS, session.address());
        set(row, KEY_GENERATION, session.keyGeneration());
    }

    String getAddress(int sessionId) {
        return getText(findRow(sessionId, 0), ADDRESS);
    }

    int getKeyGeneration(int sessionId) {
        return getInt(findRow(sessionId, 0), KEY_GENERATION);
    }
}
