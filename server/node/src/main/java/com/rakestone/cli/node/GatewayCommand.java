package com.rakestone.cli.node;

import com.rakestone.cli.GroupOption;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.gateway.GatewayProcess;
import com.rakestone.gateway.adapters.fix.FixProtocol;
import com.rakestone.gateway.adapters.fix.SavedSessions;
import com.rakestone.gateway.adapters.fix.SessionProfiles;
import com.rakestone.gateway.adapters.fix.log.MessageLog;
import com.rakestone.gateway.adapters.ouch.OuchProtocol;
import com.rakestone.gateway.adapters.simulated.SimulatedAdapter;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.gateway.session.VenueProtocolSelector;
import com.rakestone.warmup.LoadDetector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.agrona.concurrent.AgentRunner;
import org.agrona.concurrent.SystemNanoClock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rakestone gateway}. */
@Command(name = "gateway", description = "Run one gateway replica. SIGTERM hands over if it is the primary.")
public final class GatewayCommand extends NodeCommand {
    @Mixin
    final GroupOption groupOption = new GroupOption();

    @Option(
            names = "--replica",
            required = true,
            paramLabel = "ID",
            description = "From 0, in the order of the replicas and then the learners.")
    int replicaId;

    @Override
    Address getNodeAddress() {
        return groupOption
                .selectGroup(configuration.get())
                .getReplica(replicaId)
                .strategyAddress();
    }

    @Override
    boolean hasStateMachine() {
        return true;
    }

    @Override
    RunningNode startNode() {
        int groupId = groupOption.selectGroup(configuration.get()).id();
        Path dataDirectory =
                configuration.get().getGroup(groupId).getReplica(replicaId).dataDirectory();
        SavedSessions savedSessions = new SavedSessions(configuration.get(), groupId, dataDirectory);
        Optional<MessageLog> fixLog = MessageLog.create(configuration.get().gateway(), groupId, replicaId);
        SessionProfiles profiles = new SessionProfiles(configuration.get(), groupId, savedSessions);
        VenueProtocol fixProtocol = FixProtocol.create(profiles, fixLog.orElse(null));
        CompletableFuture<GatewayProcess> startedGateway = new CompletableFuture<>();
        OuchProtocol ouchProtocol = new OuchProtocol(configuration.get(), groupId);
        GatewayProcess gateway = GatewayProcess.start(
                configuration.get(),
                groupId,
                replicaId,
                new VenueProtocolSelector() {
                    @Override
                    public VenueProtocol selectProtocol(VenueProtocolName name) {
                        return switch (name) {
                            case SIMULATED -> SimulatedAdapter.PROTOCOL;
                            case FIX -> fixProtocol;
                            case OUCH -> ouchProtocol.toVenueProtocol();
                        };
                    }

                    @Override
                    public List<Integer> loadAddedSessions() {
                        ClusterConfiguration edited = ClusterConfiguration.read(configuration.getFile());
                        List<Integer> sessionIds = new ArrayList<>(profiles.loadAddedSessions(edited));
                        // Not on the admin thread, for which a closing gateway waits while it holds its lock.
                        ForkJoinPool.commonPool()
                                .execute(() -> startedGateway.join().ensureWatchdog(edited));
                        new SavedSessions(edited, groupId, dataDirectory).saveSessions(sessionIds::contains);
                        sessionIds.addAll(ouchProtocol.loadAddedSessions(edited));
                        return sessionIds;
                    }

                    @Override
                    public List<Integer> loadChangedSessions(boolean isDryRun) {
                        ClusterConfiguration edited = ClusterConfiguration.read(configuration.getFile());
                        List<Integer> sessionIds = profiles.loadChangedSessions(edited, isDryRun);
                        if (!isDryRun) {
                            new SavedSessions(edited, groupId, dataDirectory).saveSessions(sessionIds::contains);
                        }
                        return sessionIds;
                    }
                },
                this::onStateLoaded);
        startedGateway.complete(gateway);
        savedSessions.saveSessions();
        Optional<AgentRunner> fixLogThread = fixLog.map(MessageLog::startThread);
        LoadDetector load = new LoadDetector(gateway::isPrimary, gateway::getAppliedIndex, SystemNanoClock.INSTANCE);
        return new RunningNode(gateway::awaitCatchUp, load::isUnderLoad, gateway::awaitTermination, () -> {
            gateway.close();
            fixLogThread.ifPresent(AgentRunner::close);
        });
    }
}
