package com.rakestone.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MalformedAdminRequestTest {
    static Stream<Command> listMalformedCommands() {
        Capacities capacities = new Capacities(Integer.MAX_VALUE, 64, 4, 4, 4, 16, 64, 16, 500);
        return Stream.of(
                new Command.PackedFile(CommandType.APPLY_SYMBOLS, 0, 1, "eJz7_x8AAv8B_w=="),
                new Command.QueryTopologyChange(new Topology(
                        Topology.RULES_VERSION,
                        capacities,
                        List.of(new Topology.Session(1, 1, "ALPHA")),
                        List.of(),
                        List.of(),
                        Topology.Sharing.SINGLE_GROUP)));
    }

    @ParameterizedTest
    @MethodSource("listMalformedCommands")
    void malformedCommandIsRefusedAndTheNextOneIsApplied(Command command, @TempDir Path directory) {
        AdminFixture fixture = new AdminFixture(directory);
        fixture.becomePrimary(1);
        AdminFixture.Client operator = fixture.connect(Role.ADMIN_OPERATE);
        long appliedIndex = fixture.gateway.engine.getAppliedIndex();

        assertThat(operator.executeCommand(command).outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(fixture.gateway.engine.getAppliedIndex()).isEqualTo(appliedIndex);
        assertThat(operator.executeCommand(new Command.Kill(HaltTarget.FIRM)).outcome())
                .isEqualTo(Outcome.DONE);
    }
}
