package com.rakestone.admin.status;

import com.rakestone.config.ClusterConfiguration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds where the journals and the operator's configuration file disagree. */
final class ConfigurationProblems {
    private ConfigurationProblems() {}

    static List<Problem> listProblems(ClusterStatus status, ClusterConfiguration configuration) {
        List<Problem> problems = new ArrayList<>();
        for (int groupId : status.listOmittedGroupIds()) {
            problems.add(new Problem(
                    Problem.Severity.CRITICAL,
                    "group " + groupId
                            + ": the journal lists this group, but the configuration file omits it, so its state is unknown",
                    "repeat the command with the current cluster.toml"));
        }
        Set<String> listedAccounts = new HashSet<>();
        configuration.strategies().forEach(strategy -> listedAccounts.addAll(strategy.accounts()));
        configuration.sessions().forEach(session -> listedAccounts.addAll(session.accounts()));
        for (GroupStatus group : status.groups()) {
            // An account that the file does not list was removed, not moved.
            List<String> accounts = group.findCurrentEngine().stream()
                    .flatMap(engine -> engine.releasedAccounts().stream())
                    .filter(listedAccounts::contains)
                    .toList();
            if (!accounts.isEmpty()) {
                problems.add(new Problem(
                        Problem.Severity.CRITICAL,
                        "group " + group.groupId() + ": the move of account " + accounts.get(0)
                                + (accounts.size() > 1 ? " and " + (accounts.size() - 1) + " more" : "")
                                + " is unfinished",
                        "rakestone config apply"));
            }
        }
        return problems;
    }
}
