package com.rakestone.peer.aeron;

import com.rakestone.peer.harness.ChildProcess;
import io.aeron.cluster.service.ClientSession;
import io.aeron.logbuffer.Header;
import java.io.IOException;
import org.agrona.DirectBuffer;

/** Returns each committed message to its sender. */
final class EchoService extends ServiceAdapter {
    public static void main(String[] arguments) throws IOException, InterruptedException {
        ChildProcess.initializeChild(arguments, ClusterNode.class).runNode(new EchoService());
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        sendMessage(session, buffer, offset, length);
    }
}
