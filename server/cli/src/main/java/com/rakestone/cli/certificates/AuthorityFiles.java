package com.rakestone.cli.certificates;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.certificates.PemPair;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import com.rakestone.transport.tls.PemFile;
import com.rakestone.transport.tls.TlsCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** {@code ca.crt}, which lists the trusted CAs, and {@code ca.key}, which is the key of the one that issues. */
record AuthorityFiles(ClusterConfiguration configuration) {
    Path getCertificateFile() {
        return configuration.getTlsFiles().getCaFile();
    }

    Path getKeyFile() {
        return configuration.keyDirectory().resolve("ca.key");
    }

    List<X509Certificate> loadCertificates() {
        return PemFile.read(getCertificateFile()).parseCertificates();
    }

    /** Returns the issuing CA, if this directory has its key. */
    Optional<CertificateAuthority> findAuthority() {
        return Files.exists(getKeyFile()) ? Optional.of(loadAuthority()) : Optional.empty();
    }

    CertificateAuthority loadAuthority() {
        if (Files.notExists(getKeyFile()) || Files.notExists(getCertificateFile())) {
            throw new InvalidInputException(
                    "issuing certificates needs both " + getKeyFile() + " and " + getCertificateFile());
        }
        List<X509Certificate> generatedCertificates = loadCertificates().stream()
                .filter(CertificateAuthority::isGenerated)
                .toList();
        if (generatedCertificates.isEmpty()) {
            throw new InvalidInputException(getCertificateFile() + " has no CA that rakestone generated; remove "
                    + getKeyFile() + " from this directory, and issue the servers' certificates at your own CA");
        }
        PrivateKey key = PemFile.read(getKeyFile()).parsePrivateKey("EC");
        return generatedCertificates.stream()
                .filter(certificate -> TlsCertificate.isKeyPair(certificate.getPublicKey(), key))
                .map(certificate -> new CertificateAuthority(certificate, key))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        getKeyFile() + " is not the key of a generated CA in " + getCertificateFile()));
    }

    /** Makes a new CA the issuing one. The present CAs stay trusted. */
    void addAuthority(Instant now) {
        var unused = findAuthority(); // Refuses to replace a key that was not generated.
        PemPair pair =
                CertificateAuthority.generate(configuration.clusterId(), now).formatPem();
        String previousText = Files.exists(getCertificateFile())
                ? TextFiles.read(getCertificateFile()).stripTrailing() + "\n"
                : "";
        // In this order, an interruption leaves the previous key with its certificate.
        TextFiles.write(getCertificateFile(), previousText + pair.certificate());
        TextFiles.writeSecret(getKeyFile(), pair.privateKey());
    }

    void writeCertificates(List<X509Certificate> certificates) {
        TextFiles.write(
                getCertificateFile(),
                certificates.stream().map(CertificateAuthority::formatPem).collect(Collectors.joining()));
    }
}
