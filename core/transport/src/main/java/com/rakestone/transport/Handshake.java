package com.rakestone.transport;

import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.ChallengeEncoder;
import com.rakestone.protocol.sbe.HelloDecoder;
import com.rakestone.protocol.sbe.HelloEncoder;
import com.rakestone.protocol.sbe.RefusalReason;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The part of the mutual keyed challenge that both sides share. Each proof covers both nonces, the identity and the versions. */
abstract class Handshake implements FrameHandler {
    static final byte INITIATOR_LABEL = 1;
    static final byte ACCEPTOR_LABEL = 2;

    private static final int HELLO_OFFSET = 1;
    private static final int CHALLENGE_OFFSET = HELLO_OFFSET + HelloEncoder.BLOCK_LENGTH;

    private final byte[] transcript = new byte[CHALLENGE_OFFSET + ChallengeEncoder.BLOCK_LENGTH];

    final Socket socket;
    final Connection connection;
    final UnsafeBuffer helloBody = new UnsafeBuffer(transcript, HELLO_OFFSET, HelloEncoder.BLOCK_LENGTH);
    final UnsafeBuffer challengeBody = new UnsafeBuffer(transcript, CHALLENGE_OFFSET, ChallengeEncoder.BLOCK_LENGTH);
    private boolean isPeerVerified;

    Handshake(Socket socket, RandomGenerator random) {
        this.socket = socket;
        connection = new Connection(socket);
        // This sets the local nonce. Every other byte is overwritten before a proof is computed.
        random.nextBytes(transcript);
    }

    /** Processes the received frames of the handshake. Returns whether the connection is now open and authenticated. */
    final boolean advance() {
        boolean hasFrame = true;
        while (hasFrame && !isPeerVerified) {
            hasFrame = connection.poll(this, 1) > 0;
        }
        connection.flush();
        return isPeerVerified && connection.isOpen();
    }

    final void sendProof(int frameType, byte label, Credential credential) {
        byte[] proof = computeProof(label, credential);
        connection.offer(frameType, new UnsafeBuffer(proof), 0, proof.length);
    }

    /** Checks the peer's proof, and refuses the connection if it is wrong. */
    final boolean verifyProof(DirectBuffer buffer, int offset, byte label, Credential credential) {
        byte[] expectedProof = computeProof(label, credential);
        byte[] receivedProof = new byte[expectedProof.length];
        buffer.getBytes(offset, receivedProof);
        isPeerVerified = MessageDigest.isEqual(expectedProof, receivedProof);
        if (!isPeerVerified) {
            connection.refuse(RefusalReason.WRONG_KEY, "the key of " + credential.getPrincipal() + " does not match");
        }
        return isPeerVerified;
    }

    /** A Challenge of version 1 ends with its nonce. */
    final int getChallengeLength() {
        return decodeHello().protocolVersion() == 1
                ? ChallengeEncoder.protocolVersionEncodingOffset()
                : ChallengeEncoder.BLOCK_LENGTH;
    }

    final HelloDecoder decodeHello() {
        return new HelloDecoder().wrap(helloBody, 0, HelloDecoder.BLOCK_LENGTH, 0);
    }

    /** Sets the connection's version. Refuses the connection and returns false if this build does not speak it. */
    final boolean selectVersion(WireProtocol protocol, int version) {
        if (protocol.supportsVersion(version)) {
            connection.setProtocolVersion(version);
        } else {
            connection.refuse(RefusalReason.UNSUPPORTED_VERSION, protocol.describeUnsupportedVersion(version));
        }
        return connection.isOpen();
    }

    private byte[] computeProof(byte label, Credential credential) {
        transcript[0] = label;
        return credential.getSecret().computeMac(Arrays.copyOf(transcript, CHALLENGE_OFFSET + getChallengeLength()));
    }
}
