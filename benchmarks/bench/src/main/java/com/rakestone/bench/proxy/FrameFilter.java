package com.rakestone.bench.proxy;

import com.rakestone.bench.support.DaemonThreads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.agrona.CloseHelper;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Forwards whole frames to a blocking socket, and withholds the selected types while its gate is closed. The withheld
 * bytes are bounded by the gateway's cap on unanswered venue requests.
 */
final class FrameFilter {
    private final WritableByteChannel target;
    private final Framing framing;
    private final Gate gate;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private final ExpandableArrayBuffer withheld = new ExpandableArrayBuffer();
    private int withheldLength;

    /** Delivers the withheld frames when the gate opens, since the relay thread may then be blocked in a read. */
    private @Nullable Thread deliveryThread;

    FrameFilter(WritableByteChannel target, Framing framing, Gate gate) {
        this.target = target;
        this.framing = framing;
        this.gate = gate;
    }

    /** Consumes the whole frames in {@code bytes}, whose position must be 0. Called by the relay thread only. */
    synchronized void forwardFrames(ByteBuffer bytes) throws IOException {
        boolean isWithholding = !gate.isOpen() || withheldLength > 0;
        int limit = bytes.limit();
        int offset = 0;
        int forwardedLength = 0;
        view.wrap(bytes);
        for (int length = framing.getFrameLength(view, offset, limit);
                length > 0;
                length = framing.getFrameLength(view, offset, limit)) {
            if (isWithholding && framing.isWithholdable(view, offset)) {
                withholdFrame(offset, length);
            } else {
                if (forwardedLength != offset) {
                    view.putBytes(forwardedLength, view, offset, length);
                }
                forwardedLength += length;
            }
            offset += length;
        }
        target.write(bytes.limit(forwardedLength));
        bytes.limit(limit).position(offset);
    }

    /** Waits until no frame is withheld, so that a close does not overtake them. Called by the relay thread only. */
    void awaitDelivery() {
        if (deliveryThread != null) {
            DaemonThreads.join(deliveryThread);
        }
    }

    private void withholdFrame(int offset, int length) {
        if (withheldLength == 0) {
            // If the destination has closed the connection, the frames are lost as they would be on a real network.
            deliveryThread = DaemonThreads.start("proxy-release", () -> CloseHelper.quietClose(this::deliverWhenOpen));
        }
        withheld.putBytes(withheldLength, view, offset, length);
        withheldLength += length;
    }

    private void deliverWhenOpen() throws IOException {
        gate.awaitOpen();
        synchronized (this) {
            ByteBuffer frames = ByteBuffer.wrap(withheld.byteArray(), 0, withheldLength);
            withheldLength = 0;
            target.write(frames);
        }
    }
}
