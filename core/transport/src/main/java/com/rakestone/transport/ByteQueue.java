package com.rakestone.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A bounded queue of bytes that are contiguous from {@code head} to {@code tail}. */
final class ByteQueue {
    final UnsafeBuffer buffer;
    int head;
    int tail;
    private ByteBuffer storage;

    ByteQueue(int capacity) {
        storage = ByteBuffer.allocate(capacity);
        buffer = new UnsafeBuffer(storage);
    }

    int size() {
        return tail - head;
    }

    /** Moves the content into {@code replacement}. */
    void replaceStorage(ByteBuffer replacement) {
        replacement.clear().put(getContent());
        storage = replacement;
        buffer.wrap(replacement);
        tail = size();
        head = 0;
    }

    /** Returns whether {@code length} bytes fit after the tail, compacting the content if that makes them fit. */
    boolean ensureSpace(int length) {
        if (length > buffer.capacity() - size()) {
            return false;
        }
        if (length > buffer.capacity() - tail) {
            compact();
        }
        return true;
    }

    int readFrom(Socket socket) throws IOException {
        compact();
        int byteCount = socket.read(storage.clear().position(tail));
        tail = storage.position();
        return byteCount;
    }

    int writeTo(Socket socket) throws IOException {
        int byteCount = socket.write(getContent());
        head += byteCount;
        if (head == tail) {
            clear();
        }
        return byteCount;
    }

    void clear() {
        head = 0;
        tail = 0;
    }

    private void compact() {
        if (head > 0) {
            tail = getContent().compact().position();
            head = 0;
        }
    }

    private ByteBuffer getContent() {
        return storage.limit(tail).position(head);
    }
}
