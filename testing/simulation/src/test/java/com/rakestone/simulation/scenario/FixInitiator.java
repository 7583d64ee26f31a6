package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * An initiator with a message store, which tries the next replica after each lost connection. It fails at a number that is
 * too low, and at a number that has had other contents.
 */
final class FixInitiator implements ClusterListener {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final Set<String> SESSION_TYPES = Set.of("0", "1", "2", "4", "5", "A");

    private record Request(String type, String fields, String time) {}

    /** The application messages, in sequence. */
    final List<Map<Integer, String>> reports = new ArrayList<>();

    private final SimulatedCluster cluster;
    private final FixPeer peer;
    private final Map<Long, Request> requestsByNumber = new HashMap<>();
    private final Map<Long, Map<Integer, String>> contentsByNumber = new HashMap<>();
    private final TreeMap<Long, Map<Integer, String>> earlyMessages = new TreeMap<>();
    private long expectedNumber = 1;
    private boolean isLoggedOn;
    private int replicaId = -1;
    private long receiveTimeNs;
    private long sendTimeNs;
    private int duplicateCount;

    FixInitiator(SimulatedCluster cluster, FixPeer peer) {
        this.cluster = cluster;
        this.peer = peer;
    }

    /** Without a logon, the request waits in the store. */
    void sendRequest(String type, String fields) {
        requestsByNumber.put(peer.nextNumber, new Request(type, fields, peer.formatTime(0)));
        if (isLoggedOn) {
            peer.send(type, fields);
        } else {
            peer.nextNumber++;
        }
    }

    boolean isCaughtUp() {
        return isLoggedOn && earlyMessages.isEmpty();
    }

    int getReplicaId() {
        return replicaId;
    }

    int getDuplicateCount() {
        return duplicateCount;
    }

    void requestEveryMessage() {
        peer.send("2", "7=1|16=0");
    }

    void moveToNextReplica() {
        replicaId = (replicaId + 1) % 3;
        isLoggedOn = false;
        earlyMessages.clear();
        peer.connect(replicaId);
        peer.send("A", "98=0|108=1|554=" + peer.getPassword());
        receiveTimeNs = cluster.getTimeNs();
    }

    @Override
    public void onStep() {
        peer.poll(true);
        while (!peer.messages.isEmpty()) {
            receiveTimeNs = cluster.getTimeNs();
            onMessage(peer.messages.remove());
        }
        if (cluster.getTimeNs() - receiveTimeNs > (peer.isOpen() ? TIMEOUT_NS : RECONNECT_INTERVAL_NS)) {
            moveToNextReplica();
        } else if (isLoggedOn && cluster.getTimeNs() - sendTimeNs > INTERVAL_NS) {
            sendTimeNs = cluster.getTimeNs();
            peer.send("0", "");
        }
    }

    private void onMessage(Map<Integer, String> message) {
        long number = Long.parseLong(message.get(34));
        String type = message.get(35);
        assertThat(type).as("%s", message).isNotIn("3", "j");
        checkContents(number, message);
        if (number < expectedNumber) {
            assertThat(message).containsEntry(43, "Y");
            duplicateCount += SESSION_TYPES.contains(type) ? 0 : 1;
            if (type.equals("4") && Long.parseLong(message.get(36)) > expectedNumber) {
                earlyMessages.put(expectedNumber, message);
            }
        } else {
            assertThat(number == expectedNumber || type.equals("A") || !earlyMessages.isEmpty())
                    .as("no gap before %s", message)
                    .isTrue();
            onSessionMessage(type, number, message);
            earlyMessages.put(number, message);
        }
        while (earlyMessages.containsKey(expectedNumber)) {
            Map<Integer, String> next = earlyMessages.get(expectedNumber);
            expectedNumber = next.get(35).equals("4") ? Long.parseLong(next.get(36)) : expectedNumber + 1;
            earlyMessages.headMap(expectedNumber).clear();
            if (!SESSION_TYPES.contains(next.get(35))) {
                reports.add(next);
            }
        }
    }

    private void onSessionMessage(String type, long number, Map<Integer, String> message) {
        switch (type) {
            case "A" -> {
                isLoggedOn = true;
                if (number > expectedNumber) {
                    peer.send("2", "7=" + expectedNumber + "|16=0");
                }
            }
            case "1" -> peer.send("0", "112=" + message.get(112));
            case "2" -> resendRequests(Long.parseLong(message.get(7)));
            case "5" -> assertThat(message.get(58)).contains("TestRequest");
            default -> {}
        }
    }

    private void resendRequests(long firstNumber) {
        for (long number = firstNumber; number < peer.nextNumber; number++) {
            Request request = requestsByNumber.get(number);
            if (request == null) {
                peer.send("4", number, "43=Y|123=Y|36=" + (number + 1));
            } else {
                peer.send(request.type(), number, "43=Y|122=" + request.time() + "|" + request.fields());
            }
        }
    }

    /** Session messages have no contents, so that they equal the gap fills that stand for them. */
    private void checkContents(long number, Map<Integer, String> message) {
        Map<Integer, String> contents = new HashMap<>(SESSION_TYPES.contains(message.get(35)) ? Map.of() : message);
        contents.keySet().removeAll(Set.of(9, 10, 43, 52, 122));
        long endNumber = message.get(35).equals("4") ? Long.parseLong(message.get(36)) : number + 1;
        for (long covered = number; covered < endNumber; covered++) {
            assertThat(contentsByNumber.computeIfAbsent(covered, absent -> contents))
                    .as("message %d", covered)
                    .isEqualTo(contents);
        }
    }
}
