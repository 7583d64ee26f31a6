package com.rakestone.gateway;

import com.rakestone.gateway.admin.InitialData;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.metadata.SyncMarker;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochNanoClock;

/**
 * The clocks, network, disks and threads of a gateway: real ones in a process, simulated ones in the simulator.
 *
 * @param hostAlarms the alarms that arise outside the stages; it must not block
 */
public record GatewayEnvironment(
        StageThreads threads,
        EpochNanoClock wallClock,
        Disk disk,
        Disk archiveDisk,
        SyncMarker syncMarker,
        VenueProtocol venueProtocol,
        Supplier<InitialData> initialData,
        Supplier<List<String>> hostAlarms) {}
