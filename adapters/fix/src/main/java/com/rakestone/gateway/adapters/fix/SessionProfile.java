package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixDropCopySettings;
import com.rakestone.config.FixField;
import com.rakestone.config.FixLogonSignature;
import com.rakestone.config.FixSessionSettings;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.gateway.adapters.fix.log.Credentials;
import com.rakestone.gateway.session.SequencedSessionSettings;
import com.rakestone.gateway.session.link.VenueTls;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.transport.tls.TlsClient;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The local configuration of one FIX session, with the contents of its files. {@code accounts} are all of the cluster. */
record SessionProfile(
        FixVenueSettings venue,
        String senderCompId,
        List<FixField> credentials,
        @Nullable LogonSigner logonSigner,
        TlsClient tls,
        Set<String> accounts,
        Optional<FixDropCopySettings> dropCopy) {

    static SessionProfile load(ClusterConfiguration configuration, SessionConfiguration session) {
        VenueConfiguration venue = configuration.getVenue(session.venue());
        FixSessionSettings settings = session.getFix();
        List<FixField> credentials = settings.loadCredentials();
        FixVenueSettings venueSettings = settings.adaptSettings(venue.getFix());
        return new SessionProfile(
                venueSettings,
                settings.senderCompId(),
                credentials,
                createSigner(venueSettings, settings, credentials),
                VenueTls.loadTls(venue, configuration.getTlsFiles().getCaFile()),
                configuration.strategies().stream()
                        .flatMap(strategy -> strategy.accounts().stream())
                        .collect(Collectors.toUnmodifiableSet()),
                settings.dropCopy());
    }

    /** Returns whether {@link #load} would give the same messages. The TLS files are reloaded when they change. */
    boolean hasSettings(ClusterConfiguration configuration, SessionConfiguration session) {
        FixSessionSettings settings = session.getFix();
        if (!venue.equals(settings.adaptSettings(
                        configuration.getVenue(session.venue()).getFix()))
                || !dropCopy.equals(settings.dropCopy())
                || !senderCompId.equals(settings.senderCompId())
                || !credentials.equals(settings.loadCredentials())) {
            return false;
        }
        LogonSigner otherSigner = createSigner(venue, settings, credentials);
        return logonSigner == null ? otherSigner == null : otherSigner != null && logonSigner.hasKeyOf(otherSigner);
    }

    private static @Nullable LogonSigner createSigner(
            FixVenueSettings venue, FixSessionSettings settings, List<FixField> credentials) {
        return settings.signingKeyFile()
                .map(file -> new LogonSigner(venue, settings.senderCompId(), credentials, file))
                .orElse(null);
    }

    /** {@code venueAddress} is that of the journal. */
    @Nullable
    InetSocketAddress selectAddress(@Nullable InetSocketAddress venueAddress) {
        return dropCopy.flatMap(FixDropCopySettings::address)
                .map(Address::toSocketAddress)
                .orElse(venueAddress);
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
                venue.massCancelScopes().contains(FixVenueSettings.MassCancelScope.SESSION),
                venue.massCancelScopes().contains(FixVenueSettings.MassCancelScope.SYMBOL),
                venue.massCancelScopes().contains(FixVenueSettings.MassCancelScope.FIRM) && dropCopy.isEmpty(),
                dropCopy.isPresent(),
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
}
