package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.gateway.Backup;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.procedure.GroupRestores;
import com.rakestone.simulation.procedure.RestoredVenues;
import com.rakestone.simulation.procedure.SitePromotion;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A learner's site takes over, and the lost site returns. */
class PromotionScenarioTest extends ClusterScenario {
    private GatewayNode learner;

    @ParameterizedTest
    @CsvSource({"false, 1000000", "false, 40", "true, 40"})
    void promotedGroupKeepsLearnersCommandsAndRecoversLaterFills(boolean usesFix, long snapshotIntervalEntries) {
        options.snapshotIntervalEntries = snapshotIntervalEntries;
        startWithLearner(usesFix);
        runWithLoad(Duration.ofMillis(300), Duration.ofMillis(10));
        executeCommand(new Command.Halt(HaltTarget.ofAccount("ACCOUNT2")));
        cluster.runUntilSettled();
        long learnerIndex = learner.getReplica().getLastIndex();
        cluster.setPartitioned(learner, group.listVoters(), true);
        runWithLoad(Duration.ofMillis(100), Duration.ofMillis(10));
        cluster.runFor(Duration.ofMillis(100));
        long filledNotional = queryFilledNotional();
        group.listVoters().forEach(GatewayNode::losePower);

        Backup backup = promoteLearner(true);
        cluster.getOperator().confirmRestore(group.id());

        assertThat(backup.getLastPosition().index()).isEqualTo(learnerIndex);
        assertThat(venue.listRows(LedgerRowType.FILLED)).hasSizeGreaterThan(35);
        assertThat(queryFilledNotional()).isEqualTo(filledNotional);
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().halts())
                .extracting(halt -> halt.target())
                .containsExactly(HaltTarget.ofAccount("ACCOUNT2"));
        learner.start();
        cluster.runUntil(group::isSettled);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerSiteThatReachesOnlyTheVenuesStopsWithoutALogon(boolean hasRebooted) {
        startWithLearner(false);
        List<GatewayNode> formerVoters = group.listVoters();
        formerVoters.forEach(voter -> voter.setPaused(true));
        promoteLearner(false);
        cluster.getOperator().confirmRestore(group.id());
        int logonCount = venue.listRows(LedgerRowType.LOGON).size();

        for (GatewayNode voter : formerVoters) {
            voter.setPaused(false);
            if (hasRebooted) {
                voter.losePower();
                voter.start();
            }
        }
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(venue.listRows(LedgerRowType.LOGON)).hasSize(logonCount);
        assertThat(formerVoters).filteredOn(GatewayNode::isRunning).hasSizeLessThan(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerSiteThatReachesNoEpochOfAVenueIsFencedByTheNewSite(boolean usesFix) {
        startWithLearner(usesFix);
        List<GatewayNode> formerVoters = group.listVoters();
        formerVoters.forEach(GatewayNode::losePower);
        formerVoters.forEach(voter -> cluster.setPartitioned(voter, usesFix ? List.of() : cluster.getVenues(), true));
        promoteLearner(true);
        cluster.getOperator().confirmRestore(group.id());
        long epoch = group.findPrimary().orElseThrow().getPrimaryEpoch();

        formerVoters.forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(formerVoters).noneMatch(GatewayNode::isRunning);
        assertThat(group.findPrimary().orElseThrow().getPrimaryEpoch()).isEqualTo(epoch);

        group.listVoters().forEach(GatewayNode::kill);
        formerVoters.forEach(GatewayNode::start);
        assertThat(formerVoters).noneMatch(GatewayNode::isRunning);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerSiteThatReachesOnlyAFixVenueGetsNoLogonWhileTheNewSiteHasIt(boolean hasRebooted) {
        startWithLearner(true);
        List<GatewayNode> formerVoters = group.listVoters();
        formerVoters.forEach(hasRebooted ? GatewayNode::losePower : GatewayNode::kill);

        promoteLearner(false);
        cluster.getOperator().confirmRestore(group.id());
        int logonCount = venue.listRows(LedgerRowType.LOGON).size();

        formerVoters.forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(formerVoters).anyMatch(voter -> voter.getPrimaryEpoch() != 0);
        assertThat(venue.listRows(LedgerRowType.LOGON)).hasSize(logonCount);
    }

    private void startWithLearner(boolean usesFix) {
        options.builder.memberCounts(3, 1).fixVenues(name -> usesFix, List.of());
        startUncheckedCluster();
        learner = group.replicas().get(3);
    }

    private Backup promoteLearner(boolean fencesAddresses) {
        cluster.getStrategies().forEach(StrategyNode::kill);
        learner.losePower();
        Backup backup = learner.writeLearnerBackup();
        SitePromotion.replaceVoters(cluster, group, fencesAddresses);
        GroupRestores.restoreGroups(cluster, List.of(group), Map.of(group.id(), backup));
        RestoredVenues venues = new RestoredVenues(cluster, group);
        venues.cancelOrders();
        venues.importStatements(true);
        return backup;
    }

    private long queryFilledNotional() {
        return executeCommand(new Command.QueryExposure("ACCOUNT1", false))
                .getData(ResultData.Exposures.class)
                .accounts()
                .get(0)
                .filledNotional();
    }
}
