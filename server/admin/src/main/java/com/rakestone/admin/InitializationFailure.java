package com.rakestone.admin;

import com.rakestone.admin.status.ClusterStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The alarm of a new group that has refused its configuration. It lasts until an operator corrects the files. */
public final class InitializationFailure {
    private static final String PREFIX = "cannot initialize group ";

    private InitializationFailure() {}

    public static String formatAlarm(int groupId, @Nullable String detail) {
        return PREFIX + groupId + ": " + detail;
    }

    public static Optional<String> findReason(ClusterStatus status) {
        return status.reasons().stream()
                .filter(reason -> reason.contains(PREFIX))
                .findFirst();
    }
}
