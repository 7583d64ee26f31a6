package com.rakestone.config;

import com.rakestone.transport.tls.TlsMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The keys of a connection that {@code [venues.fix]} and {@code [venues.ouch]} share. */
public interface VenueLinkSettings {
    int maxRequestsPerSecond();

    int probeIntervalMs();

    int maxLogonRetryIntervalMs();

    List<Address> backupAddresses();

    TradingHours parseTradingHours();

    TlsMode tls();

    Optional<Path> tlsCaFile();

    Optional<Path> tlsCertificateFile();

    Optional<Path> tlsKeyFile();
}
