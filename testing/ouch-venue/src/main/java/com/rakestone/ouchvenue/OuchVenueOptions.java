package com.rakestone.ouchvenue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.OuchSwitches;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.protocol.Names;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.LedgerHeader;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings of an OUCH venue.
 *
 * @param firstTradingDay the day, as YYYYMMDD, that a venue with an empty ledger opens
 * @param groupIdsByAccount by which the ledger finds the account of an order
 */
public record OuchVenueOptions(
        LedgerHeader ledgerHeader,
        int firstTradingDay,
        List<Credentials> credentials,
        Map<String, Integer> groupIdsByAccount,
        VenueSwitches venueSwitches,
        VenueSizes sizes) {

    /** The login of one OUCH account, which is the ledger's session {@code sessionId}. */
    public record Credentials(int sessionId, String username, String password) {
        public Credentials {
            requireValid(
                    sessionId > 0 && sessionId <= Character.MAX_VALUE,
                    "sessionId " + sessionId + " must be from 1 to 65535");
            requireValid(
                    username.matches("[!-~]{1,6}"),
                    "username '" + username + "' must have 1 to 6 printable ASCII characters");
            requireValid(
                    password.matches("[!-~]{0,10}"),
                    "the password of " + username + " must have at most 10 printable ASCII characters");
        }

        /** Both are case-insensitive. */
        boolean matchesLogin(String loginUsername, String loginPassword) {
            return username.equalsIgnoreCase(loginUsername.stripTrailing())
                    && password.equalsIgnoreCase(loginPassword.stripTrailing());
        }
    }

    public OuchVenueOptions {
        credentials = List.copyOf(credentials);
        groupIdsByAccount = Collections.unmodifiableMap(new TreeMap<>(groupIdsByAccount));
        groupIdsByAccount.keySet().forEach(account -> Names.requireValid("account", account));
        requireValid(
                credentials.stream().map(Credentials::sessionId).distinct().count() == credentials.size()
                        && credentials.stream()
                                        .map(login -> login.username().toUpperCase(Locale.ROOT))
                                        .distinct()
                                        .count()
                                == credentials.size(),
                "each of the credentials must have its own sessionId and username");
    }

    /** Takes the logins, the accounts and the switches of the venue called {@code venueName}. */
    public static OuchVenueOptions create(
            ClusterConfiguration configuration, String venueName, int firstTradingDay, VenueSizes sizes) {
        VenueConfiguration venue = configuration.getVenue(venueName);
        return new OuchVenueOptions(
                new LedgerHeader(configuration.clusterId(), venue.id(), venueName),
                firstTradingDay,
                configuration.sessions().stream()
                        .filter(session -> session.venue().equals(venueName))
                        .map(session -> new Credentials(
                                session.id(),
                                session.getOuch().username(),
                                session.getOuch().loadPassword()))
                        .toList(),
                venue.getOuch().getGroupIdsByAccount(),
                venue.simulator(),
                sizes);
    }

    public OuchVenueOptions withSwitches(VenueSwitches switches) {
        return new OuchVenueOptions(ledgerHeader, firstTradingDay, credentials, groupIdsByAccount, switches, sizes);
    }

    void checkSwitches() {
        requireValid(venueSwitches.reportLatencyUs() == 0, "an OUCH venue needs report_latency_us = 0");
        requireValid(
                venueSwitches.fillBeforeAcceptProbability() == 0,
                "an OUCH venue needs fill_before_accept_probability = 0");
    }

    OuchSwitches ouchSwitches() {
        return venueSwitches.getOuch();
    }

    private static void requireValid(boolean isValid, String problem) {
        if (!isValid) {
            throw new InvalidInputException(problem);
        }
    }
}
