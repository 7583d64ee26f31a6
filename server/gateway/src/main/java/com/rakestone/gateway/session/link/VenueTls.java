package com.rakestone.gateway.session.link;

import com.rakestone.config.Address;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueLinkSettings;
import com.rakestone.transport.boringssl.BoringSsl;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS of a link that leaves the firm's network, which is independent of the cluster's. */
public final class VenueTls {
    private static final Logger LOG = LoggerFactory.getLogger(VenueTls.class);

    private VenueTls() {}

    /** Reads the certificates of a FIX or OUCH venue, or throws an exception that names the file. */
    public static TlsClient loadTls(VenueConfiguration venue, Path clusterCaFile) {
        VenueLinkSettings settings = venue.findLinkSettings().orElseThrow();
        TrustedAuthorities authorities =
                new TrustedAuthorities(settings.tlsCaFile().orElse(clusterCaFile), LOG::warn);
        TlsClient tls = new TlsClient(settings.tls(), authorities, BoringSsl.PROVIDER);
        if (settings.tlsCertificateFile().isPresent()) {
            tls = tls.withCertificate(TlsCertificate.loadForClient(
                    settings.tlsCertificateFile().orElseThrow(),
                    settings.tlsKeyFile().orElseThrow(),
                    LOG::warn));
        }
        tls.prepareFor(Stream.concat(Stream.of(venue.address()), settings.backupAddresses().stream())
                .map(Address::toSocketAddress)
                .toList());
        return tls;
    }
}
