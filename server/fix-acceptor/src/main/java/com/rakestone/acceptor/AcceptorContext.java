package com.rakestone.acceptor;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.transport.ClusterSecret;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsClient;
import java.util.function.Supplier;
import org.agrona.ErrorHandler;
import org.agrona.concurrent.EpochNanoClock;

/**
 * What a gateway gives its acceptor.
 *
 * @param tls for the connections to the group's strategy ports
 * @param errorHandler gets the exception of a session, which then starts again from the day's first event
 */
public record AcceptorContext(
        TransportContext transport,
        TlsClient tls,
        EpochNanoClock wallClock,
        ClusterSecret secret,
        Supplier<ReferenceSnapshot> referenceData,
        ErrorHandler errorHandler) {
    AcceptorContext withTransport(TransportContext otherTransport) {
        return new AcceptorContext(otherTransport, tls, wallClock, secret, referenceData, errorHandler);
    }
}
