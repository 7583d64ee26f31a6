package com.rakestone.simulation.cluster;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.time.Duration;
import java.util.List;

/** The production admin client. While one of its calls waits, the cluster runs. */
public final class Operator {
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

    private final TransportContext transport;
    private final AdminClient client;
    private final SimulatedCluster cluster;

    Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
        AdminKeyConfiguration key = cluster.getConfiguration().getAdminKey("operate");
        transport = new TransportContext(
                cluster.getNetwork().getHost("operator"),
                new SteppingPoller(cluster),
                cluster::getTimeNs,
                cluster.getRandom());
        client = new AdminClient(
                cluster.getConfiguration(),
                cluster.deriveCredential(new Principal(Role.ADMIN_OPERATE, key.id(), key.keyGeneration())),
                transport);
    }

    public AdminClient getClient() {
        return client;
    }

    TransportContext getTransport() {
        return transport;
    }

    /** Executes a command in one group, retrying across failovers. Throws unless it is done. */
    public GroupResult executeCommand(int groupId, Command command) {
        GroupResult result = client.execute(groupId, command, COMMAND_TIMEOUT);
        if (result.outcome() != Outcome.DONE) {
            throw new AssertionError(
                    "ADMIN_COMMAND: " + command + " ended with " + result + "\n" + cluster.describeState());
        }
        return result;
    }

    public List<GroupResult> executeInEveryGroup(Command command) {
        return cluster.getGroups().stream()
                .map(group -> executeCommand(group.id(), command))
                .toList();
    }

    private record SteppingPoller(SimulatedCluster cluster) implements Poller {
        @Override
        public void await(long timeoutMs) {
            cluster.runStep();
        }

        @Override
        public void poll() {}

        @Override
        public void wake() {}

        @Override
        public void close() {}
    }
}
