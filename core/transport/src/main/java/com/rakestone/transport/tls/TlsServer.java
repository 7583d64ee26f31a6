package com.rakestone.transport.tls;

import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;

/** The TLS of one node's listeners. Thread-safe. */
public final class TlsServer {
    /** Whether a port also accepts plaintext. */
    public enum Requirement {
        REQUIRED,
        OPTIONAL
    }

    private final Map<Integer, Requirement> requirementsByPort;
    private final TlsCertificate certificate;
    private final TlsProvider provider;
    private final Supplier<SSLEngine> engineFactory;

    /** A port that {@code requirementsByPort} omits accepts only plaintext. */
    public TlsServer(TlsCertificate certificate, Map<Integer, Requirement> requirementsByPort, TlsProvider provider) {
        this.requirementsByPort = Map.copyOf(requirementsByPort);
        this.certificate = certificate;
        this.provider = provider;
        engineFactory = provider.createServerFactory(certificate);
        HandshakeThreads.INBOUND.prestartAllCoreThreads();
    }

    /** Returns a context whose listeners use this server's TLS, and whose connections use that of {@code client}. */
    public TransportContext wrapContext(TransportContext context, TlsClient client) {
        return context.withNetwork(new TlsNetwork(context.network().getPlaintextNetwork(), client, this));
    }

    Socket wrapSocket(Socket socket, int port) {
        Requirement requirement = requirementsByPort.get(port);
        if (requirement == null) {
            return socket;
        }
        TlsSocket.Role role =
                requirement == Requirement.REQUIRED ? TlsSocket.Role.SERVER : TlsSocket.Role.OPTIONAL_SERVER;
        return new TlsSocket(socket, role, engineFactory, provider, certificate.getRetirementFlag());
    }
}
