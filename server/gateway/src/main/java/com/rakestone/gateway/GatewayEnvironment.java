package com.rakestone.gateway;

import com.rakestone.gateway.admin.InitialData;
import com.rakestone.gateway.session.VenueProtocolSelector;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.metadata.SyncMarker;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochNanoClock;

/**
 * The clocks, network, disks and threads of a gateway: real ones in a process, simulated ones in the simulator.
 *
 * @param hostAlarms the alarms that arise outside the stages; it must not block
 * @param isCertificateRefused whether clients refuse the certificate of this gateway; it must not block
 */
public record GatewayEnvironment(
        StageThreads threads,
        EpochNanoClock wallClock,
        Disk disk,
        Disk archiveDisk,
        SyncMarker syncMarker,
        VenueProtocolSelector venueProtocols,
        Supplier<InitialData> initialData,
        Supplier<List<String>> hostAlarms,
        BooleanSupplier isCertificateRefused) {}
