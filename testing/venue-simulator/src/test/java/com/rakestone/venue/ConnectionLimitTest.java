package com.rakestone.venue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    @Test
    void connectionOverTheLimitReplacesTheOldestOfItsPortWithoutALogon() {
        VenueFixture fixture = new VenueFixture();
        List<FakeGateway> clients = new ArrayList<>(
                List.of(fixture.logOn(1, 1), fixture.connectTo("operator", fixture.options.cancelPort())));

        for (int count = 0; count <= VenueAgent.MAX_CONNECTIONS_WITHOUT_LOGON; count++) {
            clients.add(fixture.connectGateway());
        }

        clients.forEach(FakeGateway::receiveMessages);
        assertThat(clients).filteredOn(client -> !client.connection.isOpen()).containsExactly(clients.get(2));
    }
}
