package com.rakestone.transport;

import org.agrona.DirectBuffer;

/** Receives frames. The buffer is valid only during the call. */
@FunctionalInterface
public interface FrameHandler {
    /**
     * Handles one frame.
     *
     * @param offset the offset of the frame's body
     * @param length the length of the body, which the handler must check before it decodes
     * @return false to leave the frame unconsumed and end the poll (back-pressure)
     */
    boolean onFrame(int type, DirectBuffer buffer, int offset, int length);
}
