package com.rakestone.simulation.invariant;

import com.rakestone.admin.GroupResult;
import com.rakestone.checker.history.EventRow;
import com.rakestone.protocol.Event;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The journal index at which a command took effect in each of its groups. */
public record JournalIndexes(Map<Integer, Long> indexesByGroupId) {
    static final JournalIndexes NONE = new JournalIndexes(Map.of());

    public static JournalIndexes of(List<GroupResult> results) {
        return new JournalIndexes(
                results.stream().collect(Collectors.toMap(GroupResult::groupId, GroupResult::journalIndex, Math::min)));
    }

    public boolean hasGroup(int groupId) {
        return indexesByGroupId.containsKey(groupId);
    }

    /** Returns false if the group did not apply the command. */
    boolean precedesEvent(int groupId, Event event) {
        return indexesByGroupId.getOrDefault(groupId, Long.MAX_VALUE) < event.journalIndex;
    }

    /** An entry can admit a waiting order after its command, at the same index. */
    boolean followsEvent(EventRow row) {
        return indexesByGroupId.getOrDefault(row.groupId, Long.MAX_VALUE) > row.event.journalIndex;
    }

    boolean precedesEvent(EventRow row) {
        return precedesEvent(row.groupId, row.event);
    }
}
