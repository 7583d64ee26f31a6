package com.rakestone.cli;

import com.rakestone.config.TextFiles;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RemovedSessionTest extends ClusterTestBase {
    @Test
    void reconcileFindsTheLedgerOfARemovedSession() {
        submitRestingOrder(1, 1).expectDone();
        run("day close").expectDone();
        String text = TextFiles.read(cluster.getConfigurationFile());
        TextFiles.write(
                cluster.getConfigurationFile(),
                text.replace("[[sessions]]\nid = 1\nvenue = \"ALPHA\"\ngroup = 1\n", ""));
        run("config apply").expectDone();
        openNextDay();

        run("reconcile --settle 0").expectDone().expectOutput("ALPHA");
    }
}
