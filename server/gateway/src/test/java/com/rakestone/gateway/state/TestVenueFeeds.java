package com.rakestone.gateway.state;

import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.session.SessionEndpoints;
import com.rakestone.gateway.session.VenueFeed;
import com.rakestone.gateway.session.VenueStages;
import com.rakestone.transport.TransportContext;
import java.util.List;

final class TestVenueFeeds {
    private TestVenueFeeds() {}

    /** Returns a feed whose venue stage never runs. */
    static VenueFeed createFeed(TransportContext transport, StageChannels channels) {
        return new VenueFeed(
                new VenueStages(
                        index -> PipelineFixture.createSessionContext(
                                transport, channels.venues().list().get(index).entries),
                        protocol -> PipelineFixture.UNUSED_VENUE_PROTOCOL,
                        channels),
                new SessionEndpoints(List.of(), PipelineFixture.SECRET));
    }
}
