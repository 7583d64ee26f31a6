package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import java.util.List;
import java.util.Optional;

/**
 * One venue session.
 *
 * @param venue the name of the venue
 * @param group the ID of the group that serves the session
 * @param accounts the accounts routed to it; if empty, every account that no other session of the venue lists
 */
public record SessionConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        String venue,
        int group,
        @Default("[]") List<String> accounts,
        Optional<FixSessionSettings> fix) {
    public SessionConfiguration {
        accounts = List.copyOf(accounts);
    }

    /** Creates a session of a venue with the simulated protocol. */
    public SessionConfiguration(int id, String venue, int group, List<String> accounts) {
        this(id, venue, group, accounts, Optional.empty());
    }

    public FixSessionSettings getFix() {
        return fix.orElseThrow(() -> new InvalidInputException("session " + id + " has no [sessions.fix] table"));
    }

    /** Is empty unless this is a spare session, which has no route. */
    public Optional<Integer> getMainSessionId() {
        return fix.flatMap(FixSessionSettings::spareFor);
    }

    public SessionConfiguration withFix(FixSessionSettings settings) {
        return new SessionConfiguration(id, venue, group, accounts, Optional.of(settings));
    }
}
