package com.rakestone.peer.floor;

import com.rakestone.peer.harness.LoadSettings;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.IdleStrategy;

/**
 * The settings of one process.
 *
 * @param targetPorts for the client, the primary's port; for the primary, the sink's and then the standbys'
 */
record FloorSettings(
        LoadSettings load,
        Role role,
        Path dataDirectory,
        Path timestampDirectory,
        List<Integer> targetPorts,
        int clientIndex,
        int clientCount) {
    /** Pins the calling thread as the process's network thread, and returns its idle strategy. */
    IdleStrategy prepareNetworkThread() {
        load.cpus().pinThread(role.name());
        return load.cpus().createIdleStrategy(role.name());
    }

    StageTimestamps createTimestamps(Stage stage) {
        return StageTimestamps.create(timestampDirectory, stage, role.replicaIndex, load.countMessages());
    }

    /** The processes of a run. */
    enum Role {
        SINK(FloorSink.class, 0),
        FIRST_STANDBY(FloorStandby.class, 1),
        SECOND_STANDBY(FloorStandby.class, 2),
        PRIMARY(FloorPrimary.class, 0),
        CLIENT(FloorClient.class, 0);

        final Class<?> mainClass;
        final int replicaIndex;

        Role(Class<?> mainClass, int replicaIndex) {
            this.mainClass = mainClass;
            this.replicaIndex = replicaIndex;
        }
    }
}
