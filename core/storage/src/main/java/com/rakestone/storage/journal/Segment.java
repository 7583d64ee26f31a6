package com.rakestone.storage.journal;

import java.util.concurrent.atomic.AtomicLong;

/** A segment file whose header is written. Shared between threads. */
final class Segment {
    private final long number;
    private final SegmentHeader header;
    private final AtomicLong readableLength;

    Segment(long number, SegmentHeader header, long readableLength) {
        this.number = number;
        this.header = header;
        this.readableLength = new AtomicLong(readableLength);
    }

    long getNumber() {
        return number;
    }

    String getName() {
        return SegmentNames.getName(number);
    }

    SegmentHeader getHeader() {
        return header;
    }

    /** Returns the bytes written, or the file's length if that is unknown. Readers never buffer anything beyond it. */
    long getReadableLength() {
        return readableLength.get();
    }

    void setReadableLength(long length) {
        readableLength.setRelease(length);
    }
}
