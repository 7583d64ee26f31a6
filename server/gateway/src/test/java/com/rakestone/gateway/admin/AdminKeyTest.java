package com.rakestone.gateway.admin;

import static com.rakestone.gateway.admin.AdminAgentTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.gateway.admin.AdminFixture.Client;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Principal;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminKeyTest {
    private static final Command KILL = new Command.Kill(HaltTarget.FIRM);
    private static final Command REPLACE_RISK_KEY =
            new Command.ReplaceKey(new KeyIdentity(Role.ADMIN_RISK, 2, 1, "risk"));

    private AdminFixture fixture;
    private Client operator;

    @BeforeEach
    void connectOperator(@TempDir Path directory) {
        fixture = new AdminFixture(directory);
        operator = fixture.connect(Role.ADMIN_OPERATE);
    }

    @Test
    void replicaWithoutAJournalAcceptsOnlyTheKeysOfItsFile() {
        assertKeyIsRefused(fixture.connect(new Principal(Role.ADMIN_RISK, 2, 0)), "is revoked");
        assertKeyIsRefused(fixture.connect(new Principal(Role.ADMIN_OPERATE, 2, 1)), "not in the cluster's admin_keys");
    }

    @Test
    void revocationClosesOpenAndLaterConnections() {
        fixture.becomePrimary(3);
        Client client = fixture.connect(Role.ADMIN_RISK);

        operator.executeCommand(REPLACE_RISK_KEY);

        assertKeyIsRefused(client, "is revoked");
        assertKeyIsRefused(fixture.connect(Role.ADMIN_RISK), "is revoked");
    }

    @Test
    void replicaThatMayLackARevocationWithholdsTheGroupsState() {
        AdminReply reply = fixture.connect(Role.ADMIN_VIEW).sendRequest(new AdminRequest.GetStatus());

        assertThat(reply.status().flatMap(ReplicaStatus::engine)).isEmpty();
    }

    @Test
    void revocationOvertakesAFileOfTheRevokedKey() {
        fixture.becomePrimary(3);
        Client client = fixture.connect(Role.ADMIN_RISK);
        client.startLongCommand();

        operator.executeCommand(REPLACE_RISK_KEY);

        assertKeyIsRefused(client, "key risk:ADMIN_RISK:2:1 is revoked");
    }

    @Test
    void keyThatRevokesItselfGetsTheOutcome() {
        fixture.becomePrimary(3);
        Command command = new Command.ReplaceKey(new KeyIdentity(Role.ADMIN_OPERATE, 3, 1, "operate"));

        assertThat(operator.executeCommand(command).outcome()).isEqualTo(Outcome.DONE);
        operator.awaitClose();
    }

    @Test
    void removedViewKeyIsRefusedOnTheAdminPortAndOverHttp() {
        fixture.becomePrimary(3);
        Client viewer = fixture.connect(Role.ADMIN_VIEW);
        AdminAuthorizer authorizer =
                new AdminAuthorizer(fixture.configuration, fixture.secret, fixture.gateway::getReferenceData);
        String bearerToken = fixture.secret
                .deriveCredential(new Principal(Role.ADMIN_VIEW, 1, 1))
                .format();
        assertThat(authorizer.isViewKey(bearerToken)).isTrue();

        operator.executeCommand(new Command.ApplyKeys(GroupCommands.listKeys(fixture.configuration).stream()
                .filter(key -> key.role() != Role.ADMIN_VIEW)
                .toList()));

        assertKeyIsRefused(viewer, "is revoked");
        assertThat(authorizer.isViewKey(bearerToken)).isFalse();
    }

    @Test
    void haltRecordsTheAuthenticatedKeyBesideTheAuthor() {
        fixture.becomePrimary(3);

        fixture.connect(new Principal(Role.ADMIN_RISK, 2, 4)).executeCommand(KILL);

        assertThat(fixture.gateway
                        .engine
                        .getSummary()
                        .halts()
                        .get(0)
                        .attribution()
                        .describeAuthor())
                .isEqualTo("desk (key risk:ADMIN_RISK:2:4)");
        assertThat(fixture.gateway.lastEntry).startsWith("CommandEntry ").endsWith("|key=risk:ADMIN_RISK:2:4");
    }

    private static void assertKeyIsRefused(Client client, String expectedText) {
        assertRefused(client.awaitReply(), expectedText);
        client.awaitClose();
    }
}
