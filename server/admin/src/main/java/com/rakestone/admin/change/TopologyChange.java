package com.rakestone.admin.change;

import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One group's journaled topology, and the one that the configuration file gives it. */
record TopologyChange(Topology current, Topology planned) {
    /** Returns the accounts, strategies and venues for which {@code topology} can admit an order. */
    static Set<HaltTarget> findTradableTargets(Topology topology) {
        Set<HaltTarget> targets = new HashSet<>();
        Set<Integer> sessionIds = new HashSet<>();
        for (Topology.Route route : topology.routes()) {
            targets.add(HaltTarget.ofAccount(route.account()));
            sessionIds.add(route.sessionId());
        }
        topology.sessions().stream()
                .filter(session -> sessionIds.contains(session.sessionId()))
                .forEach(session -> targets.add(HaltTarget.ofVenue(session.venueId())));
        topology.strategies().stream()
                .filter(strategy -> !strategy.accounts().isEmpty())
                .forEach(strategy -> targets.add(HaltTarget.ofStrategy(strategy.strategyId())));
        return targets;
    }

    Set<HaltTarget> findGainedTargets() {
        Set<HaltTarget> targets = findTradableTargets(planned);
        targets.removeAll(findTradableTargets(current));
        return targets;
    }

    List<String> listGainedAccounts() {
        return findGainedTargets().stream()
                .filter(target -> target.scope() == HaltScope.ACCOUNT)
                .map(HaltTarget::name)
                .sorted()
                .toList();
    }

    /** Returns the planned topology without the new routes, and without the permissions of the new strategies. */
    Topology buildInterimTopology() {
        Set<HaltTarget> gainedTargets = findGainedTargets();
        Set<Topology.Route> currentRoutes = Set.copyOf(current.routes());
        return new Topology(
                planned.rulesVersion(),
                planned.capacities(),
                planned.sessions(),
                planned.routes().stream().filter(currentRoutes::contains).toList(),
                planned.strategies().stream()
                        .map(strategy -> gainedTargets.contains(HaltTarget.ofStrategy(strategy.strategyId()))
                                ? new Topology.Strategy(strategy.strategyId(), List.of())
                                : strategy)
                        .toList(),
                planned.sharing(),
                planned.poolMembers());
    }
}
