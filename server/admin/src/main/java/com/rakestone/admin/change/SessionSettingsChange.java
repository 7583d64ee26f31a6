package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.AdminRequest.LoadSessions;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.GroupConfiguration;
import java.util.ArrayList;
import java.util.List;

/** Makes each replica reread the settings of its running FIX sessions, which are in its own file and not in the journal. */
public final class SessionSettingsChange {
    private record Replica(int groupId, int replicaId) {
        @Override
        public String toString() {
            return "replica " + replicaId + " of group " + groupId;
        }
    }

    private final GroupRequests requests;
    private final List<Replica> changedReplicas = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    /** Changes nothing. Throws {@link AdminException} if a replica refuses its file. */
    public SessionSettingsChange(GroupRequests requests) {
        this.requests = requests;
        for (GroupConfiguration group : requests.configuration().groups()) {
            boolean hasFixSession = requests.configuration().getSessionsOfGroup(group.id()).stream()
                    .anyMatch(session -> session.fix().isPresent());
            for (int replicaId = 0; hasFixSession && replicaId < group.countMembers(); replicaId++) {
                checkReplica(new Replica(group.id(), replicaId));
            }
        }
    }

    /** Returns a line for each replica that has changed sessions, or may still have its former settings. */
    public List<String> applyChange() {
        for (Replica replica : changedReplicas) {
            GroupResult reply = sendRequest(replica, LoadSessions.Mode.CHANGE);
            if (reply.outcome() == Outcome.DONE) {
                notes.add(replica + " has new settings for session " + reply.message());
            } else {
                addFailure(replica, reply);
            }
        }
        return List.copyOf(notes);
    }

    private void checkReplica(Replica replica) {
        GroupResult reply = sendRequest(replica, LoadSessions.Mode.CHECK);
        if (reply.outcome() == Outcome.REFUSED) {
            throw new AdminException(
                    Outcome.REFUSED,
                    replica + " cannot load the FIX settings of its file: " + reply.message()
                            + "; nothing was changed");
        } else if (reply.outcome() != Outcome.DONE) {
            addFailure(replica, reply);
        } else if (!reply.message().isEmpty()) {
            changedReplicas.add(replica);
        }
    }

    private void addFailure(Replica replica, GroupResult reply) {
        notes.add(replica + " keeps its settings until its restart or the next 'config apply': " + reply.message());
    }

    private GroupResult sendRequest(Replica replica, LoadSessions.Mode mode) {
        return requests.client()
                .sendToReplica(replica.groupId(), replica.replicaId(), new LoadSessions(mode), requests.timeout());
    }
}
