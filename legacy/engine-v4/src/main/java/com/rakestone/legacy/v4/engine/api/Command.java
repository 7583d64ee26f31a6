package com.rakestone.legacy.v4.engine.api;

import com.rakestone.legacy.v4.protocol.sbe.Role;

/** The admin commands that are also parts of results. */
public interface Command {
    record RevokeKeys(Role role, int principalId, int minGeneration) {}

    record RecordMoveCount(String account, int moveCount) {}

    record ReserveSession(int sessionId, int groupId) {}
}
