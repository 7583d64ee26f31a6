package com.rakestone.gateway.state;

import com.rakestone.engine.api.ImageSource;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.gateway.pipeline.StrategyChannel;
import com.rakestone.protocol.Frame;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers {@link StrategyChannel#imageRequests}, with one part for each strategy stage in a duty cycle. */
final class ImageProducer implements ChunkQueue.Handler {
    private final List<StrategyChannel> channels;
    private final ImageSource images;
    private final EventAgent eventStage;
    private final UnsafeBuffer partEndFrame = new UnsafeBuffer(new byte[Frame.HEADER_LENGTH]);
    private int requestCount;

    ImageProducer(List<StrategyChannel> channels, ImageSource images, EventAgent eventStage) {
        this.channels = channels;
        this.images = images;
        this.eventStage = eventStage;
        Frame.putHeader(partEndFrame, 0, Notification.IMAGE_PART_END, 0);
    }

    /** Returns the work count. */
    int pollRequests() {
        requestCount = 0;
        for (int index = 0; index < channels.size(); index++) {
            if (eventStage.hasCapacity()) {
                channels.get(index).imageRequests.poll(this, 1);
            }
        }
        if (requestCount > 0) {
            eventStage.getQueue().publishRecords();
        }
        return requestCount;
    }

    /** A token is unique in its process, so the epoch needs no check. */
    @Override
    public int onRecords(long epoch, DirectBuffer buffer, int offset, int endOffset) {
        long token = buffer.getLong(offset);
        if (token < 0) {
            images.discardImage(-token);
        } else if (images.continueImage(token)) {
            eventStage.getQueue().appendFrame(token, partEndFrame, 0, Frame.HEADER_LENGTH);
        }
        requestCount++;
        return offset + Long.BYTES;
    }
}
