package com.rakestone.legacy.v4.engine;

import com.rakestone.legacy.v4.engine.api.KeyIdentity;
import com.rakestone.legacy.v4.protocol.Frame;
import com.rakestone.legacy.v4.protocol.sbe.AuthenticatedCommandEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.CommandEntryDecoder;
import java.util.Optional;
import org.agrona.DirectBuffer;

/** The two journal entries of an admin command: with and without the key that authenticated it. */
public final class CommandFrames {
    private static final int KEY_LENGTH = AuthenticatedCommandEntryDecoder.BLOCK_LENGTH;

    private CommandFrames() {}

    public static boolean isCommand(int entryType) {
        return entryType == CommandEntryDecoder.TEMPLATE_ID
                || entryType == AuthenticatedCommandEntryDecoder.TEMPLATE_ID;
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
