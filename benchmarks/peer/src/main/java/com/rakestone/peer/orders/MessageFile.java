package com.rakestone.peer.orders;

import com.rakestone.peer.harness.MappedFiles;
import java.nio.file.Path;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/** A memory-mapped, append-only list of the messages that one participant sends or receives. It has one writer. */
final class MessageFile {
    private static final int COUNT_OFFSET = 0;
    private static final int HEADER_LENGTH = Message.LENGTH;

    private final UnsafeBuffer buffer;

    private MessageFile(UnsafeBuffer buffer) {
        this.buffer = buffer;
    }

    int getCount() {
        return buffer.getIntVolatile(COUNT_OFFSET);
    }

    void appendMessage(Message message) {
        int count = getCount();
        message.encodeTo(buffer, toOffset(count));
        buffer.putIntRelease(COUNT_OFFSET, count + 1);
    }

    Message readMessage(int index, Message target) {
        return target.decodeFrom(buffer, toOffset(index));
    }

    /** Checks the bound, because child processes disable Agrona's checks. */
    private int toOffset(int index) {
        return Objects.checkIndex(HEADER_LENGTH + index * Message.LENGTH, buffer.capacity());
    }

    /** Each participant has one file for each direction. */
    enum Direction {
        INBOX,
        OUTBOX;

        MessageFile createFile(Path directory, int participantIndex, long capacity) {
            long length = HEADER_LENGTH + capacity * Message.LENGTH;
            return new MessageFile(MappedFiles.createFile(getPath(directory, participantIndex), length));
        }

        MessageFile openFile(Path directory, int participantIndex) {
            return new MessageFile(MappedFiles.openFile(getPath(directory, participantIndex)));
        }

        private Path getPath(Path directory, int participantIndex) {
            return directory.resolve(this + "-" + participantIndex);
        }
    }
}
