package com.rakestone.transport;

import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.ChallengeDecoder;
import com.rakestone.protocol.sbe.ChallengeEncoder;
import com.rakestone.protocol.sbe.ChallengeResponseEncoder;
import com.rakestone.protocol.sbe.HelloEncoder;
import com.rakestone.protocol.sbe.RelayNoticeEncoder;
import com.rakestone.protocol.sbe.RelayRequestEncoder;
import com.rakestone.protocol.sbe.WelcomeEncoder;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** Sends Hello, answers the Challenge and verifies the Welcome. */
final class InitiatorHandshake extends Handshake {
    private final Credential credential;
    private final WireProtocol protocol;
    private boolean hasAnsweredChallenge;

    InitiatorHandshake(Socket socket, RandomGenerator random, Credential credential, Route route) {
        super(socket, random);
        this.credential = credential;
        Principal principal = credential.getPrincipal();
        protocol = WireProtocol.ofRole(principal.role());
        new HelloEncoder()
                .wrap(helloBody, 0)
                .protocolVersion(protocol.getMaxVersion())
                .clusterId(credential.getClusterId())
                .role(principal.role())
                .principalId(principal.id())
                .keyGeneration(principal.keyGeneration());
        connection.setRoute(route);
        if (route != Route.DIRECT) {
            connection.claim(
                    route == Route.TO_RELAY ? RelayRequestEncoder.TEMPLATE_ID : RelayNoticeEncoder.TEMPLATE_ID, 0);
        }
        connection.offer(HelloEncoder.TEMPLATE_ID, helloBody, 0, helloBody.capacity());
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (!hasAnsweredChallenge && type == ChallengeEncoder.TEMPLATE_ID && length == ChallengeEncoder.BLOCK_LENGTH) {
            challengeBody.putBytes(0, buffer, offset, length);
            if (selectVersion(
                    protocol,
                    new ChallengeDecoder().wrap(challengeBody, 0, length, 0).protocolVersion())) {
                sendProof(ChallengeResponseEncoder.TEMPLATE_ID, INITIATOR_LABEL, credential);
            }
            hasAnsweredChallenge = true;
        } else if (hasAnsweredChallenge
                && type == WelcomeEncoder.TEMPLATE_ID
                && length == WelcomeEncoder.BLOCK_LENGTH) {
            verifyProof(buffer, offset, ACCEPTOR_LABEL, credential);
        } else {
            connection.refuseFrame(type, length);
        }
        return true;
    }
}
