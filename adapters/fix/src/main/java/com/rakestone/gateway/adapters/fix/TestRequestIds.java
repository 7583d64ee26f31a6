package com.rakestone.gateway.adapters.fix;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the TestReqIDs of the venue's latest TestRequests, which the journal omits, until their Heartbeats are sent. */
final class TestRequestIds {
    private static final int CAPACITY = 64;

    private final Map<Long, String> idsByNumber = new LinkedHashMap<>();

    void putId(long sequenceNumber, CharSequence id) {
        idsByNumber.put(sequenceNumber, id.toString());
        if (idsByNumber.size() > CAPACITY) {
            idsByNumber.remove(idsByNumber.keySet().iterator().next());
        }
    }

    @Nullable
    String removeId(long sequenceNumber) {
        return idsByNumber.remove(sequenceNumber);
    }
}
