package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.certificates.PemPair;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.ReferenceData;
import com.rakestone.transport.tls.PemFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands that write a key directory. No process starts, and no address is used. */
class KeysCommandTest {
    private static final String HOST = "gateway.invalid";

    /** As {@code openssl req -x509} writes it. */
    private static final String FIRM_CERTIFICATE = """
            -----BEGIN CERTIFICATE-----
            MIIBdTCCARugAwIBAgIUa8dy4n9FYo3+dpq6A5jFL6nKXDwwCgYIKoZIzj0EAwIw
            DzENMAsGA1UEAwwERmlybTAgFw0yNzAxMDkwNTIwNTRaGA8yMTI2MTIxNjA1MjA1
            NFowDzENMAsGA1UEAwwERmlybTBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABHGn
            BjKsYBwvS5Wb5RtNuOijNlVJOHpwYuq8mBifpgnbc7vjtFB+nz8azepgqE+AtODv
            G9MtAaS/+A1U5wi0fQejUzBRMB0GA1UdDgQWBBT1hK10aDLnJ6b6cj0AkE5cBpgE
            ATAfBgNVHSMEGDAWgBT1hK10aDLnJ6b6cj0AkE5cBpgEATAPBgNVHRMBAf8EBTAD
            AQH/MAoGCCqGSM49BAMCA0gAMEUCICs+PcphR1JGOGU1jsLBCS/FQSBZNcbgFt6L
            JxJQ6AV1AiEAxAExoOO0oMTq44Q72ISsFX9lNtozj9g3XAxQ5NyjGWQ=
            -----END CERTIFICATE-----
            """;

    private Path configurationFile;
    private ClusterConfiguration configuration;
    private Path keyDirectory;

    @BeforeEach
    void writeConfiguration(@TempDir Path directory) {
        AtomicInteger port = new AtomicInteger(7000);
        ClusterBuilder builder =
                new ClusterBuilder().venueNames(List.of("ALPHA")).strategies(ClusterBuilder.createStrategies(1));
        configuration = builder.build(42, directory, () -> new Address(HOST, port.incrementAndGet()));
        configurationFile = directory.resolve("cluster.toml");
        keyDirectory = configuration.keyDirectory();
        configuration.write(configurationFile);
        SymbolsFile.write(
                configuration.symbolsFile(),
                ReferenceData.createDefaultSymbols().subList(0, 1));
        LimitsFile.write(configuration.limitsFile(), ReferenceData.createDefaultLimits(builder.getStrategies()));
    }

    @Test
    void initWritesUsableCertificatesAndPrivateKeysOnce() throws IOException {
        CommandRun run = run("keys init").expectDone();

        assertThat(listValues(run, "server")).containsExactly("gateway-1-0", "gateway-1-1", "gateway-1-2", "venue-1");
        assertThat(listValues(run, "problem")).containsOnly("");
        for (String name : List.of("ca.key", "gateway-1-0.tls.key", "venue-1.tls.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyDirectory.resolve(name))))
                    .isEqualTo("rw-------");
        }
        assertThat(listWrittenFiles(run("keys issue"))).isEmpty();
        run("keys init").expectErrorLine(ExitCodes.REFUSED, "already exists");
    }

    @Test
    void loopbackClusterGetsNoCertificate() {
        configuration
                .mapAddresses(address -> Address.ofLoopback(address.port()))
                .write(configurationFile);

        assertThat(listWrittenFiles(run("keys init")))
                .contains("cluster.secret")
                .doesNotContain("ca.crt");
    }

    @Test
    void plaintextClusterGetsCertificatesForItsChangeToTls() {
        configuration.withOverrides(List.of("tls=off")).write(configurationFile);

        assertThat(listWrittenFiles(run("keys init"))).contains("ca.crt", "gateway-1-0.crt");
    }

    @Test
    void formatOfOneReplicaAddsNoFileToGatewayHost() throws IOException {
        run("keys init").expectDone();
        List<String> gatewayFiles = List.of("ca.crt", "cluster.secret", "gateway-1-1.crt", "gateway-1-1.tls.key");
        for (String name : listFiles()) {
            if (!gatewayFiles.contains(name)) {
                Files.delete(keyDirectory.resolve(name));
            }
        }

        run("format --replica 1").expectDone();

        assertThat(listFiles()).isEqualTo(gatewayFiles);
        run("keys issue --renew").expectErrorLine(ExitCodes.BAD_INPUT, "ca.key");
        assertThat(listFiles()).isEqualTo(gatewayFiles);
    }

    @Test
    void issueReplacesCertificatesThatExpireOrLackHostOrKey() throws IOException {
        run("keys init").expectDone();
        CertificateAuthority authority = new CertificateAuthority(
                PemFile.read(keyDirectory.resolve("ca.crt")).parseCertificates().get(0),
                PemFile.read(keyDirectory.resolve("ca.key")).parsePrivateKey("EC"));
        PemPair expiring = authority.issueCertificate(
                "gateway-1-0", List.of(HOST), Instant.now().minus(Duration.ofDays(340)));
        TextFiles.write(keyDirectory.resolve("gateway-1-0.crt"), expiring.certificate());
        TextFiles.write(keyDirectory.resolve("gateway-1-0.tls.key"), expiring.privateKey());
        Files.delete(keyDirectory.resolve("gateway-1-2.tls.key"));
        Address venueAddress = configuration.getVenue(1).address();
        configuration
                .mapAddresses(address -> address.equals(venueAddress) ? new Address("192.0.2.1", 7100) : address)
                .write(configurationFile);

        CommandRun run = run("keys issue");

        assertThat(listWrittenFiles(run))
                .filteredOn(name -> name.endsWith(".crt"))
                .containsExactly("gateway-1-0.crt", "gateway-1-2.crt", "venue-1.crt");
        assertThat(listValues(run, "problem")).containsOnly("");
    }

    @Test
    void renewalKeepsFirmsCertificateAndPendingKey() throws IOException {
        run("keys init").expectDone();
        TextFiles.write(keyDirectory.resolve("gateway-1-0.crt"), FIRM_CERTIFICATE);
        Files.delete(keyDirectory.resolve("gateway-1-1.crt"));

        CommandRun run = run("keys issue --renew");

        assertThat(listWrittenFiles(run))
                .containsExactly("gateway-1-2.crt", "gateway-1-2.tls.key", "venue-1.crt", "venue-1.tls.key");
        assertThat(listValues(run, "problem").get(0)).contains("is not the key of the first certificate");
    }

    @Test
    void firmsCaIsNeverReplaced() throws IOException {
        TextFiles.write(keyDirectory.resolve("ca.crt"), FIRM_CERTIFICATE);

        assertThat(listValues(run("keys init"), "problem")).allMatch(problem -> problem.startsWith("missing"));
        assertThat(listFiles()).doesNotContain("ca.key");

        TextFiles.write(keyDirectory.resolve("ca.key"), "the firm's key");
        run("keys add-ca").expectErrorLine(ExitCodes.BAD_INPUT, "has no CA that rakestone generated");
        assertThat(keyDirectory.resolve("ca.key")).hasContent("the firm's key");
        assertThat(keyDirectory.resolve("ca.crt")).hasContent(FIRM_CERTIFICATE);
    }

    @Test
    void caIsRetiredOnlyAfterRenewalAndFirmsCaStays() {
        run("keys init").expectDone();
        Path caFile = keyDirectory.resolve("ca.crt");
        TextFiles.write(caFile, FIRM_CERTIFICATE + TextFiles.read(caFile).strip());
        run("keys add-ca").expectDone();
        var certificates = PemFile.read(caFile).parseCertificates();

        // Not every client has the new CA yet, so only an explicit renewal may use it for a valid certificate.
        assertThat(listWrittenFiles(run("keys issue"))).isEmpty();
        run("keys retire-ca").expectErrorLine(ExitCodes.REFUSED, "gateway-1-0.crt is from an earlier CA");
        run("keys issue --renew").expectDone();
        run("keys retire-ca").expectDone();

        assertThat(PemFile.read(caFile).parseCertificates()).containsExactly(certificates.get(0), certificates.get(2));
        assertThat(listValues(run("keys issue"), "problem")).containsOnly("");
    }

    private CommandRun run(String commandText) {
        return CommandRun.execute(commandText, "--json", "--config=" + configurationFile);
    }

    private List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(keyDirectory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    private static List<String> listWrittenFiles(CommandRun run) {
        return run.expectDone()
                .getJson("/written_keys")
                .valueStream()
                .map(file -> Path.of(file.asString()).getFileName().toString())
                .toList();
    }

    private static List<String> listValues(CommandRun run, String column) {
        return run.getJson("/certificates")
                .valueStream()
                .map(row -> row.get(column))
                .map(JsonNode::asString)
                .toList();
    }
}
