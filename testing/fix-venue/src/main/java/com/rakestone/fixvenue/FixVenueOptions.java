package com.rakestone.fixvenue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixAcceptorName;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueSwitches;
import com.rakestone.venue.ledger.LedgerHeader;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import quickfix.DataDictionary;
import quickfix.FixVersions;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;

/**
 * What a FIX venue takes from the cluster's configuration.
 *
 * @param sessions QuickFIX/J's ID of each session, by the session's ID in the configuration
 * @param dropCopyIds the sessions that get a copy of each fill and bust
 */
public record FixVenueOptions(
        LedgerHeader ledgerHeader,
        FixVenueSettings fix,
        VenueSwitches switches,
        Map<Integer, SessionID> sessions,
        Set<Integer> dropCopyIds) {

    public FixVenueOptions {
        if ((fix.shortClientOrderIds() || !dropCopyIds.isEmpty()) && switches.fixAcceptor() == FixAcceptorName.LEAN) {
            throw new InvalidInputException(
                    "the lean acceptor supports neither short_client_order_ids nor a drop copy");
        }
    }

    public static FixVenueOptions create(ClusterConfiguration configuration, String venueName) {
        VenueConfiguration venue = configuration.getVenue(venueName);
        FixVenueSettings fix = venue.getFix();
        Map<Integer, SessionID> sessions = new TreeMap<>();
        configuration.sessions().stream()
                .filter(session -> session.venue().equals(venueName))
                .forEach(session -> sessions.put(
                        session.id(),
                        new SessionID(
                                fix.getBeginString(),
                                session.getFix().adaptSettings(fix).targetCompId(),
                                session.getFix().senderCompId())));
        return new FixVenueOptions(
                new LedgerHeader(configuration.clusterId(), venue.id(), venueName),
                fix,
                venue.simulator(),
                sessions,
                configuration.sessions().stream()
                        .filter(session -> session.venue().equals(venueName) && session.isDropCopy())
                        .map(SessionConfiguration::id)
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    String getVenueName() {
        return ledgerHeader.venueName();
    }

    public FixVenueOptions withAcceptor(FixAcceptorName acceptor) {
        return new FixVenueOptions(
                ledgerHeader, fix, switches.withOverrides(List.of(acceptor.formatSwitch())), sessions, dropCopyIds);
    }

    /** Keeps the acceptor and the first session, with default switches and a store in memory. */
    FixVenueOptions reduceForWarmUp() {
        int sessionId = Collections.min(sessions.keySet());
        return new FixVenueOptions(
                ledgerHeader,
                fix.withOverrides(List.of("short_client_order_ids=false")),
                VenueSwitches.DEFAULTS.withOverrides(
                        List.of("fix_memory_store=true", switches.fixAcceptor().formatSwitch())),
                Map.of(sessionId, Objects.requireNonNull(sessions.get(sessionId))),
                Set.of());
    }

    /** Returns QuickFIX/J's defaults, with validation by its {@link DataDictionary}, for sessions without a schedule. */
    public SessionSettings createSessionSettings() {
        SessionSettings settings = new SessionSettings();
        settings.setString(SessionFactory.SETTING_CONNECTION_TYPE, SessionFactory.ACCEPTOR_CONNECTION_TYPE);
        settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
        settings.setString(Session.SETTING_DEFAULT_APPL_VER_ID, FixVersions.FIX50SP2);
        settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
        sessions.values().forEach(id -> settings.setString(id, SessionSettings.BEGINSTRING, id.getBeginString()));
        return settings;
    }
}
