package com.rakestone.peer.aeron;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The kinds of polling thread in a media driver or a member, apart from the archive's recorder. */
public enum AeronThread {
    CONDUCTOR(AeronSettings.DRIVER_COUNT),
    SENDER(AeronSettings.DRIVER_COUNT),
    RECEIVER(AeronSettings.DRIVER_COUNT),
    CONSENSUS(AeronSettings.MEMBER_COUNT),
    SERVICE(AeronSettings.MEMBER_COUNT);

    private final int instanceCount;

    AeronThread(int instanceCount) {
        this.instanceCount = instanceCount;
    }

    String formatName(int driverId) {
        return name().toLowerCase(Locale.ROOT) + "-" + driverId;
    }

    public List<String> listNames() {
        return IntStream.range(0, instanceCount).mapToObj(this::formatName).toList();
    }
}
