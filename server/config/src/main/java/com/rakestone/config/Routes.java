package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The map from (account, venue) to a session. */
public final class Routes {
    /** Represents every account that no session lists. It is not a valid name. */
    private static final String UNLISTED_ACCOUNT = "";

    private final Map<String, Map<String, SessionConfiguration>> sessionsByVenueAndAccount = new LinkedHashMap<>();

    Routes(List<SessionConfiguration> sessions) {
        for (int index = 0; index < sessions.size(); index++) {
            SessionConfiguration session = sessions.get(index);
            if (session.getMainSessionId().isPresent()) {
                continue;
            }
            for (String account : session.accounts().isEmpty() ? List.of(UNLISTED_ACCOUNT) : session.accounts()) {
                addRoute(account, session, "sessions[" + index + "].accounts");
            }
        }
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
                    "sessions %d and %d both route %s to venue %s"
                            .formatted(previous.id(), session.id(), subject, session.venue()));
        }
    }
}
