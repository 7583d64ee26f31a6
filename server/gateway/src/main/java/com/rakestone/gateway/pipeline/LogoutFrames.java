package com.rakestone.gateway.pipeline;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.LogoutDecoder;
import com.rakestone.protocol.sbe.LogoutEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the Logout frame, which both the engine stage and the strategy stages send. */
public final class LogoutFrames {
    private LogoutFrames() {}

    public static LogoutReason getReason(DirectBuffer buffer, int frameOffset) {
        return new LogoutDecoder()
                .wrap(buffer, frameOffset + Frame.HEADER_LENGTH, LogoutDecoder.BLOCK_LENGTH, 0)
                .reason();
    }

    /** Returns a buffer that holds exactly the frame, header included. */
    public static DirectBuffer encodeFrame(long epoch, LogoutReason reason, String detail) {
        MutableDirectBuffer buffer = new ExpandableArrayBuffer();
        int bodyLength = new LogoutEncoder()
                .wrap(buffer, Frame.HEADER_LENGTH)
                .epoch(epoch)
                .reason(reason)
                .detail(detail)
                .encodedLength();
        Frame.putHeader(buffer, 0, LogoutEncoder.TEMPLATE_ID, bodyLength);
        return new UnsafeBuffer(buffer, 0, Frame.HEADER_LENGTH + bodyLength);
    }
}
