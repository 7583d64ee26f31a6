package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.config.VenueSwitches;
import com.rakestone.engine.api.Topology;
import com.rakestone.gateway.pipeline.PipelineFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SessionEndpointsTest {
    private static final int LOCAL_PORT = 1;
    private static final int JOURNALED_PORT = 2;

    private final SessionEndpoints endpoints = new SessionEndpoints(
            List.of(new VenueConfiguration(
                    1,
                    "ALPHA",
                    Address.ofLoopback(LOCAL_PORT),
                    Address.ofLoopback(9),
                    Optional.empty(),
                    Path.of("data"),
                    1,
                    VenueSwitches.DEFAULTS)),
            PipelineFixture.SECRET);

    @Test
    void localAddressAppliesUntilTheJournaledOneChanges() {
        assertThat(resolveEndpoint(1, "ALPHA", false).address().getPort()).isEqualTo(LOCAL_PORT);
        assertThat(resolveEndpoint(1, "ALPHA", true).address().getPort()).isEqualTo(JOURNALED_PORT);
    }

    @Test
    void staleFileDecidesNeitherTheAddressOfAnotherVenueNorTheKey() {
        assertThat(resolveEndpoint(1, "BRAVO", false).address().getPort()).isEqualTo(JOURNALED_PORT);
        assertThat(resolveEndpoint(2, "ALPHA", false).address().getPort()).isEqualTo(JOURNALED_PORT);
        assertThat(resolveEndpoint(1, "ALPHA", false)
                        .credential()
                        .getPrincipal()
                        .keyGeneration())
                .isEqualTo(5);
    }

    @Test
    void journaledProtocolAppliesWhateverTheFileSays() {
        SessionEndpoint endpoint = endpoints.resolveEndpoint(
                new Topology.Session(1, 1, "ALPHA", "fix://host:" + JOURNALED_PORT, 1), false);

        assertThat(endpoint.protocol()).isEqualTo(VenueProtocolName.FIX);
        assertThat(endpoint.address()).isEqualTo(new Address("host", JOURNALED_PORT).toSocketAddress());
    }

    private SessionEndpoint resolveEndpoint(int venueId, String venue, boolean isAddressChanged) {
        return endpoints.resolveEndpoint(
                new Topology.Session(1, venueId, venue, "host:" + JOURNALED_PORT, 5), isAddressChanged);
    }
}
