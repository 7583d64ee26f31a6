package com.rakestone.engine;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.VenueQueue;
import java.util.Arrays;

/** Replaces the engine tests' class of this name: the released engine encodes venue frames itself. */
final class RequestFrames {
    private RequestFrames() {}

    static byte[] encodeRequest(VenueQueue queue, long number, ReferenceSnapshot referenceData) {
        byte[] frame = new byte[VenueQueue.MAX_FRAME_LENGTH];
        return Arrays.copyOf(frame, queue.encodeRequest(number, frame));
    }
}
