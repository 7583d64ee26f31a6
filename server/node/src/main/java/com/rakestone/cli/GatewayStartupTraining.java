package com.rakestone.cli;

import com.rakestone.cli.node.NodeLibraries;
import com.rakestone.cli.node.TrainingGateway;
import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.warmup.SnapshotWarmUp;
import com.rakestone.warmup.WarmUp;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** Loads the classes that a restarting gateway needs. The launcher runs it to create a class data archive. */
public final class GatewayStartupTraining {
    private GatewayStartupTraining() {}

    public static void main(String[] arguments) {
        NodeLibraries.loadAsync().join();
        Set<VenueProtocolName> protocols = Set.of(VenueProtocolName.values());
        // From JDK 25, the archive keeps the profiles of the methods that this makes hot.
        SnapshotWarmUp.loadSnapshots();
        WarmUp.startReplay(protocols, () -> false).join();
        WarmUp.start(Duration.ofSeconds(1), Layout.SHARED, protocols, false, () -> false)
                .join();
        try {
            TrainingGateway.startAndStop();
        } catch (IOException | RuntimeException failure) {
            // As without a writable temporary directory. The archive then only lacks these classes.
            System.err.println("The training gateway did not start: " + failure);
        }
        GatewayMain.main(new String[] {"gateway", "--help"});
    }
}
