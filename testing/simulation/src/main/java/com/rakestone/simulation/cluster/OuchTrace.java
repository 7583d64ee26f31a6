package com.rakestone.simulation.cluster;

import com.rakestone.ouchvenue.OuchFrames;
import com.rakestone.protocol.Event;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each packet of an OUCH connection when it is read, apart from heartbeats, and each event of a strategy. */
final class OuchTrace implements ClusterListener {
    private static final Logger LOG = LoggerFactory.getLogger(OuchTrace.class);

    @Override
    public void onFrameReceived(WireFrame frame) {
        if (!LOG.isDebugEnabled()) {
            return;
        }
        if (frame.schema() == WireFrame.Schema.OUCH) {
            LOG.debug(
                    "OUCH from {}: {}",
                    frame.source(),
                    OuchFrames.formatMessage(
                            frame.buffer(), frame.offset(), frame.length(), frame.source() instanceof VenueNode));
        } else if (frame.schema() == WireFrame.Schema.SOUP && frame.type() != 'H' && frame.type() != 'R') {
            LOG.debug(
                    "SoupBinTCP from {}: {} {}",
                    frame.source(),
                    (char) frame.type(),
                    frame.buffer().getStringWithoutLengthAscii(frame.offset(), frame.length()));
        }
    }

    @Override
    public void onEvent(StrategyNode strategy, Event event) {
        LOG.debug("Event: {}", event);
    }
}
