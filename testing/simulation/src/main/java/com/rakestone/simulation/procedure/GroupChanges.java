package com.rakestone.simulation.procedure;

import com.rakestone.admin.GroupCommands;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.FixSessionSettings;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.OuchSessionSettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.VenueBooks;
import com.rakestone.simulation.operator.ConfigurationEditor;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Moves accounts, adds and removes groups, and replaces sessions. The day must be closed. */
final class GroupChanges {
    private static final int MAX_GROUP_COUNT = 3;

    private static final int PORTS_PER_GROUP = 1000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Consumer<String> counter;

    private final Map<Integer, Integer> groupIdsBySessionId = new TreeMap<>();
    private final Set<Integer> removedGroupIds = new HashSet<>();
    private final int initialSessionCount;
    private int lastGroupId;

    GroupChanges(SimulatedCluster cluster, Consumer<String> counter) {
        this.cluster = cluster;
        this.counter = counter;
        random = cluster.getRandom();
        initialSessionCount = cluster.getConfiguration().sessions().size();
        lastGroupId = cluster.getGroups().size();
        cluster.getConfiguration()
                .sessions()
                .forEach(session -> groupIdsBySessionId.put(session.id(), session.group()));
    }

    /** Returns the group's current and removed sessions. */
    List<Integer> listSessionIds(int groupId) {
        return groupIdsBySessionId.keySet().stream()
                .filter(sessionId -> groupIdsBySessionId.getOrDefault(sessionId, 0) == groupId)
                .toList();
    }

    /** Returns whether {@code execution} is on a session of a group that its account has left. */
    boolean isInFormerGroup(VenueBooks.Execution execution) {
        return !listGroupIds(execution.order().key.account())
                .contains(groupIdsBySessionId.get(execution.row().getSessionId()));
    }

    /** Moves one account to another group, which may be a new one. Returns that group. */
    ReplicaGroup moveAccount() {
        String account = Choices.pickElement(random, cluster.listAccounts());
        List<Integer> otherIds = cluster.getGroups().stream()
                .map(ReplicaGroup::id)
                .filter(groupId -> groupId != getGroupId(account))
                .toList();
        boolean addsGroup =
                otherIds.isEmpty() || (cluster.getGroups().size() < MAX_GROUP_COUNT && random.nextBoolean());
        int newGroupId = addsGroup ? ++lastGroupId : Choices.pickElement(random, otherIds);
        ConfigurationEditor editor = new ConfigurationEditor(cluster.getConfiguration());
        if (addsGroup) {
            editor.groups.add(createGroup(newGroupId));
        }
        editor.groups.forEach(group -> routeAccounts(
                editor,
                group.id(),
                cluster.listAccounts().stream()
                        .filter(name -> group.id() == (name.equals(account) ? newGroupId : getGroupId(name)))
                        .toList()));
        cluster.setConfiguration(editor.buildConfiguration());
        counter.accept("ACCOUNT_MOVE");
        if (addsGroup) {
            counter.accept("GROUP_ADDITION");
            cluster.getVenues().stream()
                    .filter(venue -> !venue.hasSimulatedProtocol())
                    .forEach(Node::restart);
            cluster.addGroup(newGroupId);
        }
        applyConfiguration();
        return cluster.getGroup(newGroupId);
    }

    Optional<ReplicaGroup> findEmptyGroup() {
        return cluster.getGroups().stream()
                .filter(group -> cluster.listAccounts().stream()
                        .noneMatch(account -> listGroupIds(account).contains(group.id())))
                .findFirst();
    }

    /** The file first drops the group's idle account, and then the group. */
    void removeGroup(ReplicaGroup group) {
        counter.accept("GROUP_REMOVAL");
        ConfigurationEditor editor = new ConfigurationEditor(cluster.getConfiguration());
        setAccounts(editor, group.id(), List.of());
        cluster.setConfiguration(editor.buildConfiguration());
        applyConfiguration();
        editor.sessions.removeIf(session -> session.group() == group.id());
        editor.groups.removeIf(candidate -> candidate.id() == group.id());
        cluster.setConfiguration(editor.buildConfiguration());
        cluster.removeGroup(group);
        removedGroupIds.add(group.id());
        applyConfiguration();
    }

    /**
     * Gives a session a new ID, unless it is a FIX or OUCH session, whose logon is read only at a start. Returns its group if the
     * old one was not an initial session: a restore would then have to repeat an earlier file.
     */
    Optional<Integer> replaceSession() {
        ConfigurationEditor editor = new ConfigurationEditor(cluster.getConfiguration());
        SessionConfiguration old = Choices.pickElement(random, editor.sessions);
        if (!old.hasProtocolTable()) {
            counter.accept("SESSION_REPLACEMENT");
            editor.sessions.remove(old);
            editor.sessions.add(createSession(old.venue(), old.group(), old.accounts()));
            cluster.setConfiguration(editor.buildConfiguration());
            applyConfiguration();
        }
        return Optional.of(old.group()).filter(groupId -> old.id() > initialSessionCount);
    }

    /** Does what {@code config apply} does. */
    void applyConfiguration() {
        applyConfiguration(Set.of());
    }

    /** A restored group may still list the groups that were removed after its backup. */
    void repeatConfiguration() {
        applyConfiguration(removedGroupIds);
    }

    private void applyConfiguration(Set<Integer> abandonedGroupIds) {
        Operator operator = cluster.getOperator();
        new ConfigurationChange(operator.createRequests(cluster.getConfiguration()), abandonedGroupIds)
                .applyChange(operator.createOrigin())
                .forEach(GroupResult::requireDone);
        operator.executeInEveryGroup(new Command.ApplyKeys(GroupCommands.listKeys(cluster.getConfiguration())));
    }

    List<Integer> listGroupIds(String account) {
        return cluster.getConfiguration().buildRoutes().getGroupIds(account);
    }

    private int getGroupId(String account) {
        return listGroupIds(account).get(0);
    }

    /** Only one session of a venue may list no account, so every group also has an idle account. */
    private void routeAccounts(ConfigurationEditor editor, int groupId, List<String> tradingAccounts) {
        List<String> accounts = Stream.concat(tradingAccounts.stream(), Stream.of("IDLE" + groupId))
                .toList();
        if (editor.sessions.stream().noneMatch(session -> session.group() == groupId)) {
            cluster.getVenues()
                    .forEach(venue -> editor.sessions.add(createSession(venue.getName(), groupId, accounts)));
        }
        setAccounts(editor, groupId, accounts);
    }

    private static void setAccounts(ConfigurationEditor editor, int groupId, List<String> accounts) {
        editor.sessions.replaceAll(old -> old.group() == groupId ? old.withAccounts(accounts) : old);
    }

    private SessionConfiguration createSession(String venueName, int groupId, List<String> accounts) {
        int sessionId = Collections.max(groupIdsBySessionId.keySet()) + 1;
        groupIdsBySessionId.put(sessionId, groupId);
        SessionConfiguration session = new SessionConfiguration(sessionId, venueName, groupId, accounts);
        return switch (cluster.getConfiguration().getVenue(venueName).protocol()) {
            case SIMULATED -> session;
            case FIX -> session.withFix(new FixSessionSettings("FIRM" + sessionId));
            case OUCH -> session.withOuch(new OuchSessionSettings("U" + sessionId, Optional.empty()));
        };
    }

    private static GroupConfiguration createGroup(int groupId) {
        AtomicInteger lastPort = new AtomicInteger(groupId * PORTS_PER_GROUP);
        GroupConfiguration template = new ClusterBuilder()
                .build(1, Path.of("/simulation/group-" + groupId), () -> Address.ofLoopback(lastPort.incrementAndGet()))
                .getGroup(1);
        return template.withId(groupId);
    }
}
