package com.rakestone.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rakestone.bench.support.DaemonThreads;
import java.util.BitSet;
import java.util.OptionalInt;
import net.openhft.affinity.Affinity;
import org.junit.jupiter.api.Test;

class StrategyAffinityTest {
    @Test
    void childInheritsSubsetWithoutJournalCpuAndCallerKeepsItsCpus() {
        BitSet allowedCpus = Affinity.getAffinity();
        assumeTrue(allowedCpus.cardinality() >= 2);
        int journalCpu = allowedCpus.nextSetBit(0);

        BitSet childCpus = new BitSet();
        new StrategyAffinity(OptionalInt.of(journalCpu))
                .execute(() -> childCpus.or(
                        DaemonThreads.submit("child", Affinity::getAffinity).join()));

        assertThat(childCpus.stream())
                .hasSizeBetween(1, allowedCpus.cardinality() / 2)
                .isSubsetOf(allowedCpus.stream().boxed().toList())
                .doesNotContain(journalCpu);
        assertThat(Affinity.getAffinity()).isEqualTo(allowedCpus);
    }
}
