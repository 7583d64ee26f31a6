package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.protocol.sbe.PermissionNoticeEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells an observer key which strategies may have events of its strategy's accounts, so that a drop copy omits none. */
final class PermissionNotifier {
    private final int strategyId;
    private final FrameOutbox outbox;
    private final PermissionIndex index;
    private final Set<Permission> sentPermissions = new HashSet<>();
    private List<Permission> examinedPermissions = List.of();

    PermissionNotifier(int strategyId, FrameOutbox outbox, PermissionIndex index) {
        this.strategyId = strategyId;
        this.outbox = outbox;
        this.index = index;
    }

    @SuppressWarnings("ReferenceEquality") // Each change publishes a new list.
    void sendNewPermissions(List<Permission> permissions) {
        if (permissions == examinedPermissions) {
            return;
        }
        examinedPermissions = permissions;
        index.streamSharedPermissions(permissions, strategyId)
                .filter(sentPermissions::add)
                .forEach(permission -> outbox.sendVersion4Message(
                        new PermissionNoticeEncoder(),
                        notice -> notice.account(permission.account()).strategyId(permission.strategyId())));
    }
}
