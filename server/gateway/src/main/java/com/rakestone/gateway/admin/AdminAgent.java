package com.rakestone.gateway.admin;

import com.rakestone.admin.AdminChannel;
import com.rakestone.admin.AdminJson;
import com.rakestone.admin.AdminReply;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.protocol.Scale;
import com.rakestone.transport.Acceptor;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one replica's admin port, and initializes a new group. See {@link AdminRequest} for the requests. */
public final class AdminAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(AdminAgent.class);

    private final NanoClock clock;
    private final GatewayControl control;
    private final AdminAuthorizer authorizer;
    private final CommandSubmitter submitter;
    private final GroupBootstrap bootstrap;
    private final AdminRequestHandler requestHandler;
    private final Acceptor acceptor;
    private final BiConsumer<Principal, Connection> connectionHandler = this::addSession;
    private final AdminSessions sessions;
    private final ReplicaDirectory directory;
    private boolean hasNewRevocation;

    /** Binds the admin port. */
    public AdminAgent(
            TransportContext context, AdminOptions options, GatewayControl control, ReplicaDirectory directory) {
        this.directory = directory;
        this.control = control;
        clock = context.clock();
        authorizer = new AdminAuthorizer(options.configuration(), options.secret(), control::getReferenceData);
        sessions = new AdminSessions(authorizer);
        submitter = new CommandSubmitter(control, clock.nanoTime());
        bootstrap = new GroupBootstrap(context, options, control, submitter);
        requestHandler = new AdminRequestHandler(options, control, submitter, bootstrap);
        acceptor = new Acceptor(
                context,
                options.getBindAddress(),
                options.secret().getClusterId(),
                authorizer,
                AdminChannel.BUFFER_SIZES);
    }

    public AdminAuthorizer getAuthorizer() {
        return authorizer;
    }

    /** Any thread may call it. */
    public boolean isAcceptFailing() {
        return acceptor.isAcceptFailing();
    }

    /** Returns why the group is not initialized. Any thread may call it. */
    public Optional<String> findBootstrapFailure() {
        return bootstrap.findFailure();
    }

    /** Decodes and encodes a kill command without submitting it, so that the first real one loads no classes. */
    @Override
    public void onStart() {
        Command kill = new Command.Kill(HaltTarget.FIRM);
        byte[] json = AdminJson.MAPPER.writeValueAsBytes(new AdminRequest.Execute(new CommandOrigin(1, "", ""), kill));
        AdminJson.MAPPER.readValue(json, AdminRequest.class);
        CommandEncoder.encodeFrames(1, "", "", kill);
    }

    @Override
    public int doWork() {
        int workCount = submitter.receiveResults() + acceptor.poll(connectionHandler);
        workCount += requestHandler.continueRequests();
        bootstrap.advance();
        sessions.checkKeys(control.getReferenceData(), hasNewRevocation);
        hasNewRevocation = false;
        long nowNs = clock.nanoTime();
        return workCount + sessions.poll(nowNs) + submitter.sendEntries(nowNs);
    }

    @Override
    public void onClose() {
        acceptor.close();
        sessions.close();
    }

    @Override
    public String roleName() {
        return "admin";
    }

    private void addSession(Principal principal, Connection connection) {
        long nowNs = clock.nanoTime();
        sessions.addSession(
                new AdminSession(
                        principal,
                        connection,
                        request -> answerRequest(principal, request, connection.getProtocolVersion()),
                        nowNs),
                nowNs);
    }

    private CompletableFuture<AdminReply> answerRequest(
            Principal principal, AdminRequest request, int protocolVersion) {
        if (protocolVersion < Scale.ADMIN_PROTOCOL_VERSION
                && request.hasScaledAmounts()
                && control.getReferenceData().catalog().hasScales()) {
            return CompletableFuture.completedFuture(
                    AdminReply.ofRefusal(
                            "a symbol has its own price_decimals or quantity_decimals, which this release of the command line would misread; upgrade it"));
        }
        if (!request.changesMembership() || principal.keyGeneration() == Principal.SECRET_HOLDER_GENERATION) {
            return answerIfAuthorized(principal, request);
        }
        return authorizer
                .findRefusal(principal, request)
                .map(refusal -> CompletableFuture.completedFuture(AdminReply.ofRefusal(refusal)))
                .orElseGet(() -> requestHandler.runIfCaughtUp(() -> answerIfAuthorized(principal, request)));
    }

    private CompletableFuture<AdminReply> answerIfAuthorized(Principal principal, AdminRequest request) {
        // The key is read first, because the engine stage may remove it between the two calls.
        Optional<KeyIdentity> key = authorizer.findKey(principal);
        Optional<String> refusal = authorizer.findRefusal(principal, request);
        return key.isPresent() && refusal.isEmpty()
                ? handleRequest(request, key.get())
                : CompletableFuture.completedFuture(
                        AdminReply.ofRefusal(refusal.orElse("the key list has just changed")));
    }

    private CompletableFuture<AdminReply> handleRequest(AdminRequest request, KeyIdentity key) {
        if (request instanceof AdminRequest.AnnounceMove move) {
            LOG.info("Key {} sent {}", key, move);
            return CompletableFuture.completedFuture(directory.recordMove(move));
        } else if (request instanceof AdminRequest.AnnounceRevocations announcement) {
            for (Command.RevokeKeys revocation : announcement.revocations()) {
                if (authorizer.recordRevocation(revocation)) {
                    LOG.warn("Key {} announced {}, which this replica has not applied", key, revocation);
                    hasNewRevocation = true;
                }
            }
            return CompletableFuture.completedFuture(AdminReply.ofMessage(Outcome.DONE, ""));
        }
        return requestHandler.handleRequest(request, key);
    }
}
