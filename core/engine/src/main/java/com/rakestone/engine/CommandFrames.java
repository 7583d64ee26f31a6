package com.rakestone.engine;

import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.AuthenticatedCommandEntryDecoder;
import com.rakestone.protocol.sbe.AuthenticatedCommandEntryEncoder;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The two journal entries of an admin command: with and without the key that authenticated it. */
public final class CommandFrames {
    private static final int KEY_LENGTH = AuthenticatedCommandEntryDecoder.BLOCK_LENGTH;

    private CommandFrames() {}

    public static boolean isCommand(int entryType) {
        return entryType == CommandEntryDecoder.TEMPLATE_ID
                || entryType == AuthenticatedCommandEntryDecoder.TEMPLATE_ID;
    }

    /** Adds {@code key} to the frame of a CommandEntry. Returns any other frame unchanged. */
    public static byte[] addKey(byte[] frame, KeyIdentity key) {
        if (Frame.getType(frame, 0) != CommandEntryDecoder.TEMPLATE_ID) {
            return frame;
        }
        int commandLength = frame.length - Frame.HEADER_LENGTH;
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[frame.length + KEY_LENGTH]);
        int offset =
                Frame.putHeader(buffer, 0, AuthenticatedCommandEntryEncoder.TEMPLATE_ID, KEY_LENGTH + commandLength);
        new AuthenticatedCommandEntryEncoder()
                .wrap(buffer, offset)
                .role(key.role())
                .keyId(key.id())
                .generation(key.generation())
                .keyName(key.name());
        buffer.putBytes(offset + KEY_LENGTH, frame, Frame.HEADER_LENGTH, commandLength);
        return buffer.byteArray();
    }

    public static Optional<KeyIdentity> decodeKey(DirectBuffer buffer, int frameOffset) {
        if (getKeyLength(Frame.getType(buffer, frameOffset)) == 0) {
            return Optional.empty();
        }
        AuthenticatedCommandEntryDecoder key =
                new AuthenticatedCommandEntryDecoder().wrap(buffer, frameOffset + Frame.HEADER_LENGTH, KEY_LENGTH, 0);
        return Optional.of(new KeyIdentity(key.role(), key.keyId(), key.generation(), key.keyName()));
    }

    public static CommandEntryDecoder decodeCommand(DirectBuffer buffer, int frameOffset) {
        int offset = frameOffset + Frame.HEADER_LENGTH + getKeyLength(Frame.getType(buffer, frameOffset));
        return new CommandEntryDecoder().wrap(buffer, offset, CommandEntryDecoder.BLOCK_LENGTH, 0);
    }

    /** Returns how many bytes precede the CommandEntry in the body of a command. */
    public static int getKeyLength(int entryType) {
        return entryType == AuthenticatedCommandEntryDecoder.TEMPLATE_ID ? KEY_LENGTH : 0;
    }
}
