package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells by its strategy and account whether a CSV row, which names no session, is of the one group that is read. */
final class GroupSelection {
    enum Owner {
        SELECTED_GROUP,
        OTHER_GROUP,
        UNKNOWN
    }

    private static final int ANY_STRATEGY = 0;
    private static final String ANY_ACCOUNT = "";

    private final Set<Permission> selectedPermissions = new HashSet<>();
    private final Set<Permission> otherPermissions = new HashSet<>();
    private final Map<Integer, Set<Permission>> journaledPermissionsByDay = new HashMap<>();
    private @Nullable ReferenceSnapshot lastReferenceData;

    /** The permissions are those that the configuration routes to the venue. */
    GroupSelection(Collection<Permission> ofSelectedGroup, Collection<Permission> ofOtherGroups) {
        ofSelectedGroup.forEach(permission -> addPermission(selectedPermissions, permission));
        ofOtherGroups.forEach(permission -> addPermission(otherPermissions, permission));
    }

    /** An account can have moved since the row's day, so the configuration alone does not decide. */
    @SuppressWarnings("ReferenceEquality") // A replay replaces the instance at each change.
    void addReferenceData(ReferenceSnapshot data) {
        if (data == lastReferenceData) {
            return;
        }
        lastReferenceData = data;
        Set<Permission> permissions =
                journaledPermissionsByDay.computeIfAbsent(data.tradingDay(), day -> new HashSet<>());
        data.permissions().forEach(permission -> addPermission(permissions, permission));
    }

    /** {@code account} is empty if the row does not state it, and {@code selectedDay} stands in for a missing order's. */
    Owner findOwner(@Nullable OrderKey order, String account, int selectedDay) {
        Permission key =
                new Permission(order == null || order.isGatewayCancel() ? ANY_STRATEGY : order.strategyId(), account);
        Set<Permission> permissionsOfDay =
                journaledPermissionsByDay.get(order == null ? selectedDay : order.tradingDay());
        boolean isJournaled = permissionsOfDay == null
                ? journaledPermissionsByDay.values().stream().anyMatch(permissions -> permissions.contains(key))
                : permissionsOfDay.contains(key);
        if (!otherPermissions.contains(key)) {
            return isJournaled || !selectedPermissions.contains(key) ? Owner.SELECTED_GROUP : Owner.UNKNOWN;
        }
        boolean isDayUnread = order != null && permissionsOfDay == null;
        return isJournaled || isDayUnread || selectedPermissions.contains(key) ? Owner.UNKNOWN : Owner.OTHER_GROUP;
    }

    /** Also adds the keys of the rows that omit the strategy, the account or both. */
    private static void addPermission(Set<Permission> permissions, Permission permission) {
        permissions.add(permission);
        permissions.add(new Permission(permission.strategyId(), ANY_ACCOUNT));
        permissions.add(new Permission(ANY_STRATEGY, permission.account()));
        permissions.add(new Permission(ANY_STRATEGY, ANY_ACCOUNT));
    }
}
