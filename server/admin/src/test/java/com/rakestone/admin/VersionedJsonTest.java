package com.rakestone.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.admin.status.VersionStatus;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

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

    @ParameterizedTest
    @EnumSource(names = {"MAX_GROSS_NOTIONAL", "MAX_OPEN_NOTIONAL"})
    void limitChangeHasTheKeyOfVersion3OnlyIfItNeedsIt(LimitType setType) {
        AdminRequest request = new AdminRequest.Execute(
                new CommandOrigin(1, "ana", ""),
                new Command.SetLimits(LimitValues.of("MAIN", "*", type -> type == setType ? 5 : LimitType.UNSET)));

        String json = new String(VersionedJson.encodeRequest(request, 2), StandardCharsets.UTF_8);

        assertThat(json.contains("optional_limits")).isEqualTo(!setType.isRequired());
        assertThat(VersionedJson.getMapper(2).readValue(json, AdminRequest.class))
                .isEqualTo(request);
    }

    @Test
    void exposureOfVersion2HasNoOpenNotional() {
        JsonMapper mapper = VersionedJson.getMapper(2);
        String json = mapper.writeValueAsString(new ResultData.AccountExposure(
                "MAIN", 1, 2, 3, 4, 5, false, List.of(), Optional.of(new ResultData.OpenNotional(6, 7))));

        assertThat(mapper.readValue(json, ResultData.AccountExposure.class).openNotional())
                .isEmpty();
    }

    @Test
    void version2IsSentOnlyTheConstantsThatItKnows() {
        Attribution attribution = new Attribution(1, 2, "ana", "", "");
        List<Object> values = List.of(
                new EngineSummary.Counters(0, Map.of(Reason.REDUCE_ONLY, 1L, Reason.HALTED, 2L), 0, 0, 0, 0),
                new Alarm(Alarm.Kind.RECONCILIATION_NEEDED, "a reset"),
                new ResultData.LimitChanges(Stream.of(LimitType.REDUCE_ONLY, LimitType.MAX_LONG_POSITION)
                        .map(type -> new ResultData.LimitChange("MAIN", "*", type, 0, 1, attribution))
                        .toList()));

        assertThat(VersionedJson.getMapper(2).writeValueAsString(values))
                .doesNotContain("REDUCE_ONLY", "RECONCILIATION_NEEDED")
                .contains("\"HALTED\":2", "a reset", "MAX_LONG_POSITION");
        assertThat(VersionedJson.getMapper(3).writeValueAsString(values))
                .contains("\"REDUCE_ONLY\":1", "\"type\":\"REDUCE_ONLY\"", "RECONCILIATION_NEEDED");
    }

    @Test
    void version4IsSentNoLearner() {
        ReplicationStatus status = new ReplicationStatus(
                true,
                false,
                Optional.empty(),
                Stream.of(ReplicaStatus.Role.STANDBY, ReplicaStatus.Role.LEARNER)
                        .map(role -> new ReplicationStatus.Peer(1, role, 0, Optional.empty(), false, Optional.empty()))
                        .toList(),
                List.of(),
                Optional.empty(),
                3);

        assertThat(VersionedJson.getMapper(4).writeValueAsString(status))
                .contains("STANDBY")
                .doesNotContain("LEARNER");
        assertThat(VersionedJson.getMapper(5).writeValueAsString(status)).contains("LEARNER");
    }
}
