package com.rakestone.transport;

import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.ChallengeEncoder;
import com.rakestone.protocol.sbe.ChallengeResponseDecoder;
import com.rakestone.protocol.sbe.HelloDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.RelayNoticeDecoder;
import com.rakestone.protocol.sbe.RelayRequestDecoder;
import com.rakestone.protocol.sbe.WelcomeEncoder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Checks the Hello, sends the Challenge, verifies the response and sends the Welcome. */
final class AcceptorHandshake extends Handshake {
    final long startTimeNs;
    final String remoteHost;
    boolean hasReceivedBytes;
    private final long clusterId;
    private final CredentialSource credentials;
    private final CredentialSource relayCredentials;
    private @Nullable Credential credential;

    AcceptorHandshake(
            Socket socket,
            TransportContext context,
            long clusterId,
            CredentialSource credentials,
            CredentialSource relayCredentials) {
        super(socket, context.random());
        this.clusterId = clusterId;
        this.credentials = credentials;
        this.relayCredentials = relayCredentials;
        startTimeNs = context.clock().nanoTime();
        remoteHost = socket.getRemoteHost();
    }

    Principal getPrincipal() {
        return Objects.requireNonNull(credential).getPrincipal();
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        boolean isFirstFrame = credential == null && connection.getRoute() == Route.DIRECT;
        if (credential == null && type == HelloDecoder.TEMPLATE_ID && length >= HelloDecoder.BLOCK_LENGTH) {
            helloBody.putBytes(0, buffer, offset, HelloDecoder.BLOCK_LENGTH);
            onHello(decodeHello());
        } else if (credential != null
                && type == ChallengeResponseDecoder.TEMPLATE_ID
                && length == ChallengeResponseDecoder.BLOCK_LENGTH) {
            if (verifyProof(buffer, offset, INITIATOR_LABEL, credential)) {
                sendProof(WelcomeEncoder.TEMPLATE_ID, ACCEPTOR_LABEL, credential);
            }
        } else if (isFirstFrame && type == RelayRequestDecoder.TEMPLATE_ID) {
            connection.setRoute(Route.TO_RELAY);
        } else if (isFirstFrame && type == RelayNoticeDecoder.TEMPLATE_ID) {
            connection.setRoute(Route.RELAYED);
        } else {
            connection.refuseFrame(type, length);
        }
        return true;
    }

    private void onHello(HelloDecoder hello) {
        WireProtocol protocol = WireProtocol.ofRole(hello.role());
        if (!selectVersion(protocol, Math.min(hello.protocolVersion(), protocol.getMaxVersion()))) {
            return;
        }
        if (hello.clusterId() != clusterId) {
            connection.refuse(
                    RefusalReason.WRONG_CLUSTER,
                    String.format(
                            "the key is for cluster %016x, but this node is in cluster %016x",
                            hello.clusterId(), clusterId));
            return;
        }
        Principal principal = new Principal(hello.role(), hello.principalId(), hello.keyGeneration());
        credential =
                (connection.getRoute() == Route.TO_RELAY ? relayCredentials : credentials).findCredential(principal);
        if (credential == null || !credential.getPrincipal().equals(principal)) {
            connection.refuse(RefusalReason.NOT_AUTHORIZED, principal + " is not authorized on this port");
            return;
        }
        new ChallengeEncoder().wrap(challengeBody, 0).protocolVersion(connection.getProtocolVersion());
        connection.offer(ChallengeEncoder.TEMPLATE_ID, challengeBody, 0, getChallengeLength());
    }
}
