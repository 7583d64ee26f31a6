package com.rakestone.peer.orders;

import com.rakestone.peer.aeron.AeronSettings;
import com.rakestone.peer.harness.ChildProcess;

/** The process of the media driver that the strategies and the venues share, as the clients of one host do. */
final class ClientDriver {
    private ClientDriver() {}

    public static void main(String[] arguments) {
        ChildProcess.initializeChild(arguments, AeronSettings.class).launchDriver(AeronSettings.CLIENT_DRIVER_ID);
        ChildProcess.reportReady();
    }
}
