package com.rakestone.gateway;

import com.rakestone.gateway.admin.InitialData;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.metadata.SyncMarker;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochNanoClock;

/** The clocks, network, disks and threads of a gateway: real ones in a process, simulated ones in the simulator. */
public record GatewayEnvironment(
        StageThreads threads,
        EpochNanoClock wallClock,
        Disk disk,
        Disk archiveDisk,
        SyncMarker syncMarker,
        VenueProtocol venueProtocol,
        Supplier<InitialData> initialData) {}
