package com.rakestone.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.VersionStatus;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.VersionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionedJsonTest {
    @Test
    void version2OmitsLaterKeysAndReadsThemAsEmpty() {
        String json =
                VersionedJson.getMapper(2).writeValueAsString(new VersionStatus(2, new VersionRange(2, 3), "0.3.0"));

        assertThat(json).isEqualTo("{\"active\":2,\"supported\":{\"min\":2,\"max\":3}}");
        assertThat(VersionedJson.getMapper(2).readValue(json, VersionStatus.class))
                .isEqualTo(new VersionStatus(2, new VersionRange(2, 3), ""));
    }

    @Test
    void statusHasOnlyKeysOfVersion1() {
        assertThat(VersionedJson.getMapper(1).writeValueAsString(ReplicaStatus.ofUnreachable(1, "down")))
                .isEqualToIgnoringWhitespace("""
                        {"replica_id": 1, "role": "UNREACHABLE", "epoch": 0, "detail": "down",
                         "journal": {"last_index": 0, "commit_index": 0, "applied_index": 0, "snapshot_index": 0},
                         "engine": null, "sessions": [], "alarms": [],
                         "replication": {"is_caught_up": false, "peers": [], "takeovers": []}}
                        """);
    }

    @Test
    void resultKeepsItsKind() {
        assertThat(VersionedJson.getMapper(1).writeValueAsString(new ResultData.OpenOrders(0, List.of())))
                .isEqualTo("{\"kind\":\"OpenOrders\",\"order_count\":0,\"sample\":[]}");
    }
}
