package com.rakestone.gateway.admin;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import java.util.List;

/**
 * Release 0.1.0 journaled sessions without an address, and they connect to the one in the gateway's file. A topology that
 * repeats that address changes nothing, but the state machine cannot know that, and before version 3 refuses it mid-day.
 *
 * @param configuredSessions the sessions in this gateway's file
 */
record FileAddresses(List<Topology.Session> configuredSessions, List<Topology.Session> journaledSessions) {
    Command omitUnchangedAddresses(Command command) {
        if (command instanceof Command.ApplyTopology apply) {
            return new Command.ApplyTopology(omitUnchangedAddresses(apply.topology()), apply.omittedSessions());
        }
        return command instanceof Command.QueryTopologyChange query
                ? new Command.QueryTopologyChange(omitUnchangedAddresses(query.topology()))
                : command;
    }

    private Topology omitUnchangedAddresses(Topology topology) {
        return new Topology(
                topology.rulesVersion(),
                topology.capacities(),
                topology.sessions().stream()
                        .map(session -> isUnchanged(session) ? session.withoutAddress() : session)
                        .toList(),
                topology.routes(),
                topology.strategies(),
                topology.sharing(),
                topology.poolMembers());
    }

    private boolean isUnchanged(Topology.Session session) {
        return journaledSessions.contains(session.withoutAddress()) && configuredSessions.contains(session);
    }
}
