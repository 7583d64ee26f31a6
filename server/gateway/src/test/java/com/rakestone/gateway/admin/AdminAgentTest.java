package com.rakestone.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.gateway.admin.AdminFixture.Client;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.replication.CommandReply;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.Principal;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminAgentTest {
    private static final Command KILL = new Command.Kill(HaltTarget.FIRM);

    private AdminFixture fixture;
    private FakeGateway gateway;
    private Client operator;

    @BeforeEach
    void startPrimary(@TempDir Path directory) {
        fixture = new AdminFixture(directory);
        gateway = fixture.gateway;
        fixture.becomePrimary(3);
        operator = fixture.connect(Role.ADMIN_OPERATE);
    }

    @Test
    void replicaThatIsNotPrimaryGivesStatusButJournalsNothing() {
        gateway.changeEpoch(0);

        assertThat(operator.sendRequest(new AdminRequest.GetStatus())
                        .status()
                        .orElseThrow()
                        .role())
                .isEqualTo(ReplicaStatus.Role.RECOVERING);
        assertThat(operator.executeCommand(KILL))
                .isEqualTo(AdminReply.ofUnknownOutcome("replica 0 is not the primary"));
    }

    @Test
    void capacitiesBeyondTheHeapOfAStandbyAreRefused() {
        gateway.minPeerHeapBytes = 1000L << 20;

        AdminReply reply = operator.executeCommand(new Command.ApplyTopology(new Topology(
                Topology.RULES_VERSION,
                Capacities.DEFAULTS,
                List.of(),
                List.of(),
                List.of(),
                Topology.Sharing.SINGLE_GROUP)));

        assertThat(reply.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(reply.message()).contains("on a standby", "1000 MiB");
    }

    @Test
    void capacitiesBeyondTheHeapAreRefusedWithoutBeingJournaled() {
        long appliedIndex = gateway.engine.getAppliedIndex();
        Capacities capacities = new Capacities(Capacities.MAX_VALUE, 64, 4, 4, 4, 16, 64, 16, 500);

        AdminReply reply = operator.executeCommand(new Command.ApplyTopology(new Topology(
                Topology.RULES_VERSION, capacities, List.of(), List.of(), List.of(), Topology.Sharing.SINGLE_GROUP)));

        assertThat(reply.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(reply.message()).contains("this gateway has 1600 MiB");
        assertThat(gateway.engine.getAppliedIndex()).isEqualTo(appliedIndex);
    }

    @Test
    void retryReturnsTheOriginalJournalIndex() {
        AdminRequest request = fixture.createRequest(KILL);
        CommandResult first = operator.sendRequest(request).result().orElseThrow();
        assertThat(first.journalIndex()).isEqualTo(gateway.engine.getAppliedIndex());

        CommandResult retry = operator.sendRequest(request).result().orElseThrow();

        assertThat(retry.isRetry()).isTrue();
        assertThat(retry.journalIndex()).isEqualTo(first.journalIndex());
    }

    @ParameterizedTest
    @CsvSource({"ADMIN_VIEW,REFUSED,REFUSED", "ADMIN_RISK,DONE,REFUSED", "ADMIN_OPERATE,DONE,DONE"})
    void roleLimitsTheCommands(Role role, Outcome expectedKillOutcome, Outcome expectedCloseOutcome) {
        Client client = fixture.connect(role);

        assertThat(client.executeCommand(new Command.QueryTopology()).outcome()).isEqualTo(Outcome.DONE);
        assertThat(client.executeCommand(KILL).outcome()).isEqualTo(expectedKillOutcome);
        assertThat(client.executeCommand(new Command.CloseDay()).outcome()).isEqualTo(expectedCloseOutcome);
        assertThat(gateway.engine.getSummary().halts()).hasSize(expectedKillOutcome == Outcome.DONE ? 1 : 0);
    }

    @Test
    void strategyKeyCannotConnect() {
        Dialer dialer = fixture.createDialer(new Principal(Role.STRATEGY, 1, 1));

        fixture.runUntil(() -> dialer.poll(fixture.clock.nanoTime()) == null && dialer.hasFailed());

        assertThat(dialer.getLastRefusal()).isEqualTo(RefusalReason.NOT_AUTHORIZED);
    }

    @Test
    void invalidArgumentIsRefusedWithItsValue() {
        for (String account : List.of("UNLISTED", "X".repeat(25))) {
            assertRefused(operator.executeCommand(new Command.Halt(HaltTarget.ofAccount(account))), account);
        }
        assertRefused(
                operator.sendRequest(new AdminRequest.TransferPrimary(fixture.createOrigin(), 3)), "targetReplicaId 3");
    }

    @Test
    void killOvertakesLongCommandsWhoseRowsDoNotInterleave() {
        List<Client> clients = List.of(fixture.connect(Role.ADMIN_RISK), fixture.connect(Role.ADMIN_RISK));
        clients.forEach(Client::startLongCommand);

        long killIndex = operator.executeCommand(KILL).result().orElseThrow().journalIndex();

        for (Client client : clients) {
            CommandResult result = client.awaitReply().result().orElseThrow();
            assertThat(result.status()).isEqualTo(CommandResult.Status.APPLIED);
            assertThat(result.journalIndex()).isGreaterThan(killIndex);
        }
    }

    @Test
    void epochChangeMakesThePendingOutcomeUnknown() {
        operator.startLongCommand();

        gateway.changeEpoch(6);

        assertThat(operator.awaitReply().outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(operator.executeCommand(KILL).outcome()).isEqualTo(Outcome.DONE);
    }

    @Test
    void transferIsDoneOnlyOnItsTarget() {
        assertThat(requestTransfer(0)).isEqualTo(Outcome.DONE);
        assertThat(requestTransfer(1)).isEqualTo(Outcome.UNKNOWN);
        assertThat(gateway.replicaCalls).singleElement().asString().contains("transferPrimary 1", "desk");

        gateway.replicaReply = new CommandReply(false, "replica 2 is not a healthy, caught-up standby");
        assertThat(requestTransfer(2)).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void transferIsJournaledBeforeTheHandover() {
        AdminRequest request = new AdminRequest.TransferPrimary(fixture.createOrigin(), 1);
        operator.sendRequest(request);
        assertThat(gateway.lastEntry).contains("type=TRANSFER_PRIMARY", "targetId=1", "author='desk'|reason='test'");
    }

    @Test
    void retryOfASupersededVoterChangeIsRefusedInAnyEpoch() {
        AdminRequest request = new AdminRequest.ChangeVoters(fixture.createOrigin(), 3);
        assertThat(operator.sendRequest(request).outcome()).isEqualTo(Outcome.DONE);
        assertThat(operator.sendRequest(request).result().orElseThrow().isRetry())
                .isTrue();
        operator.sendRequest(new AdminRequest.ChangeVoters(fixture.createOrigin(), 3));
        gateway.replicaCalls.clear();

        assertRefused(operator.sendRequest(request), "superseded");
        fixture.becomePrimary(6);
        assertRefused(operator.sendRequest(request), "superseded");
        assertThat(gateway.replicaCalls).isEmpty();
    }

    @Test
    void repetitionsOfAVoterChangeAreJournaledOnceInAnEpoch() {
        AdminRequest request = new AdminRequest.ChangeVoters(fixture.createOrigin(), 3);
        gateway.replicaReply = new CommandReply(false, "replica 2 is not connected");
        assertThat(operator.sendRequest(request).outcome()).isEqualTo(Outcome.UNKNOWN);
        long recordIndex = gateway.engine.getAppliedIndex();

        assertThat(operator.sendRequest(request).message()).isEqualTo("replica 2 is not connected");
        gateway.replicaReply = new CommandReply(true, "the group has 3 voters");
        CommandResult result = operator.sendRequest(request).result().orElseThrow();

        assertThat(result.journalIndex()).isEqualTo(recordIndex);
        assertThat(gateway.engine.getAppliedIndex()).isEqualTo(recordIndex);
        assertThat(gateway.replicaCalls).hasSize(3);
    }

    @Test
    void viewKeyCannotWrapAChangeInAPageQuery() {
        assertRefused(fixture.connect(Role.ADMIN_VIEW).executeCommand(new Command.QueryPage(KILL, 0)), "not a query");
    }

    @Test
    void packedFileIsTheSameCommandAsItsRows() {
        Command command = new Command.ApplySymbols(AdminFixture.createSymbols(200));
        CommandOrigin origin = fixture.createOrigin();
        Client client = fixture.connect(Role.ADMIN_RISK);

        CommandResult result = client.sendRequest(new AdminRequest.Execute(origin, CommandEncoder.packFile(command)))
                .result()
                .orElseThrow();

        assertThat(result.affectedCount()).isEqualTo(200);
        assertThat(client.sendRequest(new AdminRequest.Execute(origin, command))
                        .result()
                        .orElseThrow()
                        .isRetry())
                .isTrue();
    }

    @Test
    void forceJoinStatesTheLossUntilItIsConfirmed() {
        gateway.changeEpoch(0);
        gateway.replicaReply = new CommandReply(true, "entries after index 9 may be lost");

        assertRefused(operator.sendRequest(new AdminRequest.ForceJoin(fixture.createOrigin(), false)), "after index 9");
        AdminRequest confirmed = new AdminRequest.ForceJoin(fixture.createOrigin(), true);
        assertThat(operator.sendRequest(confirmed)).isEqualTo(AdminReply.SECRET_REQUIRED);
        assertThat(fixture.connect(new Principal(Role.ADMIN_OPERATE, 3, Principal.SECRET_HOLDER_GENERATION))
                        .sendRequest(confirmed)
                        .outcome())
                .isEqualTo(Outcome.DONE);
        assertThat(gateway.replicaCalls).containsExactly("forceJoin isDryRun=true", "forceJoin isDryRun=false");
    }

    @Test
    void pipelinedRequestClosesOnlyItsConnection() {
        Client client = fixture.connect(Role.ADMIN_RISK);
        client.startLongCommand();
        client.channel.send(new AdminRequest.GetStatus());

        client.awaitClose();

        assertThat(client.connection.getRefusalReason()).isEqualTo(RefusalReason.MALFORMED_FRAME);
        assertThat(operator.executeCommand(KILL).outcome()).isEqualTo(Outcome.DONE);
    }

    private Outcome requestTransfer(int targetReplicaId) {
        return operator.sendRequest(new AdminRequest.TransferPrimary(fixture.createOrigin(), targetReplicaId))
                .outcome();
    }

    static void assertRefused(AdminReply reply, String expectedText) {
        assertThat(reply.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(reply.message()).contains(expectedText);
    }
}
