package com.rakestone.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.bench.TestConfigurations;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Layout;
import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultFileTest {
    @TempDir
    Path directory;

    @Test
    void faultsAreSortedAndResolvedToTheGroupOfTheirVenue() {
        List<Fault> faults = readFaults(Layout.PER_VENUE, "900,kill_all,ALL,5\r\n100,PAUSE,standby:CHARLIE,7\r\n");

        assertThat(faults)
                .containsExactly(
                        new Fault(
                                100,
                                FaultAction.PAUSE,
                                new FaultTarget(FaultTarget.TargetRole.STANDBY, "CHARLIE", 3),
                                7),
                        new Fault(900, FaultAction.KILL_ALL, FaultTarget.ALL, 5));
        assertThat(faults).extracting(fault -> fault.target().toString()).containsExactly("standby:CHARLIE", "all");
    }

    @Test
    void groupColumnSelectsAmongTheGroupsOfAVenue() {
        assertThat(readFaults(Layout.PER_ACCOUNT, "1,KILL,primary:ALPHA,1\n2,KILL,primary:ALPHA,1,2"))
                .extracting(fault -> fault.target().groupId())
                .containsExactly(1, 2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1,EXPLODE,all,1 | action 'EXPLODE' is not one of",
                "1,KILL,leader:ALPHA,1 | target 'leader:ALPHA' is not primary:VENUE",
                "1,KILL,primary:ECHO,1 | target 'primary:ECHO' names none of the venues",
                "1,KILL,primary:ALPHA,-1 | duration_us '-1' must be at least 0",
                "1,KILL,primary:ALPHA,1,2 | group '2' is not one of the groups [1]",
                "1,TRANSFER_PRIMARY,all,1 | target 'all' must be primary:VENUE"
            })
    void invalidRowNamesTheFileLineColumnAndValue(String row, String expectedMessage) {
        assertThatThrownBy(() -> readFaults(Layout.SHARED, row))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("faults.csv: line 2: " + expectedMessage);
    }

    private List<Fault> readFaults(Layout layout, String rows) {
        Path file = directory.resolve("faults.csv");
        TextFiles.write(file, "time_us,action,target,duration_us,group\n" + rows);
        return FixedSchedule.read(file, TestConfigurations.create(new ClusterBuilder().layout(layout)))
                .faults();
    }
}
