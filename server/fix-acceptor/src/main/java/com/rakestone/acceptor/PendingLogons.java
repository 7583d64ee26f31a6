package com.rakestone.acceptor;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixClientSettings;
import com.rakestone.fix.Framing;
import com.rakestone.fix.GarbledMessageException;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.transport.Credential;
import com.rakestone.transport.Principal;
import com.rakestone.transport.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The connections before their authentication. A refused one gets no Logout, which would need one of a session's numbers. */
final class PendingLogons implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 256;
    private static final int MAX_LOGON_LENGTH = 4096;
    private static final long LOGON_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final int MINOR_VERSION_INDEX = "8=FIX.4.".length();

    private record Candidate(Socket socket, String host, ByteBuffer input, long deadlineNs) {}

    private record Destination(SessionAgent agent, ClientSession session) {}

    private final AcceptorContext context;
    private final Map<String, Destination> destinationsByCompId = new HashMap<>();
    private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
    private final InboundMessage message = new InboundMessage();
    private final ByteBuffer receivedBytes;
    private final RefusalLog refusals;

    PendingLogons(AcceptorContext context, List<SessionAgent> agents) {
        this.context = context;
        for (SessionAgent agent : agents) {
            for (ClientSession session : agent.listSessions()) {
                destinationsByCompId.put(
                        session.getOptions().settings().clientCompId(), new Destination(agent, session));
            }
        }
        receivedBytes = context.transport().network().allocateBuffer(MAX_LOGON_LENGTH);
        refusals = new RefusalLog(context.transport().clock().nanoTime());
    }

    void addConnection(Socket socket, long nowNs) {
        if (candidates.size() == MAX_CONNECTION_COUNT) {
            refuseConnection(candidates.remove(), "too many connections await their Logon", nowNs);
        }
        socket.attach(context.transport().poller());
        candidates.add(new Candidate(
                socket, socket.getRemoteHost(), ByteBuffer.allocate(MAX_LOGON_LENGTH), nowNs + LOGON_TIMEOUT_NS));
    }

    /** Returns the number of connections that have left. */
    int poll(long nowNs) {
        int initialCount = candidates.size();
        for (int index = 0; index < initialCount; index++) {
            Candidate candidate = candidates.remove();
            try {
                if (!tryLogOn(candidate, nowNs)) {
                    candidates.add(candidate);
                }
            } catch (IOException | GarbledMessageException failure) {
                refuseConnection(candidate, String.valueOf(failure.getMessage()), nowNs);
            }
        }
        return initialCount - candidates.size();
    }

    @Override
    public void close() {
        candidates.forEach(candidate -> candidate.socket().close());
        candidates.clear();
    }

    /** Returns false while the Logon is incomplete. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer spans its whole array.
    private boolean tryLogOn(Candidate candidate, long nowNs) throws IOException, GarbledMessageException {
        ByteBuffer input = candidate.input();
        if (nowNs - candidate.deadlineNs() > 0 || !input.hasRemaining()) {
            throw new IOException("no Logon of up to " + MAX_LOGON_LENGTH + " bytes has arrived within 5 s");
        }
        Socket socket = candidate.socket();
        int byteCount = socket.finishHandshake() && socket.isReadable()
                ? socket.read(receivedBytes.clear().limit(input.remaining()))
                : 0;
        if (byteCount < 0) {
            throw new IOException("the client closed the connection");
        } else if (byteCount == 0 || input.put(receivedBytes.flip()).position() <= MINOR_VERSION_INDEX) {
            return false;
        }
        String beginString =
                input.get(MINOR_VERSION_INDEX) == '2' ? FixClientSettings.FIX_42 : FixClientSettings.FIX_44;
        Framing framing = new Framing(beginString);
        int bodyLength = framing.findBodyLength(input.array(), 0, input.position());
        if (bodyLength == Framing.INCOMPLETE) {
            return false;
        }
        message.parseBody(input.array(), framing.getBodyOffset(), framing.getBodyOffset() + bodyLength);
        Destination destination = findDestination(beginString);
        Credential credential = authenticate(destination.session().getOptions());
        LogonRequest logon = LogonRequest.decode(
                message,
                destination.session().getOptions().settings(),
                context.wallClock().nanoTime());
        input.flip().position(framing.getEndOffset(bodyLength));
        socket.detach();
        destination
                .agent()
                .offerArrival(new SessionAgent.Arrival(
                        destination.session(), socket, candidate.host(), logon, credential, input));
        return true;
    }

    private Destination findDestination(String beginString) throws IOException {
        if (message.getType() != Fix.LOGON) {
            throw new IOException("the first message is not a Logon");
        }
        String compId = message.findText(FIX42Tags.SenderCompID).toString();
        Destination destination = destinationsByCompId.get(compId);
        if (destination == null) {
            throw new IOException("no strategy of this group has client_comp_id " + compId);
        }
        FixClientSettings settings = destination.session().getOptions().settings();
        if (!settings.beginString().equals(beginString)
                || !settings.gatewayCompId().contentEquals(message.findText(FIX42Tags.TargetCompID))) {
            throw new IOException(compId + " needs BeginString " + settings.beginString() + " and TargetCompID "
                    + settings.gatewayCompId());
        }
        return destination;
    }

    /** The password is the text of the strategy's key file, so rotation and revocation apply to it. A drop copy has the
     * read-only key, and the result is the trading key, with which the gateway stores its notes. */
    private Credential authenticate(SessionOptions options) throws IOException {
        int strategyId = options.strategyId();
        Role role = options.settings().dropCopy() ? Role.OBSERVER : Role.STRATEGY;
        try {
            Credential credential =
                    Credential.parse(message.findText(Fix.PASSWORD).toString());
            int generation = credential.getPrincipal().keyGeneration();
            Credential expected = context.secret().deriveCredential(new Principal(role, strategyId, generation));
            if (MessageDigest.isEqual(toBytes(credential), toBytes(expected))
                    && generation >= context.referenceData().get().getMinKeyGeneration(Role.STRATEGY, strategyId)) {
                return context.secret().deriveCredential(new Principal(Role.STRATEGY, strategyId, generation));
            }
        } catch (IllegalArgumentException malformed) {
            throw new IOException("Password (554) is not the text of a key file", malformed);
        }
        throw new IOException("Password (554) is not the " + role + " key in force of strategy " + strategyId);
    }

    private static byte[] toBytes(Credential credential) {
        return credential.format().getBytes(StandardCharsets.US_ASCII);
    }

    private void refuseConnection(Candidate candidate, String reason, long nowNs) {
        refusals.logRefusal(candidate.host(), reason, nowNs);
        candidate.socket().close();
    }
}
