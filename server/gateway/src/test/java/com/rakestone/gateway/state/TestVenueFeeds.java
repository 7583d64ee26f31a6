package com.rakestone.gateway.state;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoints;
import com.rakestone.gateway.session.VenueFeed;
import com.rakestone.gateway.session.VenueStage;
import com.rakestone.transport.TransportContext;
import java.util.List;

final class TestVenueFeeds {
    private TestVenueFeeds() {}

    /** Returns a feed whose venue stage never runs. */
    static VenueFeed createFeed(TransportContext transport, StageChannels channels) {
        SessionContext context = new SessionContext(
                transport,
                () -> 0,
                PipelineFixture.BUFFER_SIZES,
                channels.sequencer().venueEntries,
                1,
                1,
                List.of(),
                epoch -> {});
        return new VenueFeed(
                new VenueStage(
                        context,
                        protocol -> PipelineFixture.UNUSED_VENUE_PROTOCOL,
                        channels.venue(),
                        channels.engine(),
                        channels.strategies()),
                new SessionEndpoints(List.of(), PipelineFixture.SECRET),
                channels.venue());
    }
}
