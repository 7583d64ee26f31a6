package com.rakestone.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.engine.api.ResultData;
import java.util.List;
import org.junit.jupiter.api.Test;

class Version1JsonTest {
    @Test
    void statusHasOnlyKeysOfVersion1() {
        assertThat(Version1Json.MAPPER.writeValueAsString(ReplicaStatus.ofUnreachable(1, "down")))
                .isEqualToIgnoringWhitespace("""
                        {"replica_id": 1, "role": "UNREACHABLE", "epoch": 0, "detail": "down",
                         "journal": {"last_index": 0, "commit_index": 0, "applied_index": 0, "snapshot_index": 0},
                         "engine": null, "sessions": [], "alarms": [],
                         "replication": {"is_caught_up": false, "peers": [], "takeovers": []}}
                        """);
    }

    @Test
    void resultKeepsItsKind() {
        assertThat(Version1Json.MAPPER.writeValueAsString(new ResultData.OpenOrders(0, List.of())))
                .isEqualTo("{\"kind\":\"OpenOrders\",\"order_count\":0,\"sample\":[]}");
    }
}
