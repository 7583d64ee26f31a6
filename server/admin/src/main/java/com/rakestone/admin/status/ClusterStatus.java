package com.rakestone.admin.status;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Durability;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.Versions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The state of every group. The cluster is DEGRADED unless all of its groups have the same state. */
public record ClusterStatus(
        TradingState state, List<Problem> problems, Layout layout, Durability durability, List<GroupStatus> groups) {

    public static ClusterStatus evaluate(ClusterConfiguration configuration, List<GroupStatus> groups) {
        List<TradingState> states =
                groups.stream().map(GroupStatus::state).distinct().toList();
        List<Problem> differences = listLimitDifferences(groups);
        Stream<Problem> groupProblems = groups.stream()
                .flatMap(group -> group.problems().stream()
                        .map(problem -> new Problem(
                                problem.severity(),
                                "group " + group.groupId() + ": " + problem.description(),
                                problem.nextStep())));
        List<Problem> problems = Stream.concat(groupProblems, differences.stream())
                .sorted(Comparator.comparing(Problem::severity))
                .toList();
        return new ClusterStatus(
                states.size() == 1 && (differences.isEmpty() || states.get(0) != TradingState.TRADING)
                        ? states.get(0)
                        : TradingState.DEGRADED,
                problems,
                configuration.deriveLayout(),
                configuration.durability(),
                groups);
    }

    private static List<Problem> listLimitDifferences(List<GroupStatus> groups) {
        Map<String, Set<String>> hashesByScope = groups.stream()
                .flatMap(group -> group.findCurrentEngine().stream())
                .flatMap(engine -> engine.limitsHashes().stream())
                .collect(Collectors.groupingBy(
                        EngineSummary.LimitsHash::scope,
                        TreeMap::new,
                        Collectors.mapping(EngineSummary.LimitsHash::hash, Collectors.toSet())));
        return hashesByScope.entrySet().stream()
                .filter(entry -> entry.getValue().size() > 1)
                .map(entry -> new Problem(
                        Problem.Severity.CRITICAL,
                        "the groups do not have the same limits for " + entry.getKey(),
                        "rakestone limits show, then repeat the last change"))
                .toList();
    }

    /** Adds the problems that only a comparison with the operator's file shows. An omitted group may be trading. */
    public ClusterStatus withConfigurationProblems(ClusterConfiguration configuration) {
        List<Problem> added = ConfigurationProblems.listProblems(this, configuration);
        boolean isDegraded = !listOmittedGroupIds().isEmpty() || (state == TradingState.TRADING && !added.isEmpty());
        return new ClusterStatus(
                isDegraded ? TradingState.DEGRADED : state,
                Stream.concat(added.stream(), problems.stream())
                        .sorted(Comparator.comparing(Problem::severity))
                        .toList(),
                layout,
                durability,
                groups);
    }

    /** Returns the groups that a journal lists and {@code groups} lacks. */
    public List<Integer> listOmittedGroupIds() {
        return groups.stream()
                .flatMap(group -> group.findCurrentEngine().stream())
                .flatMap(engine -> engine.registeredGroupIds().stream())
                .distinct()
                .filter(groupId -> groups.stream().noneMatch(group -> group.groupId() == groupId))
                .toList();
    }

    /** Says which groups still apply an earlier version's rules. That is no problem of the cluster's state, as it permits a rollback. */
    public Optional<String> findPendingActivation() {
        int version = Versions.SUPPORTED.max();
        List<Integer> groupIds = groups.stream()
                .filter(group -> group.findActiveVersion()
                        .filter(active -> active >= Versions.MIN_ACTIVE && active < version)
                        .isPresent())
                .map(GroupStatus::groupId)
                .toList();
        return groupIds.isEmpty()
                ? Optional.empty()
                : Optional.of("in groups " + groupIds
                        + ", this release's fixes to orders, executions and limits are waiting for 'rakestone activate-version "
                        + version + "'; run it once every replica is upgraded");
    }

    public List<String> reasons() {
        return problems.stream().map(Problem::description).toList();
    }

    public boolean isEveryNodeUp() {
        return isEveryNodeUp(Set.of());
    }

    /** {@code addedGroupIds} have no trading day until an operator opens one. */
    public boolean isEveryNodeUp(Set<Integer> addedGroupIds) {
        return groups.stream().allMatch(group -> group.isEveryNodeUp(addedGroupIds.contains(group.groupId())));
    }

    /** Returns whether the primary of every group reports that the trading day is closed. */
    public boolean isDayClosed() {
        return streamPrimaryEngines()
                        .filter(engine -> engine.dayState() == EngineSummary.DayState.CLOSED)
                        .count()
                == groups.size();
    }

    public Stream<EngineSummary> streamPrimaryEngines() {
        return groups.stream().flatMap(group -> group.findPrimary().flatMap(ReplicaStatus::engine).stream());
    }

    public Optional<ReplicaStatus> findPrimary(int groupId) {
        return groups.stream()
                .filter(group -> group.groupId() == groupId)
                .findFirst()
                .flatMap(group -> group.findPrimary());
    }
}
