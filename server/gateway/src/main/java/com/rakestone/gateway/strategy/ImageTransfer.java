package com.rakestone.gateway.strategy;

import com.rakestone.gateway.pipeline.ChunkQueue;

/** Flow control of one connection's state image: it requests a part when the previous one has left the backlog. */
final class ImageTransfer {
    /** In ticks of 25 ms. */
    private static final int MAX_STALLED_TICK_COUNT = 200;

    private final ChunkQueue requests;
    private final FrameOutbox outbox;
    private long logonToken;
    private boolean isPartDue;
    private int stalledTickCount;

    ImageTransfer(ChunkQueue requests, FrameOutbox outbox) {
        this.requests = requests;
        this.outbox = outbox;
    }

    void beginImage(long token) {
        logonToken = token;
        outbox.setImagePending(true);
    }

    /** Follows LogonAccepted, and each part but the last. */
    void onPartAvailable() {
        isPartDue = outbox.isImagePending();
        stalledTickCount = 0;
    }

    void requestDuePart() {
        if (isPartDue && !outbox.hasBacklog()) {
            isPartDue = false;
            sendRequest(logonToken);
        }
    }

    /** Returns whether the client has not read a part within the timeout. */
    boolean countTick() {
        return isPartDue && ++stalledTickCount > MAX_STALLED_TICK_COUNT;
    }

    /** Follows ImageEnd or the end of the logon. */
    void endImage() {
        if (outbox.isImagePending()) {
            outbox.setImagePending(false);
            isPartDue = false;
            sendRequest(-logonToken);
        }
    }

    private void sendRequest(long request) {
        requests.getBuffer().putLong(requests.claim(Long.BYTES), request);
    }
}
