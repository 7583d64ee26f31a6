package com.rakestone.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClearBreaksCommandTest {
    @Test
    void groupThatAppliesTheCommandAndReportsNoStateHasAnUnknownOutcome() {
        AtomicInteger nextPort = new AtomicInteger(7000);
        ClusterConfiguration configuration = new ClusterBuilder()
                .build(42, Path.of("/cluster"), () -> new Address("host", nextPort.getAndIncrement()));
        GroupStatus group = GroupStatus.evaluate(
                1,
                IntStream.range(0, 3)
                        .mapToObj(replicaId -> ReplicaStatus.ofUnreachable(replicaId, "no reply before the timeout"))
                        .toList());

        int exitCode = ClearBreaksCommand.reportRemainingBreaks(
                ClusterStatus.evaluate(configuration, List.of(group)), ExitCodes.DONE, new Report());

        assertThat(exitCode).isEqualTo(ExitCodes.UNKNOWN_OUTCOME);
    }
}
