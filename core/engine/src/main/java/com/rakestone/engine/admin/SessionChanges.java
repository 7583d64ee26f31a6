package com.rakestone.engine.admin;

import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionAddressTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.StagedSessionAddressDecoder;
import com.rakestone.protocol.sbe.StagedSessionDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the sessions of a staged topology, and refuses changes that would separate a session from its history. */
final class SessionChanges {
    private static final Pattern ADDRESS_SYNTAX = Pattern.compile("\\p{Graph}+:(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    private record AddressPart(int sessionId, String text, int keyGeneration) {
        AddressPart appendPart(AddressPart next) {
            Validation.requireRange(
                    "address length",
                    (long) text.length() + next.text.length(),
                    1,
                    SessionAddressTable.MAX_ADDRESS_LENGTH);
            return new AddressPart(sessionId, text + next.text, keyGeneration);
        }
    }

    private SessionChanges() {}

    static List<Topology.Session> decodeSessions(StagingTable staging) {
        Map<Integer, AddressPart> addresses = decodeAddresses(staging);
        return staging.decodeRows(
                new StagedSessionDecoder(), row -> addAddress(decodeSession(row), addresses.get(row.sessionId())));
    }

    /** Returns the omitted sessions that have a staged address, with that address. */
    static List<Topology.Session> decodeOmittedSessions(State state, List<Topology.Session> plannedSessions) {
        Map<Integer, AddressPart> addresses = new HashMap<>(decodeAddresses(state.staging));
        plannedSessions.forEach(session -> addresses.remove(session.sessionId()));
        return state.sessions.listSessions().stream()
                .filter(session -> addresses.containsKey(session.sessionId()))
                .map(session -> addAddress(session, addresses.get(session.sessionId())))
                .toList();
    }

    private static Map<Integer, AddressPart> decodeAddresses(StagingTable staging) {
        return staging
                .decodeRows(
                        new StagedSessionAddressDecoder(),
                        row -> new AddressPart(row.sessionId(), row.addressPart(), row.keyGeneration()))
                .stream()
                .collect(Collectors.toMap(AddressPart::sessionId, part -> part, AddressPart::appendPart));
    }

    static void validateChange(State state, Topology current, Topology planned) {
        SessionTable sessions = state.sessions;
        planned.sessions().forEach(session -> requireSameVenue(sessions, session));
        Set<Topology.Route> plannedRoutes = Set.copyOf(planned.routes());
        Set<Integer> plannedIds =
                planned.sessions().stream().map(Topology.Session::sessionId).collect(Collectors.toSet());
        sessions.streamTopologyIds()
                .filter(sessionId -> !plannedIds.contains(sessionId))
                .forEach(sessionId -> requireRestoredVenue(state, sessionId));
        Stream.concat(
                        sessions.streamTopologyIds().boxed().filter(sessionId -> !plannedIds.contains(sessionId)),
                        current.routes().stream()
                                .filter(route -> !plannedRoutes.contains(route))
                                .map(Topology.Route::sessionId)
                                .distinct()
                                .flatMap(poolId ->
                                        state.pools.streamMemberIds(poolId).boxed()))
                .forEach(sessionId -> requireAgreementWithVenue(state, sessionId));
        for (Topology.Route route : current.routes()) {
            if (!plannedRoutes.contains(route)) {
                String subject = "the route of account '" + route.account() + "'";
                state.pools
                        .streamMemberIds(route.sessionId())
                        .forEach(memberId -> requireNoCarriedExposure(state, memberId, subject));
                requireNoUnreconciledExposure(state, route.account());
            }
        }
    }

    /** The restore would no longer wait for a removed session's venue. */
    private static void requireRestoredVenue(State state, int sessionId) {
        if (RestoreStatus.awaitsCancels(state, sessionId) || RestoreStatus.awaitsStatement(state, sessionId)) {
            throw new CommandRefusal(state.sessions.describeSession(sessionId)
                    + " must stay until the restore has its venue's 'session confirm-cancels' and any statement");
        }
    }

    private static void requireNoUnreconciledExposure(State state, String account) {
        int accountId = state.accounts.findId(account);
        CarriedExposureTable rows = state.carriedExposure;
        if (IntStream.concat(rows.streamSessionRows(CarriedExposureTable.UNRECONCILED), rows.streamUnsettledRows())
                .anyMatch(
                        row -> state.positions.getInt(rows.getPosition(row), PositionTable.ACCOUNT_ID) == accountId)) {
            throw new CommandRefusal(
                    "account '" + account
                            + "' has exposure reserved for unknown fills; run 'executions import --as-of' and 'clear-breaks' before removing a route");
        }
    }

    static void requireNoCarriedExposure(State state, int sessionId, String subject) {
        if (state.sessions.isSet(sessionId, SessionTable.IS_DETACHED)
                && state.carriedExposure.streamSessionRows(sessionId).findAny().isPresent()) {
            throw new CommandRefusal(state.sessions.describeSession(sessionId)
                    + " is detached with reserved exposure, so " + subject + " must stay until the venue answers");
        }
    }

    /** Otherwise the venue may have fills that only this session and its routes can book. */
    private static void requireAgreementWithVenue(State state, int sessionId) {
        SessionTable sessions = state.sessions;
        if (sessions.isSet(sessionId, SessionTable.HAS_BREAK) && !RestoreStatus.isExcusedSession(state, sessionId)) {
            throw new CommandRefusal(sessions.describeSession(sessionId)
                    + " has a break; run 'session resync' before removing it or one of its routes");
        }
        if (state.group.isSet(GroupTable.IS_AWAITING_VENUES)
                && sessions.isSet(sessionId, SessionTable.FIRST_UNKNOWN_NUMBER)) {
            throw new CommandRefusal(
                    sessions.describeSession(sessionId)
                            + " has not confirmed the journal; it and its routes must stay until it has, or until 'accept-journal'");
        }
    }

    /** Request numbers and report sequences belong to the pair of session and venue, even after a removal. */
    private static void requireSameVenue(SessionTable sessions, Topology.Session session) {
        int sessionId = session.sessionId();
        if (sessionId < sessions.getRowLimit()
                && sessions.isSet(sessionId, SessionTable.VENUE_ID)
                && (sessions.get(sessionId, SessionTable.VENUE_ID) != session.venueId()
                        || !sessions.getText(sessionId, SessionTable.VENUE_NAME).equals(session.venue()))) {
            throw new CommandRefusal(sessions.describeSession(sessionId) + " cannot change to venue " + session.venue()
                    + " with ID " + session.venueId() + "; add a session with an unused ID instead");
        }
    }

    private static Topology.Session decodeSession(StagedSessionDecoder row) {
        int sessionId = Validation.requireId("sessionId", row.sessionId());
        int venueId = Validation.requireId("venueId", row.venueId());
        String venue = Validation.requireName("venue", row.venueName());
        return new Topology.Session(sessionId, venueId, venue);
    }

    private static Topology.Session addAddress(Topology.Session session, @Nullable AddressPart address) {
        if (address == null) {
            return session;
        }
        Matcher matcher = ADDRESS_SYNTAX.matcher(address.text());
        if (!matcher.matches()) {
            throw new CommandRefusal(
                    "address '" + address.text() + "' of venue " + session.venue() + " is not host:port");
        }
        Validation.requireRange("port", Integer.parseInt(matcher.group(1)), 1, MAX_PORT);
        Validation.requireRange("keyGeneration", address.keyGeneration(), 1, Integer.MAX_VALUE);
        return new Topology.Session(
                session.sessionId(), session.venueId(), session.venue(), address.text(), address.keyGeneration());
    }
}
