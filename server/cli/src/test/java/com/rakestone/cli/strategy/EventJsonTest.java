package com.rakestone.cli.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminJson;
import com.rakestone.protocol.Event;
import org.junit.jupiter.api.Test;

class EventJsonTest {
    @Test
    void gatewayInternalFieldsAreOmitted() {
        assertThat(AdminJson.MAPPER
                        .readTree(EventJson.formatEvent(1, new Event()))
                        .propertyNames())
                .contains("client_order_id")
                .doesNotContain("order_key", "order_day_code");
    }
}
