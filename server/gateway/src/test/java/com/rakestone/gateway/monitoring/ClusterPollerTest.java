package com.rakestone.gateway.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterPollerTest {
    @ParameterizedTest
    @CsvSource({"gateway_a, 127.0.0.1", "gateway-a, gateway-a"})
    void everyHostNameGivesAValidRequest(String host, String expectedHost) {
        URI uri = ClusterPoller.resolveUri(
                        URI.create("http://" + host + ":7003/api/replica"),
                        name -> InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))
                .join();

        assertThat(HttpRequest.newBuilder(uri).build().uri())
                .hasToString("http://" + expectedHost + ":7003/api/replica");
    }
}
