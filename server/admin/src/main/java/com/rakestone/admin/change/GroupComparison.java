package com.rakestone.admin.change;

import com.rakestone.admin.AdminException;
import com.rakestone.admin.GroupRequests;
import com.rakestone.admin.Outcome;
import com.rakestone.admin.status.GroupStatus;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.ResultData.GroupState;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what a command or a restore has left different between the groups. No group corrects that by itself. */
public final class GroupComparison {
    private final GroupRequests requests;
    private final GroupStates states;
    private final AccountHolders holders;

    public GroupComparison(GroupRequests requests) {
        this(requests, GroupStates.createEmpty(requests.configuration()).configuredIds());
    }

    /** This and each method throw {@link AdminException} if one of {@code groupIds} does not answer. */
    public GroupComparison(GroupRequests requests, Collection<Integer> groupIds) {
        this.requests = requests;
        states = GroupStates.createEmpty(requests.configuration());
        states.readGroups(requests, groupIds);
        states.requireEveryGroup();
        holders = new AccountHolders(states);
    }

    /** Describes each difference with its remedy. A nonempty {@code account} spares the other accounts' limits. */
    public List<String> listDifferences(String account) {
        if (states.getGroupIds().size() == 1) {
            return List.of();
        }
        return Stream.of(
                        compareHolders(),
                        compareAccountLimits(account),
                        compareScopeLimits(),
                        new GroupSymbols(requests, states).listDifferences())
                .flatMap(List::stream)
                .toList();
    }

    /** Throws {@link AdminException} if a restored group may not trade beside the others yet. */
    public void requireConfirmableRestore() {
        requireConfirmableRestore(Set.of());
    }

    /** As above, except for {@code confirmedAccounts}, whose state the operator has checked. */
    public void requireConfirmableRestore(Set<String> confirmedAccounts) {
        Stream<String> removedGroups = states.statesByGroupId().entrySet().stream()
                .filter(group -> group.getValue().isRestoreUnconfirmed())
                .flatMap(group -> group.getValue().registeredGroupIds().stream()
                        .filter(otherId -> !states.configuredIds().contains(otherId))
                        .map(otherId -> "the backup of group " + group.getKey() + " predates the removal of group "
                                + otherId + ", and lacks the fills of any account that has been there since; run"
                                + " 'config apply --abandon-group " + otherId
                                + "' and then set those accounts' positions, halts, kills and limits"));
        // A session's logon is what fences the lost IDs that reached its venue.
        Stream<String> missingSessions = requests.configuration().sessions().stream()
                .filter(session -> states.getState(session.group()).isRestoreUnconfirmed()
                        && states.getState(session.group()).topology().sessions().stream()
                                .noneMatch(current -> current.sessionId() == session.id()))
                .map(session -> "group " + session.group() + " lacks session " + session.id() + "; run 'config apply'");
        Stream.of(
                        new SessionReservations(requests, states).streamUnknownRemovals(),
                        removedGroups,
                        missingSessions,
                        new GroupSymbols(requests, states).streamLostSymbols(),
                        listDifferences("").stream(),
                        streamLostHalts(),
                        new MoveCounts(states).streamOutdatedHolders(Set.of()),
                        new MoveCounts(states).streamUncountedMoves(confirmedAccounts),
                        RecoveredPositions.streamConflicts(requests, states, Set.of()),
                        streamDoubtfulTransfers(confirmedAccounts))
                .flatMap(Function.identity())
                .findFirst()
                .ifPresent(problem -> {
                    throw new AdminException(Outcome.REFUSED, problem + "; nothing was changed");
                });
    }

    /** Books, in each restored group, the moved executions that were transferred to it after its backup, and transfers its own. */
    public void repeatLostTransfers() {
        ExecutionTransfers.transferExecutions(requests, states);
    }

    /** Follows the confirmation of a restored group, so that a later restore of its former accounts' holders is checked. */
    public void recordRestore(int groupId) {
        if (states.getState(groupId).isRestoreUnconfirmed()) {
            new MoveCounts(states).recordRestore(requests, groupId);
        }
    }

    /** Discards the doubtful executions of {@code confirmedAccounts}, whose positions include them now. */
    public void discardDoubtfulTransfers(Set<String> confirmedAccounts) {
        for (int groupId : states.getGroupIds()) {
            ExecutionTransfers.listDoubtfulExecutions(requests, states, groupId).stream()
                    .filter(execution ->
                            confirmedAccounts.contains(execution.change().account()))
                    .forEach(execution ->
                            requests.executeStep(groupId, new Command.EndExecutionTransfer(execution.transferId(), 0)));
        }
    }

    /** A group that has kept its journal shows which halts and kills a restored one has lost. */
    private Stream<String> streamLostHalts() {
        List<ResultData.ActiveHalt> halts = states.streamStates()
                .filter(state -> !state.isRestoreUnconfirmed())
                .flatMap(state -> state.halts().stream())
                .toList();
        return states.statesByGroupId().entrySet().stream()
                .filter(group -> group.getValue().isRestoreUnconfirmed())
                .flatMap(group -> halts.stream()
                        .filter(halt -> lacksHalt(group.getValue(), halt))
                        .map(halt -> "group " + group.getKey() + " lacks the " + (halt.isKill() ? "kill" : "halt")
                                + " of " + GroupStatus.describeTarget(halt.target())
                                + " that another group has; repeat it, or resume it"));
    }

    private static boolean lacksHalt(GroupState state, ResultData.ActiveHalt halt) {
        return (halt.target().equals(HaltTarget.FIRM)
                        || TopologyChange.findTradableTargets(state.topology()).contains(halt.target()))
                && state.halts().stream()
                        .noneMatch(own -> own.target().equals(halt.target()) && (own.isKill() || !halt.isKill()));
    }

    private Stream<String> streamDoubtfulTransfers(Set<String> confirmedAccounts) {
        SymbolScales scales = new GroupScales(requests, states.getGroupIds());
        return states.getGroupIds().stream()
                .flatMap(groupId -> ExecutionTransfers.listDoubtfulExecutions(requests, states, groupId).stream()
                        .map(ResultData.MovedExecution::change)
                        .filter(change -> !confirmedAccounts.contains(change.account()))
                        .map(change -> "group " + groupId + " has recovered a late execution of "
                                + scales.getScale(change.symbol()).formatQuantity(change.position())
                                + " in " + change.symbol() + " for account '" + change.account()
                                + "', which has moved several times since the backup and may include it; set its"
                                + " positions to those at the venues, then add --confirm-account " + change.account()));
    }

    /** Each group that routes an account must itself know that the others do. */
    private List<String> compareHolders() {
        return states.streamStates()
                .flatMap(state -> {
                    Set<String> sharedAccounts = collectSharedAccounts(state);
                    return collectRoutedAccounts(state).stream().filter(account -> !sharedAccounts.contains(account));
                })
                .distinct()
                .filter(account -> holders.getRoutingGroupIds(account).size() > 1)
                .map(account -> holders.describeDuplicate(account) + "; run 'config apply'")
                .toList();
    }

    private List<String> compareAccountLimits(String selectedAccount) {
        GroupValues<String> limits = new GroupValues<>();
        states.statesByGroupId().forEach((groupId, state) -> {
            Set<String> accounts = collectSharedAccounts(state);
            accounts.retainAll(collectRoutedAccounts(state));
            accounts.removeIf(account -> !selectedAccount.isEmpty() && !selectedAccount.equals(account));
            if (!accounts.isEmpty()) {
                Map<String, Set<LimitValues>> rowsByAccount = requests
                        .executeStep(groupId, new Command.QueryLimits(selectedAccount))
                        .getData(ResultData.LimitRows.class)
                        .rows()
                        .stream()
                        .collect(Collectors.groupingBy(LimitValues::account, Collectors.toSet()));
                accounts.forEach(
                        account -> limits.addValue(account, groupId, rowsByAccount.getOrDefault(account, Set.of())));
            }
        });
        return limits.listDifferences(
                account -> "limits for account '" + account + "'", "'limits set' or 'limits apply'");
    }

    private List<String> compareScopeLimits() {
        GroupValues<HaltTarget> limits = new GroupValues<>();
        states.statesByGroupId().forEach((groupId, state) -> {
            Set<HaltTarget> targets = TopologyChange.findTradableTargets(state.topology());
            if (!targets.isEmpty()) {
                targets.removeIf(target -> target.scope() != HaltScope.STRATEGY);
                targets.add(HaltTarget.FIRM);
            }
            Map<HaltTarget, Map<ScopeLimitType, Long>> limitsByTarget = state.scopeLimits().stream()
                    .collect(Collectors.toMap(ResultData.ScopeLimits::target, ResultData.ScopeLimits::limits));
            targets.forEach(target -> limits.addValue(target, groupId, limitsByTarget.getOrDefault(target, Map.of())));
        });
        return limits.listDifferences(target -> "limits for " + GroupStatus.describeTarget(target), "'limits set'");
    }

    private static Set<String> collectRoutedAccounts(GroupState state) {
        return state.topology().routes().stream()
                .map(Topology.Route::account)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Set<String> collectSharedAccounts(GroupState state) {
        return state.topology().sharing().accounts().stream()
                .map(Topology.SharedAccount::account)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
