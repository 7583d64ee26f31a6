package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.sbe.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyTest {
    private static final KeyIdentity STRATEGY = new KeyIdentity(Role.STRATEGY, 1, 1, "");
    private static final KeyIdentity DESK = new KeyIdentity(Role.ADMIN_RISK, 1, 1, "desk");
    private static final KeyIdentity DEMOTED_DESK = new KeyIdentity(Role.ADMIN_VIEW, 1, 1, "desk");
    private static final KeyIdentity OPERATOR = new KeyIdentity(Role.ADMIN_OPERATE, 2, 1, "operator");

    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void applyInitialKeys() {
        applyKeys(STRATEGY, DESK, OPERATOR);
    }

    @Test
    void replacementFromAnOutdatedFileRevokesTheCurrentGeneration() {
        assertThat(replaceKey(STRATEGY)).isEqualTo(2);
        assertThat(replaceKey(STRATEGY)).isEqualTo(3);
        assertThat(replaceKey(DESK)).isEqualTo(2);
    }

    @Test
    void replacementCoversAGenerationThatWasUsedButNeverApplied() {
        assertThat(canHalt(DESK.withGeneration(5))).isTrue();

        assertThat(replaceKey(DESK)).isEqualTo(6);
    }

    @Test
    void replacementCoversEveryRoleOfAnAdminKey() {
        replaceKey(DEMOTED_DESK);

        assertThat(canHalt(DESK)).isFalse();
    }

    @Test
    void retryWithTheRaisedGenerationKeepsTheReplacementValid() {
        fixture.sendCommand(7, new Command.ReplaceKey(DESK));

        CommandResult retry = fixture.sendCommand(7, new Command.ReplaceKey(DESK.withGeneration(2)));

        assertThat(retry.affectedCount()).isEqualTo(2);
        assertThat(canHalt(DESK.withGeneration(2))).isTrue();
    }

    @Test
    void replacementUnderAChangedIdIsRefused() {
        Command command = new Command.ReplaceKey(new KeyIdentity(Role.ADMIN_RISK, 9, 1, "desk"));

        assertThat(fixture.sendCommand(command).detail()).contains("has id 1 in the cluster, but 9 in the file");
    }

    @Test
    void demotionRevokesTheKeyOfTheEarlierRole() {
        assertThat(applyKeys(STRATEGY, DEMOTED_DESK, OPERATOR).affectedCount()).isOne();

        assertThat(canHalt(DESK)).isFalse();
    }

    @Test
    void removedKeyReturnsOnlyInALaterGeneration() {
        applyKeys(DESK, OPERATOR);

        assertThat(applyKeys(STRATEGY, DESK, OPERATOR).detail()).contains("STRATEGY:1:1", "key_generation to 2");
        assertThat(applyKeys(STRATEGY.withGeneration(2), DESK, OPERATOR).status())
                .isEqualTo(CommandResult.Status.APPLIED);
    }

    @Test
    void outdatedListRestoresNoGeneration() {
        replaceKey(DESK);

        assertThat(applyKeys(STRATEGY, DESK, OPERATOR).status()).isEqualTo(CommandResult.Status.APPLIED);
        assertThat(canHalt(DESK)).isFalse();
    }

    @Test
    void lastOperateKeyCannotBeRemoved() {
        assertThat(applyKeys(STRATEGY, DESK).detail()).contains("no key with role operate");
        assertThat(canHalt(OPERATOR)).isTrue();
    }

    private CommandResult applyKeys(KeyIdentity... keys) {
        return fixture.sendCommand(new Command.ApplyKeys(List.of(keys)));
    }

    private long replaceKey(KeyIdentity key) {
        return fixture.applyCommand(new Command.ReplaceKey(key)).affectedCount();
    }

    private boolean canHalt(KeyIdentity key) {
        CommandEncoder.encodeFrames(99, "ana", "", new Command.Halt(HaltTarget.FIRM))
                .forEach(frame -> fixture.applyFrame(CommandFrames.addKey(frame, key)));
        return !fixture.engine.getSummary().halts().isEmpty();
    }
}
