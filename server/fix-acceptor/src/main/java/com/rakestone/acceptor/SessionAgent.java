package com.rakestone.acceptor;

import com.rakestone.transport.Credential;
import com.rakestone.transport.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.ManyToOneConcurrentLinkedQueue;

/** Serves one thread's share of the FIX sessions. Any thread may call its methods, apart from those of {@link Agent}. */
final class SessionAgent implements Agent {
    private static final int MIN_VERSION = 5;

    /**
     * An authenticated connection, whose socket is detached.
     *
     * @param input the bytes that followed the Logon
     */
    record Arrival(
            ClientSession session,
            Socket socket,
            String host,
            LogonRequest logon,
            Credential credential,
            ByteBuffer input) {}

    private final AcceptorContext context;
    private final Runnable wakeup;
    private final ClientSession[] sessions;
    private final ManyToOneConcurrentLinkedQueue<Arrival> arrivals = new ManyToOneConcurrentLinkedQueue<>();
    private final RefusalLog refusals;
    private volatile boolean isAvailable;
    private volatile boolean hearsEveryReplica;

    SessionAgent(List<SessionOptions> options, AcceptorContext context, IdHasher hasher, Runnable wakeup) {
        this.context = context;
        this.wakeup = wakeup;
        sessions = options.stream()
                .map(session -> new ClientSession(session, context, hasher, wakeup))
                .toArray(ClientSession[]::new);
        refusals = new RefusalLog(context.transport().clock().nanoTime());
    }

    /** Another thread may read only their options. */
    List<ClientSession> listSessions() {
        return Arrays.asList(sessions);
    }

    void offerArrival(Arrival arrival) {
        arrivals.offer(arrival);
        wakeup.run();
    }

    /** Returns whether any session's state was current a moment ago. */
    boolean isAvailable() {
        return isAvailable;
    }

    boolean hearsEveryReplica() {
        return hearsEveryReplica;
    }

    @Override
    public int doWork() {
        if (context.referenceData().get().activeVersion() < MIN_VERSION) {
            return 0;
        }
        long nowNs = context.transport().clock().nanoTime();
        int workCount = adoptArrival(nowNs);
        // Every session's requests leave before any session's reports are written.
        for (ClientSession session : sessions) {
            workCount += session.pollRequests(nowNs);
        }
        boolean hasAvailableSession = false;
        boolean hasEveryReplica = false;
        for (ClientSession session : sessions) {
            workCount += session.pollEvents(nowNs);
            hasAvailableSession |= session.isAvailable();
            hasEveryReplica = hasEveryReplica || session.hearsEveryReplica();
        }
        if (isAvailable != hasAvailableSession || hearsEveryReplica != hasEveryReplica) {
            isAvailable = hasAvailableSession;
            hearsEveryReplica = hasEveryReplica;
        }
        return workCount;
    }

    /** Follows the close of the {@link FixPortAgent}, so that no connection arrives later. */
    @Override
    public void onClose() {
        hearsEveryReplica = false;
        CloseHelper.closeAll(sessions);
        for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            arrival.socket().close();
        }
    }

    @Override
    public String roleName() {
        return "fix-sessions";
    }

    private int adoptArrival(long nowNs) {
        Arrival arrival = arrivals.poll();
        if (arrival == null) {
            return 0;
        }
        String refusal = arrival.session().findRefusal();
        if (refusal == null) {
            arrival.socket().attach(context.transport().poller());
            arrival.session().acceptConnection(arrival);
        } else {
            refusals.logRefusal(arrival.host(), refusal, nowNs);
            arrival.socket().close();
        }
        return 1;
    }
}
