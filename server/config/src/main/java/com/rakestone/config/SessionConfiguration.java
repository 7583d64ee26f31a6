package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.Range;
import java.util.List;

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
        @Default("[]") List<String> accounts) {
    public SessionConfiguration {
        accounts = List.copyOf(accounts);
    }
}
