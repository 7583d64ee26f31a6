package com.rakestone.checker;

import com.rakestone.checker.history.RunMetadata;
import com.rakestone.checker.history.ScopeLimitChange;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.stream.Collectors;

/** The limits of one strategy, or of the firm, at increasing indexes of one group's journal. */
final class ScopeLimitCursor {
    private final Deque<ScopeLimitChange> laterChanges;
    private Map<ScopeLimitType, Long> limits = Map.of();

    ScopeLimitCursor(RunMetadata metadata, int groupId, int strategyId) {
        laterChanges = metadata.scopeLimitChanges().stream()
                .filter(change -> change.groupId() == groupId && change.strategyId() == strategyId)
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    boolean hasChanges() {
        return !laterChanges.isEmpty();
    }

    /** Returns whether it passed a change. An entry can admit a waiting order after its command, at the same index. */
    boolean advanceTo(long journalIndex) {
        int oldCount = laterChanges.size();
        while (!laterChanges.isEmpty() && laterChanges.element().journalIndex() <= journalIndex) {
            limits = laterChanges.remove().limits();
        }
        return laterChanges.size() < oldCount;
    }

    long getLimit(ScopeLimitType type) {
        return limits.getOrDefault(type, LimitType.NONE);
    }
}
