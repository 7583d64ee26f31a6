package com.rakestone.fuzz;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.HelloEncoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.WireFrame;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Records real traffic after the handshake, as seeds that stay valid when a schema changes. */
final class FrameRecorder implements ClusterListener {
    private final Predicate<WireFrame> filter;
    private final Map<String, ByteArrayOutputStream> streams = new TreeMap<>();

    FrameRecorder(Predicate<WireFrame> filter) {
        this.filter = filter;
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (frame.type() < HelloEncoder.TEMPLATE_ID && filter.test(frame)) {
            byte[] bytes = new byte[Frame.HEADER_LENGTH + frame.length()];
            frame.buffer().getBytes(frame.offset() - Frame.HEADER_LENGTH, bytes);
            streams.computeIfAbsent(frame.source() + " " + frame.destination(), key -> new ByteArrayOutputStream())
                    .writeBytes(bytes);
        }
    }

    Stream<byte[]> getStreams() {
        return streams.values().stream().map(ByteArrayOutputStream::toByteArray);
    }
}
