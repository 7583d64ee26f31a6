package com.rakestone.simulation.cluster;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.change.ScopedRequests;
import com.rakestone.config.AdminKeyConfiguration;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.gateway.Backup;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The production admin client. While one of its calls waits, the cluster runs. */
public final class Operator {
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(10);

    private final TransportContext transport;
    private final SimulatedCluster cluster;
    private AdminClient client;

    Operator(SimulatedCluster cluster) {
        this.cluster = cluster;
        transport = new TransportContext(
                cluster.getNetwork().getHost("operator"),
                new SteppingPoller(cluster),
                cluster::getTimeNs,
                cluster.getRandom());
        client = openOwnClient();
    }

    /** Opens a client on a host without the cluster secret. */
    public AdminClient openClient(AdminKeyConfiguration key) {
        return openClient(key, Optional.empty());
    }

    private AdminClient openOwnClient() {
        return openClient(cluster.getConfiguration().getAdminKey("operate"), Optional.of(cluster.getSecret()));
    }

    private AdminClient openClient(AdminKeyConfiguration key, Optional<ClusterSecret> secret) {
        Principal principal = new Principal(key.role().getConnectionRole(), key.id(), key.keyGeneration());
        return new AdminClient(
                cluster.getConfiguration(), cluster.deriveCredential(principal), transport, () -> secret);
    }

    void reloadConfiguration() {
        client.close();
        client = openOwnClient();
    }

    public CommandOrigin createOrigin() {
        return CommandOrigin.generate(cluster.getRandom(), "", "");
    }

    public GroupRequests createRequests(ClusterConfiguration configuration) {
        return new GroupRequests(configuration, client, COMMAND_TIMEOUT, this::createOrigin);
    }

    public AdminClient getClient() {
        return client;
    }

    TransportContext getTransport() {
        return transport;
    }

    /** Executes a command in one group, retrying across failovers. Throws unless it is done. */
    public GroupResult executeCommand(int groupId, Command command) {
        return requireDone(command, client.execute(groupId, command, COMMAND_TIMEOUT));
    }

    /** Executes a command that the caller repeats until it has had its effect, so a refusal is no failure. */
    public void attemptCommand(int groupId, Command command) {
        client.execute(groupId, command, COMMAND_TIMEOUT);
    }

    private GroupResult requireDone(Command command, GroupResult result) {
        if (result.outcome() != Outcome.DONE) {
            throw new AssertionError(
                    "ADMIN_COMMAND: " + command + " ended with " + result + "\n" + cluster.describeState());
        }
        return result;
    }

    public Backup takeBackup(GatewayNode replica) {
        long index =
                executeCommand(replica.getGroupId(), new Command.TakeSnapshot()).journalIndex();
        cluster.runUntil(
                () -> Backup.findSnapshot(replica.getDisk().getFiles(), index).isPresent());
        return replica.writeBackup(
                Backup.findSnapshot(replica.getDisk().getFiles(), index).orElseThrow());
    }

    /** Repeats the command while the restore still waits for a venue, a group or its keys. It names the open date. */
    public void confirmRestore(int groupId) {
        confirmRestore(groupId, false);
    }

    /** With {@code clearsBreaks}, it also clears the alarms about positions that block the confirmation. */
    public void confirmRestore(int groupId, boolean clearsBreaks) {
        cluster.runUntil(() -> {
            cluster.runFor(CUT_POLL_INTERVAL);
            int tradingDay = executeCommand(groupId, new Command.QueryGroupState())
                    .getData(ResultData.GroupState.class)
                    .tradingDay();
            GroupResult result = client.execute(groupId, new Command.ConfirmRestore(tradingDay), COMMAND_TIMEOUT);
            if (clearsBreaks && result.message().contains("'clear-breaks'")) {
                client.execute(groupId, new Command.ClearBreaks(), COMMAND_TIMEOUT);
            }
            return result.outcome() == Outcome.DONE;
        });
    }

    public List<GroupResult> executeInEveryGroup(Command command) {
        return cluster.getGroups().stream()
                .map(group -> executeCommand(group.id(), command))
                .toList();
    }

    /** Executes a command as the command line does with {@code file} as its configuration, which may be outdated. */
    public List<GroupResult> executeWithFile(ClusterConfiguration file, HaltTarget target, Command command) {
        return new ScopedRequests(createRequests(file), COMMAND_TIMEOUT)
                .executeCommand(target, createOrigin(), command);
    }

    /** Executes a command in each group that serves {@code target}. */
    public List<GroupResult> executeInScope(HaltTarget target, Command command) {
        return executeWithFile(cluster.getConfiguration(), target, command).stream()
                .map(result -> requireDone(command, result))
                .toList();
    }

    /** A member's overdraft starts a cut in its home group, which the first query may have read earlier. */
    public void awaitCutConfirmation() {
        if (cluster.getConfiguration().deriveLayout() == Layout.PER_VENUE) {
            cluster.runUntil(() -> {
                cluster.runFor(CUT_POLL_INTERVAL);
                return Stream.generate(() -> executeInEveryGroup(new Command.QueryAllocations("", false)))
                        .limit(2)
                        .flatMap(List::stream)
                        .noneMatch(result -> result.getData(ResultData.Allocations.class)
                                .summary()
                                .hasPendingCut());
            });
        }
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
