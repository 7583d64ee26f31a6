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
 * @param accounts the accounts routed to it; if empty, every account that no other session of the venue lists. A
 *     venue's sessions with the same accounts form a pool.
 * @param standby the session is logged on, and takes orders, only while no other session of its pool can
 * @param draining the session takes no new order
 */
public record SessionConfiguration(
        @Range(min = 1, max = ClusterConfiguration.MAX_ID) int id,
        String venue,
        int group,
        @Default("[]") List<String> accounts,
        @Default("false") boolean standby,
        @Default("false") boolean draining,
        Optional<FixSessionSettings> fix,
        Optional<OuchSessionSettings> ouch) {
    public SessionConfiguration {
        accounts = List.copyOf(accounts);
    }

    public SessionConfiguration(
            int id, String venue, int group, List<String> accounts, Optional<FixSessionSettings> fix) {
        this(id, venue, group, accounts, false, false, fix, Optional.empty());
    }

    /** Creates a session of a venue with the simulated protocol. */
    public SessionConfiguration(int id, String venue, int group, List<String> accounts) {
        this(id, venue, group, accounts, Optional.empty());
    }

    public FixSessionSettings getFix() {
        return fix.orElseThrow(() -> new InvalidInputException("session " + id + " has no [sessions.fix] table"));
    }

    /** Returns the session whose pool this one joins as a standby, instead of listing its accounts. */
    public Optional<Integer> getMainSessionId() {
        return fix.flatMap(FixSessionSettings::spareFor);
    }

    public boolean isDropCopy() {
        return fix.flatMap(FixSessionSettings::dropCopy).isPresent();
    }

    public boolean isStandby() {
        return standby || getMainSessionId().isPresent();
    }

    public SessionConfiguration withAccounts(List<String> newAccounts) {
        return new SessionConfiguration(id, venue, group, newAccounts, standby, draining, fix, ouch);
    }

    public SessionConfiguration withDraining(boolean isDraining) {
        return new SessionConfiguration(id, venue, group, accounts, standby, isDraining, fix, ouch);
    }

    public SessionConfiguration withFix(FixSessionSettings settings) {
        return new SessionConfiguration(
                id, venue, group, accounts, standby, draining, Optional.of(settings), Optional.empty());
    }

    public OuchSessionSettings getOuch() {
        return ouch.orElseThrow(() -> new InvalidInputException("session " + id + " has no [sessions.ouch] table"));
    }

    public SessionConfiguration withOuch(OuchSessionSettings settings) {
        return new SessionConfiguration(
                id, venue, group, accounts, standby, draining, Optional.empty(), Optional.of(settings));
    }

    /** Returns whether the session's protocol has a table in each gateway's file, and replicated state of its own. */
    public boolean hasProtocolTable() {
        return fix.isPresent() || ouch.isPresent();
    }
}
