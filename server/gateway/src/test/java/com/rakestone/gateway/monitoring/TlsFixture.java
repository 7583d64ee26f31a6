package com.rakestone.gateway.monitoring;

import com.rakestone.certificates.CertificateAuthority;
import com.rakestone.certificates.PemPair;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.NodeTls;
import com.rakestone.config.TextFiles;
import com.rakestone.config.TlsFiles;
import com.rakestone.transport.tls.TlsProvider;
import java.time.Instant;
import java.util.List;

/** The TLS files of replica 0 of group 1. */
final class TlsFixture {
    private static final String NAME = TlsFiles.getGatewayName(1, 0);

    private TlsFixture() {}

    static NodeTls createTls(ClusterConfiguration configuration, Instant issueTime) {
        CertificateAuthority authority = CertificateAuthority.generate(1, issueTime);
        PemPair pair = authority.issueCertificate(NAME, List.of("127.0.0.1"), issueTime);
        TlsFiles files = configuration.getTlsFiles();
        TextFiles.write(files.getCaFile(), authority.formatPem().certificate());
        TextFiles.write(files.getCertificateFile(NAME), pair.certificate());
        TextFiles.writeSecret(files.getKeyFile(NAME), pair.privateKey());
        return new NodeTls(
                configuration, NodeTls.Node.ofGateway(configuration, 1, 0), List.of(), TlsProvider.JDK, warning -> {});
    }
}
