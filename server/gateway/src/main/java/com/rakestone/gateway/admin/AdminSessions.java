package com.rakestone.gateway.admin;

import com.rakestone.engine.api.ReferenceSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The open admin connections. At a limit it closes a connection of the key that uses the most, and never refuses the new
 * one, so no client can lock an operator out. See journal/admin-port-bounds.md.
 */
final class AdminSessions implements AutoCloseable {
    static final int MAX_SESSION_COUNT = 64;

    /** For unfinished requests, requests in progress and unsent replies together. */
    static final int MAX_BUFFERED_BYTES = 24 * 1024 * 1024;

    /** Oldest first. */
    private final List<AdminSession> sessions = new ArrayList<>();

    private final AdminAuthorizer authorizer;
    private ReferenceSnapshot checkedReferenceData = ReferenceSnapshot.EMPTY;

    AdminSessions(AdminAuthorizer authorizer) {
        this.authorizer = authorizer;
    }

    void addSession(AdminSession session, long nowNs) {
        checkKey(session);
        if (!session.isOpen()) {
            return;
        }
        if (sessions.size() == MAX_SESSION_COUNT) {
            // The newer half is kept, since a command line client is idle between its role probe and its command.
            List<AdminSession> candidates = selectLargestUser(candidate -> 1);
            evictSession(Collections.max(
                    candidates.subList(0, (candidates.size() + 1) / 2),
                    Comparator.comparingLong(candidate -> candidate.getIdleDurationNs(nowNs))));
        }
        sessions.add(session);
    }

    @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
    void checkKeys(ReferenceSnapshot referenceData, boolean hasNewRevocation) {
        if (hasNewRevocation || referenceData != checkedReferenceData) {
            checkedReferenceData = referenceData;
            sessions.forEach(this::checkKey);
        }
    }

    int poll(long nowNs) {
        int workCount = 0;
        for (int index = 0; index < sessions.size(); index++) {
            AdminSession session = sessions.get(index);
            long previousByteCount = session.getBufferedByteCount();
            workCount += session.poll(nowNs);
            if (!session.isOpen()) {
                evictSession(session);
                index--;
            } else if (session.getBufferedByteCount() > previousByteCount) {
                // An eviction may skip a session in this pass. The work count makes the next pass follow at once.
                enforceByteLimit();
                workCount++;
            }
        }
        return workCount;
    }

    @Override
    public void close() {
        sessions.forEach(AdminSession::close);
    }

    private void checkKey(AdminSession session) {
        authorizer.findKeyRefusal(session.getPrincipal()).ifPresent(session::refuseKey);
    }

    private void enforceByteLimit() {
        ToLongFunction<AdminSession> usage = AdminSession::getBufferedByteCount;
        while (sumUsage(sessions, usage) > MAX_BUFFERED_BYTES) {
            evictSession(Collections.max(selectLargestUser(usage), Comparator.comparingLong(usage)));
        }
    }

    /** Returns the sessions of the key with the highest total {@code usage}, oldest first. */
    private List<AdminSession> selectLargestUser(ToLongFunction<AdminSession> usage) {
        return Collections.max(
                sessions.stream()
                        .collect(Collectors.groupingBy(
                                AdminSession::getPrincipal, LinkedHashMap::new, Collectors.toList()))
                        .values(),
                Comparator.comparingLong(keySessions -> sumUsage(keySessions, usage)));
    }

    private static long sumUsage(List<AdminSession> selected, ToLongFunction<AdminSession> usage) {
        return selected.stream().mapToLong(usage).sum();
    }

    private void evictSession(AdminSession session) {
        session.close();
        sessions.remove(session);
    }
}
