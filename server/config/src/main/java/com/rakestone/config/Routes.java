package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The map from (account, venue) to a pool of sessions, which its member with the lowest ID represents. */
public final class Routes {
    /** Represents every account that no session lists. It is not a valid name. */
    private static final String UNLISTED_ACCOUNT = "";

    private final Map<String, Map<String, SessionConfiguration>> sessionsByVenueAndAccount = new LinkedHashMap<>();

    private final Map<Integer, Integer> poolIdsBySession = new HashMap<>();

    private record PoolKey(String venue, int groupId, Set<String> accounts) {}

    Routes(List<SessionConfiguration> sessions) {
        Map<PoolKey, List<SessionConfiguration>> pools = sessions.stream()
                .filter(session -> session.getMainSessionId().isEmpty() && !session.isDropCopy())
                .collect(Collectors.groupingBy(
                        session -> new PoolKey(session.venue(), session.group(), Set.copyOf(session.accounts())),
                        LinkedHashMap::new,
                        Collectors.toList()));
        sessions.stream()
                .filter(SessionConfiguration::isDropCopy)
                .forEach(session -> poolIdsBySession.put(session.id(), session.id()));
        for (List<SessionConfiguration> members : pools.values()) {
            SessionConfiguration first = Collections.min(members, Comparator.comparingInt(SessionConfiguration::id));
            String keyPath = "sessions[" + sessions.indexOf(first) + "]";
            if (members.stream().allMatch(member -> member.standby() || member.draining())) {
                throw new InvalidSettingException(
                        keyPath, "every session in the pool of session " + first.id() + " is standby or draining");
            }
            members.forEach(member -> poolIdsBySession.put(member.id(), first.id()));
            for (String account : first.accounts().isEmpty() ? List.of(UNLISTED_ACCOUNT) : first.accounts()) {
                addRoute(account, first, keyPath + ".accounts");
            }
        }
    }

    /** Returns the ID of the session that represents the pool of {@code session}. */
    public int getPoolId(SessionConfiguration session) {
        return Objects.requireNonNull(
                poolIdsBySession.get(session.getMainSessionId().orElse(session.id())));
    }

    public Optional<SessionConfiguration> findSession(String account, String venue) {
        Map<String, SessionConfiguration> sessions = sessionsByVenueAndAccount.getOrDefault(venue, Map.of());
        return Optional.ofNullable(sessions.getOrDefault(account, sessions.get(UNLISTED_ACCOUNT)));
    }

    /** Returns the session of {@code account} at each venue that it can reach. */
    public List<SessionConfiguration> getSessions(String account) {
        return sessionsByVenueAndAccount.keySet().stream()
                .flatMap(venue -> findSession(account, venue).stream())
                .toList();
    }

    /** Returns the IDs of the groups through which {@code account} trades, in ascending order. */
    public List<Integer> getGroupIds(String account) {
        return getSessions(account).stream()
                .map(SessionConfiguration::group)
                .distinct()
                .sorted()
                .toList();
    }

    boolean hasAccountInSeveralGroups() {
        return sessionsByVenueAndAccount.values().stream()
                .flatMap(sessions -> sessions.keySet().stream())
                .anyMatch(account -> getGroupIds(account).size() > 1);
    }

    private void addRoute(String account, SessionConfiguration session, String keyPath) {
        SessionConfiguration previous = sessionsByVenueAndAccount
                .computeIfAbsent(session.venue(), venue -> new LinkedHashMap<>())
                .put(account, session);
        if (previous != null) {
            String subject = account.equals(UNLISTED_ACCOUNT) ? "every unlisted account" : "account '" + account + "'";
            throw new InvalidSettingException(
                    keyPath,
                    "sessions %d and %d both route %s to venue %s; the sessions of a pool need the same group and accounts"
                            .formatted(previous.id(), session.id(), subject, session.venue()));
        }
    }
}
