package com.rakestone.gateway.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.NodeTls;
import com.rakestone.config.TextFiles;
import com.rakestone.config.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateMonitorTest {
    private final Instant issueTime = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private TlsFiles files;
    private NodeTls tls;
    private CertificateMonitor monitor;

    @BeforeEach
    void createMonitor(@TempDir Path directory) {
        AtomicInteger unusedPort = new AtomicInteger();
        ClusterConfiguration configuration = new ClusterBuilder()
                .addOverrides(List.of("tls=on"))
                .build(1, directory, () -> Address.ofLoopback(unusedPort.incrementAndGet()));
        files = configuration.getTlsFiles();
        tls = TlsFixture.createTls(configuration, issueTime);
        monitor = new CertificateMonitor(tls);
    }

    @Test
    void alarmStartsThirtyDaysBeforeExpiry() {
        assertThat(checkAfterDays(334)).isEmpty();
        assertThat(checkAfterDays(336))
                .singleElement()
                .asString()
                .contains("server certificate is valid only until " + issueTime.plus(Duration.ofDays(365)));
        assertThat(checkAfterDays(3_621)).hasSize(2).anyMatch(alarm -> alarm.contains("ca certificate"));
    }

    @Test
    void unusableFileIsAlarmUntilItIsRepaired() {
        Path certificateFile = files.getCertificateFile("gateway-1-0");
        String validText = TextFiles.read(certificateFile);

        TextFiles.write(certificateFile, validText.substring(0, 100));
        assertThat(checkAfterDays(0)).singleElement().asString().contains(certificateFile.toString(), "truncated");

        TextFiles.write(certificateFile, validText);
        assertThat(checkAfterDays(0)).isEmpty();
    }

    @Test
    void retiringTheCaOfTheCertificateInUseIsAlarm() {
        TextFiles.write(
                files.getCaFile(),
                CertificateAuthority.generate(1, issueTime).formatPem().certificate());

        assertThat(checkAfterDays(0)).singleElement().asString().contains("ca.crt lacks the CA");
    }

    @Test
    void certificateIsRefusedOnlyAfterItsExpiry() {
        checkAfterDays(364);
        assertThat(monitor.isCertificateRefused()).isFalse();
        checkAfterDays(366);
        assertThat(monitor.isCertificateRefused()).isTrue();
    }

    @Test
    void unusableCaFileOfAFixVenueIsAlarm() {
        Path caFile = files.getCaFile().resolveSibling("venue.crt");
        TextFiles.write(caFile, TextFiles.read(files.getCaFile()));
        monitor = new CertificateMonitor(
                tls, List.of(FixVenueSettings.create("VENUE").withOverrides(List.of("tls_ca_file=" + caFile))));
        assertThat(checkAfterDays(0)).isEmpty();

        TextFiles.write(caFile, "");

        assertThat(checkAfterDays(0)).singleElement().asString().contains(caFile.toString());
    }

    private List<String> checkAfterDays(int dayCount) {
        monitor.checkCertificates(issueTime.plus(Duration.ofDays(dayCount)));
        return monitor.getAlarms();
    }
}
