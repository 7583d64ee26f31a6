package com.rakestone.gateway.adapters.ouch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The packets of SoupBinTCP 3.0. Each has a 16-bit length, which excludes itself, a type, and a payload. */
final class SoupBinTcp {
    static final int HEADER_LENGTH = 3;
    static final int MAX_PACKET_LENGTH = Short.BYTES + Character.MAX_VALUE;

    // From the server.
    static final int DEBUG = '+';
    static final int LOGIN_ACCEPTED = 'A';
    static final int LOGIN_REJECTED = 'J';
    static final int SEQUENCED_DATA = 'S';
    static final int SERVER_HEARTBEAT = 'H';
    static final int END_OF_SESSION = 'Z';

    // From the client.
    static final int UNSEQUENCED_DATA = 'U';
    static final int CLIENT_HEARTBEAT = 'R';
    static final int LOGOUT_REQUEST = 'O';
    private static final int LOGIN_REQUEST = 'L';

    static final int NOT_AUTHORIZED = 'A';
    static final int SESSION_NOT_AVAILABLE = 'S';

    static final int SESSION_LENGTH = 10;
    private static final int SEQUENCE_LENGTH = 20;
    private static final Pattern LOGIN_ACCEPTANCE = Pattern.compile("[ -~]{10}(?=.{20}$) *0*([0-9]{1,18}) *");

    /** {@code session} has the padding with which the server sent it. */
    record Acceptance(String session, long sequence) {}

    private SoupBinTcp() {}

    /** Writes the header of a packet whose payload ends at {@code endOffset}, and returns that. */
    static int putHeader(byte[] bytes, int offset, int type, int endOffset) {
        Wire.putShort(bytes, offset, endOffset - offset - Short.BYTES);
        bytes[offset + Short.BYTES] = (byte) type;
        return endOffset;
    }

    static int putEmptyPacket(byte[] bytes, int offset, int type) {
        return putHeader(bytes, offset, type, offset + HEADER_LENGTH);
    }

    /** A server ignores this packet. Returns the offset after it. */
    static int putDebugText(byte[] bytes, int offset, String text) {
        return putTextPacket(bytes, offset, DEBUG, text);
    }

    /** Returns the offset after the packet. An empty {@code session} is the server's current one. */
    static int putLoginRequest(
            byte[] bytes, int offset, String username, String password, String session, long sequence) {
        return putTextPacket(
                bytes,
                offset,
                LOGIN_REQUEST,
                String.format(Locale.ROOT, "%-6s%-10s%10s%20d", username, password, session, sequence));
    }

    private static int putTextPacket(byte[] bytes, int offset, int type, String text) {
        System.arraycopy(text.getBytes(US_ASCII), 0, bytes, offset + HEADER_LENGTH, text.length());
        return putHeader(bytes, offset, type, offset + HEADER_LENGTH + text.length());
    }

    /** Returns null if the payload of a Login Accepted is invalid. */
    static @Nullable Acceptance decodeAcceptance(byte[] bytes, int offset, int length) {
        if (length != SESSION_LENGTH + SEQUENCE_LENGTH) {
            return null;
        }
        String payload = new String(bytes, offset, length, US_ASCII);
        Matcher matcher = LOGIN_ACCEPTANCE.matcher(payload);
        return matcher.matches()
                ? new Acceptance(payload.substring(0, SESSION_LENGTH), Math.max(1, Long.parseLong(matcher.group(1))))
                : null;
    }
}
