package com.rakestone.bench.proxy;

import com.rakestone.fixvenue.FixFrames;
import com.rakestone.ouchvenue.OuchFrames;
import com.rakestone.protocol.Frame;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;

/** How the bytes to a proxy's destination divide into frames, and which of them a stall withholds. */
public interface Framing {
    /** Withholds FIX requests. The venue sees a gap in the sequence numbers when a Heartbeat overtakes them. */
    Framing FIX = new Framing() {
        @Override
        public int getFrameLength(DirectBuffer buffer, int offset, int limit) {
            return FixFrames.getMessageLength(buffer, offset, limit);
        }

        @Override
        public boolean isWithholdable(DirectBuffer buffer, int offset) {
            return FixFrames.isRequest(buffer, offset);
        }
    };

    /** Withholds OUCH requests, and the Debug packets that belong to them. */
    Framing OUCH = new Framing() {
        @Override
        public int getFrameLength(DirectBuffer buffer, int offset, int limit) {
            return OuchFrames.getPacketLength(buffer, offset, limit);
        }

        @Override
        public boolean isWithholdable(DirectBuffer buffer, int offset) {
            int type = OuchFrames.getPacketType(buffer, offset);
            return type == 'U' || type == '+';
        }
    };

    /** Returns the length of the frame at {@code offset}, or a negative number if it ends after {@code limit}. */
    int getFrameLength(DirectBuffer buffer, int offset, int limit);

    boolean isWithholdable(DirectBuffer buffer, int offset);

    /** Returns the framing of the product's own protocols, which withholds the selected frame types. */
    static Framing ofFrameTypes(IntPredicate isWithholdableType) {
        return new Framing() {
            @Override
            public int getFrameLength(DirectBuffer buffer, int offset, int limit) {
                boolean isComplete =
                        limit - offset >= Frame.HEADER_LENGTH && limit - offset >= Frame.getFrameLength(buffer, offset);
                return isComplete ? Frame.getFrameLength(buffer, offset) : -1;
            }

            @Override
            public boolean isWithholdable(DirectBuffer buffer, int offset) {
                return isWithholdableType.test(Frame.getType(buffer, offset));
            }
        };
    }
}
