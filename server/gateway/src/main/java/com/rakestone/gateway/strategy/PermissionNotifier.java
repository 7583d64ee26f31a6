package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.protocol.sbe.PermissionNoticeEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells an observer key which strategies may have events of its strategy's accounts, so that a drop copy omits none. */
final class PermissionNotifier {
    private final int strategyId;
    private final FrameOutbox outbox;
    private final Set<Permission> sentPermissions = new HashSet<>();

    PermissionNotifier(int strategyId, FrameOutbox outbox) {
        this.strategyId = strategyId;
        this.outbox = outbox;
    }

    void sendNewPermissions(List<Permission> permissions) {
        Set<String> ownAccounts = permissions.stream()
                .filter(permission -> permission.strategyId() == strategyId)
                .map(Permission::account)
                .collect(Collectors.toSet());
        for (Permission permission : permissions) {
            String account = permission.account();
            if ((account.isEmpty() || ownAccounts.contains(account)) && sentPermissions.add(permission)) {
                outbox.sendVersion4Message(
                        new PermissionNoticeEncoder(),
                        notice -> notice.account(account).strategyId(permission.strategyId()));
            }
        }
    }
}
