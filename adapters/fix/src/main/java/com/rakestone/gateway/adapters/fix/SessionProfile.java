package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixField;
import com.rakestone.config.FixLogonSignature;
import com.rakestone.config.FixSessionSettings;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.gateway.adapters.fix.log.Credentials;
import com.rakestone.gateway.session.SequencedSessionSettings;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.transport.boringssl.BoringSsl;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local configuration of one FIX session, with the contents of its files. {@code accounts} are all of the cluster. */
record SessionProfile(
        FixVenueSettings venue,
        String senderCompId,
        List<FixField> credentials,
        @Nullable LogonSigner logonSigner,
        TlsClient tls,
        Set<String> accounts) {
    private static final Logger LOG = LoggerFactory.getLogger(SessionProfile.class);

    static SessionProfile load(ClusterConfiguration configuration, SessionConfiguration session) {
        VenueConfiguration venue = configuration.getVenue(session.venue());
        FixSessionSettings settings = session.getFix();
        List<FixField> credentials = settings.loadCredentials();
        return new SessionProfile(
                venue.getFix(),
                settings.senderCompId(),
                credentials,
                settings.signingKeyFile()
                        .map(file -> new LogonSigner(venue.getFix(), settings.senderCompId(), credentials, file))
                        .orElse(null),
                loadTls(venue, configuration.getTlsFiles().getCaFile()),
                configuration.strategies().stream()
                        .flatMap(strategy -> strategy.accounts().stream())
                        .collect(Collectors.toUnmodifiableSet()));
    }

    SequencedSessionSettings toSessionSettings() {
        return new SequencedSessionSettings(
                (int) TimeUnit.SECONDS.toMillis(venue.heartbeatIntervalSeconds()),
                venue.reportTimeoutMs(),
                venue.maxRequestsPerSecond(),
                switch (venue.sequenceReset()) {
                    case SCHEDULED -> SequenceResetPolicy.VENUE_SCHEDULE;
                    case LOGON -> SequenceResetPolicy.LOGON_FLAG;
                    case NEVER -> SequenceResetPolicy.NEVER;
                },
                venue.possibleDuplicates() != FixVenueSettings.PossibleDuplicates.GAP_FILL,
                venue.maxResendMessages(),
                venue.sendOrderId(),
                new VenueFeatures(
                        OrderTypeEncoder.computeFeatureMask(venue),
                        venue.extraTags(),
                        venue.maxOrdersWithExtraFields()));
    }

    Credentials toLogCredentials() {
        return new Credentials(
                credentials,
                venue.logonSignature().map(FixLogonSignature::tag).stream().toList());
    }

    private static TlsClient loadTls(VenueConfiguration venue, Path clusterCaFile) {
        FixVenueSettings settings = venue.getFix();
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
