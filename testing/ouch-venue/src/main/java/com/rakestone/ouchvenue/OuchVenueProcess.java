package com.rakestone.ouchvenue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.TradingDays;
import com.rakestone.venue.VenueProcess;
import com.rakestone.venue.VenueSizes;
import java.time.LocalDate;
import java.time.ZoneOffset;

/** Runs a configured OUCH venue on real sockets and files. Its SoupBinTCP session never ends. */
public final class OuchVenueProcess {
    private OuchVenueProcess() {}

    public static VenueProcess start(ClusterConfiguration configuration, String venueName) {
        VenueConfiguration venue = configuration.getVenue(venueName);
        OuchVenueOptions options = createOptions(configuration, venueName);
        return VenueProcess.start(
                configuration,
                venueName,
                (context, disk, random, startUnixTimeNs) -> new OuchVenueAgent(
                        options,
                        venue.address().toBindAddress(venue.bindHost()),
                        context,
                        disk,
                        random,
                        startUnixTimeNs));
    }

    static OuchVenueOptions createOptions(ClusterConfiguration configuration, String venueName) {
        return OuchVenueOptions.create(
                configuration, venueName, TradingDays.fromDate(LocalDate.now(ZoneOffset.UTC)), VenueSizes.DEFAULTS);
    }
}
