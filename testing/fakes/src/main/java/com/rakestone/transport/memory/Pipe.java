package com.rakestone.transport.memory;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** One direction of a connection. An empty segment marks the end of the stream. */
final class Pipe {
    private record Segment(long arrivalTimeNs, ByteBuffer bytes) {}

    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private final Link link;
    private final int capacity;
    private final StreamObserver observer;
    private final long openTimeNs;
    private int byteCount;
    boolean isReset;
    boolean isReaderClosed;

    Pipe(Link link, int capacity, StreamObserver observer) {
        this.observer = observer;
        this.link = link;
        this.capacity = capacity;
        openTimeNs = link.computeArrivalTimeNs();
    }

    boolean isReachable() {
        return link.hasDelivered(openTimeNs);
    }

    boolean hasDeliveredSegment() {
        return !segments.isEmpty() && link.hasDelivered(segments.element().arrivalTimeNs());
    }

    int countDeliveredBytes() {
        return segments.stream()
                .takeWhile(segment -> link.hasDelivered(segment.arrivalTimeNs()))
                .mapToInt(segment -> segment.bytes().remaining())
                .sum();
    }

    int write(ByteBuffer source) {
        byte[] bytes = new byte[Math.min(source.remaining(), capacity - byteCount)];
        if (bytes.length > 0) {
            source.get(bytes);
            appendSegment(bytes);
            observer.onWrite(bytes);
        }
        return bytes.length;
    }

    void writeEndOfStream() {
        appendSegment(new byte[0]);
    }

    int read(ByteBuffer destination) {
        int readCount = 0;
        while (destination.hasRemaining() && hasDeliveredSegment()) {
            ByteBuffer bytes = segments.element().bytes();
            if (bytes.capacity() == 0) {
                return readCount > 0 ? readCount : -1;
            }
            int length = Math.min(bytes.remaining(), destination.remaining());
            destination.put(bytes.slice().limit(length));
            if (!bytes.position(bytes.position() + length).hasRemaining()) {
                segments.remove();
            }
            byteCount -= length;
            readCount += length;
            observer.onRead(length);
        }
        return readCount;
    }

    private void appendSegment(byte[] bytes) {
        segments.add(new Segment(link.computeArrivalTimeNs(), ByteBuffer.wrap(bytes)));
        byteCount += bytes.length;
    }
}
