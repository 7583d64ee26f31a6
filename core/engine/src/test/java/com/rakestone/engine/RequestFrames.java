package com.rakestone.engine;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueRequestCodec;
import java.util.Arrays;

final class RequestFrames {
    private RequestFrames() {}

    /** Returns an unanswered request as the simulated venue receives it. */
    static byte[] encodeRequest(VenueQueue queue, long number, ReferenceSnapshot referenceData) {
        long[] words = RequestRecord.allocateRecords(1);
        queue.copyRequest(number, words, 0);
        byte[] frame = new byte[VenueRequestCodec.MAX_FRAME_LENGTH];
        VenueRequestCodec codec = new VenueRequestCodec(referenceData.accounts(), referenceData.symbols());
        return Arrays.copyOf(frame, codec.encodeFrame(words, 0, frame, 0));
    }
}
