package com.rakestone.client;

import org.agrona.DirectBuffer;

/** Replaces the IllegalAccessError that Agrona's buffers throw on a JVM without the required option. */
final class JvmRequirements {
    private static final String UNSAFE_PACKAGE = "jdk.internal.misc";

    private JvmRequirements() {}

    static void requireUnsafeAccess() {
        Module agrona = DirectBuffer.class.getModule();
        if (!Object.class.getModule().isExported(UNSAFE_PACKAGE, agrona)) {
            throw new IllegalStateException("The Rakestone client needs this JVM option: --add-opens=java.base/"
                    + UNSAFE_PACKAGE + "=" + (agrona.isNamed() ? agrona.getName() : "ALL-UNNAMED"));
        }
    }
}
