package com.rakestone.admin.change;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupRequests;
import com.rakestone.engine.api.Attribution;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData.ActiveHalt;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.HaltScope;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Gives a group the halts, kills and key revocations that only other groups have journaled. */
record ControlTransfers(GroupRequests requests, GroupStates states) {
    private static final String COPY_PREFIX = "copy of the halt by ";

    void copyRevocations(int targetId) {
        Set<Command.RevokeKeys> ownRevocations =
                Set.copyOf(states.getState(targetId).revocations());
        states.streamStates()
                .flatMap(state -> state.revocations().stream())
                .distinct()
                .filter(revocation -> !ownRevocations.contains(revocation))
                .forEach(revocation -> requests.executeStep(targetId, revocation));
    }

    /** Copies the halts that cover what {@code change} adds to the target group. */
    void copyHalts(int targetId, TopologyChange change) {
        Set<HaltTarget> gainedTargets = change.findGainedTargets();
        Set<HaltTarget> plannedTargets = TopologyChange.findTradableTargets(change.planned());
        Map<HaltTarget, ActiveHalt> halts = new LinkedHashMap<>();
        states.streamStates()
                .flatMap(state -> state.halts().stream())
                .filter(halt -> switch (halt.target().scope()) {
                    case ACCOUNT, STRATEGY -> gainedTargets.contains(halt.target());
                    case VENUE -> !gainedTargets.isEmpty() && plannedTargets.contains(halt.target());
                    default -> !gainedTargets.isEmpty();
                })
                .forEach(halt -> halts.merge(halt.target(), halt, (first, second) -> first.isKill() ? first : second));
        for (ActiveHalt own : states.getState(targetId).halts()) {
            halts.computeIfPresent(own.target(), (target, halt) -> halt.isKill() && !own.isKill() ? halt : null);
        }
        halts.values().forEach(halt -> copyHalt(targetId, halt));
    }

    /** Ends the halts of what has moved to other groups. 'resume' would no longer reach this group. */
    void removeMovedHalts(int groupId, Topology planned) {
        Set<HaltTarget> movedTargets = findMovedTargets(groupId, planned);
        states.getState(groupId).halts().stream()
                .map(ActiveHalt::target)
                .filter(movedTargets::contains)
                .forEach(target -> requests.executeStep(groupId, new Command.Resume(target)));
    }

    /** Returns what only other groups serve, now and after the change. */
    Set<HaltTarget> findMovedTargets(int groupId, Topology planned) {
        Set<HaltTarget> movedTargets = new HashSet<>();
        states.streamStates()
                .forEach(state -> movedTargets.addAll(TopologyChange.findTradableTargets(state.topology())));
        movedTargets.removeAll(
                TopologyChange.findTradableTargets(states.getState(groupId).topology()));
        movedTargets.removeAll(TopologyChange.findTradableTargets(planned));
        return movedTargets;
    }

    private void copyHalt(int targetId, ActiveHalt halt) {
        HaltTarget target = halt.target();
        if (target.scope() == HaltScope.ACCOUNT) {
            requests.executeStep(targetId, new Command.BeginAccountImport(target.name()));
        }
        requests.executeStep(
                targetId,
                halt.isKill() ? new Command.Kill(target) : new Command.Halt(target),
                createCopyOrigin(halt.attribution()));
    }

    /** The target group authenticates only the key of the copying command, so the reason names the original one. */
    private CommandOrigin createCopyOrigin(Attribution original) {
        String reason = original.reason().startsWith(COPY_PREFIX)
                ? original.reason()
                : COPY_PREFIX
                        + original.describeAuthor()
                        + (original.reason().isEmpty() ? "" : ": " + original.reason());
        ByteBuffer truncatedReason = ByteBuffer.allocate(Attribution.MAX_REASON_BYTES);
        StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(reason), truncatedReason, true);
        CommandOrigin origin = requests.originFactory().get();
        return new CommandOrigin(
                origin.commandId(),
                origin.author(),
                StandardCharsets.UTF_8.decode(truncatedReason.flip()).toString());
    }
}
