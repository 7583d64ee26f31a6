package com.rakestone.gateway.session.link;

import com.rakestone.config.TradingHours;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochNanoClock;

/** Tells whether a venue is outside its trading hours. They change only between minutes, so one result serves for a minute. */
public final class VenueSchedule {
    private final TradingHours hours;
    private final EpochNanoClock wallClock;
    private long cachedMinute = -1;
    private boolean isClosed;

    public VenueSchedule(TradingHours hours, EpochNanoClock wallClock) {
        this.hours = hours;
        this.wallClock = wallClock;
    }

    public boolean isClosed() {
        if (hours.periods().isEmpty()) {
            return false;
        }
        long minute = TimeUnit.NANOSECONDS.toMinutes(wallClock.nanoTime());
        if (minute != cachedMinute) {
            cachedMinute = minute;
            isClosed = !hours.isOpenAt(Instant.ofEpochSecond(TimeUnit.MINUTES.toSeconds(minute)));
        }
        return isClosed;
    }
}
