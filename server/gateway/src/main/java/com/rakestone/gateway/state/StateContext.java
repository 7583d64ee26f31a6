package com.rakestone.gateway.state;

import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.storage.Storage;
import org.agrona.concurrent.NanoClock;

/** The parts of a gateway that its engine stage uses but does not own. */
public record StateContext(
        StageChannels channels,
        EventAgent eventStage,
        Storage storage,
        NanoClock clock,
        int maxVersion,
        DigestListener digestListener) {}
