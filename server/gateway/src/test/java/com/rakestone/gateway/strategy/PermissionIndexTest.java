package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PermissionIndexTest {
    private final PermissionIndex index = new PermissionIndex();
    private int readCount;

    @Test
    void strategyGetsTheHoldersOfItsAccountsAndTheUnnamedPermissions() {
        List<Permission> permissions = List.of(
                new Permission(1, "A"),
                new Permission(1, "B"),
                new Permission(2, "B"),
                new Permission(3, ""),
                new Permission(3, "C"));

        assertThat(index.streamSharedPermissions(permissions, 2)).isEqualTo(permissions.subList(1, 4));
        assertThat(index.streamSharedPermissions(permissions, 9)).containsExactly(new Permission(3, ""));
        assertThat(index.streamSharedPermissions(permissions.subList(0, 2), 2)).isEmpty();
    }

    @Test
    void furtherObserverReadsOnlyItsOwnPermissions() {
        List<Permission> permissions = new AbstractList<>() {
            @Override
            public Permission get(int strategyId) {
                readCount++;
                return new Permission(strategyId, "A" + strategyId);
            }

            @Override
            public int size() {
                return 1000;
            }
        };
        assertThat(index.streamSharedPermissions(permissions, 1)).hasSize(1);
        readCount = 0;

        assertThat(index.streamSharedPermissions(permissions, 500)).containsExactly(new Permission(500, "A500"));

        assertThat(readCount).isLessThan(10);
    }
}
