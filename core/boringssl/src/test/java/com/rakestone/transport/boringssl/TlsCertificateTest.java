package com.rakestone.transport.boringssl;

import static com.rakestone.transport.boringssl.TlsFixture.AUTHORITY;
import static com.rakestone.transport.boringssl.TlsFixture.HOST;
import static com.rakestone.transport.boringssl.TlsFixture.NOW;
import static com.rakestone.transport.boringssl.TlsFixture.OTHER_AUTHORITY;
import static com.rakestone.transport.boringssl.TlsFixture.writeFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.certificates.PemPair;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Dialer;
import com.rakestone.transport.boringssl.TlsFixture.Pair;
import com.rakestone.transport.tls.TlsCertificate;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TlsConfigurationException;
import com.rakestone.transport.tls.TlsMode;
import com.rakestone.transport.tls.TlsProvider;
import com.rakestone.transport.tls.TlsServer;
import com.rakestone.transport.tls.TlsServer.Requirement;
import com.rakestone.transport.tls.TrustedAuthorities;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TlsCertificateTest {
    private static final String PROVIDERS = "com.rakestone.transport.boringssl.TlsStreamTest#listProviders";

    /** Self-signed and for this test only, because the generator has no other curve than P-256. */
    private static final PemPair P521_PAIR = new PemPair("""
-----BEGIN CERTIFICATE-----
MIICEjCCAXOgAwIBAgIUIbdZUumMbSIvZZWj4CvXq0WeZggwCgYIKoZIzj0EAwIw
ETEPMA0GA1UEAwwGc2VydmVyMCAXDTI3MDEwOTE3NDIyNloYDzIxMjYxMjE2MTc0
MjI2WjARMQ8wDQYDVQQDDAZzZXJ2ZXIwgZswEAYHKoZIzj0CAQYFK4EEACMDgYYA
BAFQmaZgNCNpqjYTF5GFbWIHVFW0q2pB2AdTS4vLGrpweb+189bSj71usc2YkBa2
UHh5NN1dB246sZr8yIXUxLQZsgELLYir7bBgxFFtLYmcRm9KgKnrEMPsKv9SbiWj
PTATdfR7BiFGwDgBpYScgpnlg3JrYq0Drps6mLgJ4zoXk/YOrKNkMGIwHQYDVR0O
BBYEFIAzsqHkFol0oPuEmcmXdGU0Xhp6MB8GA1UdIwQYMBaAFIAzsqHkFol0oPuE
mcmXdGU0Xhp6MA8GA1UdEwEB/wQFMAMBAf8wDwYDVR0RBAgwBocEfwAAATAKBggq
hkjOPQQDAgOBjAAwgYgCQgF2Yh60V8vOLvIZL/lLBzM2R4IHDOSSYP9UCHYMrENK
unP7gNU5m+cqwF6p/vwqeCT9iTAz01mLVdOKLMHZmUX/CwJCAW9J4D23hQZsrrsm
1QfxK5r4cnJ+n/VsI/EnR4bgHLcAhmsEdy4kuWWTV01w0Q2+TPRttgJ7MRVhVlLg
P8Si+cMi
-----END CERTIFICATE-----
""", """
-----BEGIN PRIVATE KEY-----
MIHuAgEAMBAGByqGSM49AgEGBSuBBAAjBIHWMIHTAgEBBEIAIzLbcbbqCJMfbxU2
UyaWVLDt2yytS8i8zK7emTSANWvUMlANUwgsMvV7yoivGcrFGyhmG6lnV/Oo/kh9
HP8AEIyhgYkDgYYABAFQmaZgNCNpqjYTF5GFbWIHVFW0q2pB2AdTS4vLGrpweb+1
89bSj71usc2YkBa2UHh5NN1dB246sZr8yIXUxLQZsgELLYir7bBgxFFtLYmcRm9K
gKnrEMPsKv9SbiWjPTATdfR7BiFGwDgBpYScgpnlg3JrYq0Drps6mLgJ4zoXk/YO
rA==
-----END PRIVATE KEY-----
""");

    private TlsFixture fixture;

    static Stream<Arguments> listBadPairs() {
        PemPair valid = AUTHORITY.issueCertificate("server", List.of(HOST), NOW);
        PemPair otherHost = AUTHORITY.issueCertificate("server", List.of("gateway-b"), NOW);
        return Stream.of(
                Arguments.of(
                        "server.crt: the certificate .* expired at .*; renew it.*",
                        AUTHORITY.issueCertificate("server", List.of(HOST), NOW.minus(Duration.ofDays(400)))),
                Arguments.of(
                        "server.crt: the certificate .* is not valid before .*; check the host's clock.*",
                        AUTHORITY.issueCertificate("server", List.of(HOST), NOW.plus(Duration.ofDays(30)))),
                Arguments.of("server.crt: .* names \\[gateway-b], but not 127.0.0.1; reissue it.*", otherHost),
                Arguments.of(
                        "server.crt: .* is not trusted .*ca.crt must hold the CA .*",
                        OTHER_AUTHORITY.issueCertificate("server", List.of(HOST), NOW)),
                Arguments.of(
                        "server.tls.key: it is not the key of the first certificate in .*",
                        new PemPair(valid.certificate(), otherHost.privateKey())),
                Arguments.of(
                        "server.tls.key: the key is not unencrypted PKCS#8; convert it.*",
                        new PemPair(valid.certificate(), valid.privateKey().replace("PRIVATE", "EC PRIVATE"))),
                Arguments.of(
                        "server.crt: CERTIFICATE block 1 is truncated.*",
                        new PemPair(valid.certificate().substring(0, 200), valid.privateKey())),
                Arguments.of("server.crt: .* has an EC key of 521 bits; expected P-256.*", P521_PAIR),
                Arguments.of("server.crt: expected PEM.*", new PemPair("", valid.privateKey())));
    }

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new TlsFixture(directory);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void nodeWhoseClockIsAheadStarts() {
        fixture.writePair(AUTHORITY.issueCertificate("server", List.of(HOST), NOW.minus(Duration.ofDays(400))));
        TrustedAuthorities authorities = TrustedAuthorities.createForNode(fixture.caFile, fixture.warnings::add);

        assertThatCode(() -> TlsCertificate.loadForServer(
                        fixture.certificateFile, fixture.keyFile, List.of(HOST), authorities, fixture.warnings::add))
                .doesNotThrowAnyException();
    }

    @Test
    void nodesWhoseClocksAreBehindStartAndConnect() {
        fixture.writePair(AUTHORITY.issueCertificate("server", List.of(HOST), NOW.plus(Duration.ofDays(30))));
        TrustedAuthorities authorities = TrustedAuthorities.createForNode(fixture.caFile, fixture.warnings::add);
        TlsCertificate certificate = TlsCertificate.loadForServer(
                fixture.certificateFile, fixture.keyFile, List.of(HOST), authorities, fixture.warnings::add);
        fixture.listen(
                fixture.createServerContext(certificate, TlsServer.Requirement.REQUIRED, BoringSsl.PROVIDER),
                fixture.address);

        assertThat(fixture.connect(new TlsClient(TlsMode.ON, authorities, BoringSsl.PROVIDER))
                        .initiated()
                        .isOpen())
                .isTrue();
    }

    @Test
    void connectionEndsWhenItsCaIsRetired() {
        TlsCertificate certificate = fixture.loadCertificate();
        TrustedAuthorities authorities = new TrustedAuthorities(fixture.caFile, fixture.warnings::add);
        fixture.listen(
                fixture.createServerContext(certificate, Requirement.REQUIRED, BoringSsl.PROVIDER), fixture.address);
        Pair oldPair = fixture.connect(fixture.createClient(BoringSsl.PROVIDER));
        writeFile(fixture.caFile, OTHER_AUTHORITY.formatPem().certificate());
        certificate.closeRetiredConnections(authorities);
        assertThat(pollAndCheckOpen(oldPair.accepted()))
                .as("open without a new certificate")
                .isTrue();
        fixture.writePair(OTHER_AUTHORITY.issueCertificate("server", List.of(HOST), NOW));
        var unused = certificate.loadChain();
        Pair newPair = fixture.connect(fixture.createClient(BoringSsl.PROVIDER));

        certificate.closeRetiredConnections(authorities);

        assertThat(pollAndCheckOpen(oldPair.accepted())).isFalse();
        fixture.pollUntil(() -> !pollAndCheckOpen(oldPair.initiated()));
        assertThat(pollAndCheckOpen(newPair.accepted())).isTrue();
    }

    private static boolean pollAndCheckOpen(Connection connection) {
        connection.poll((type, buffer, offset, length) -> true);
        return connection.isOpen();
    }

    @Test
    void nodeAcceptsAnExpiredPeerOnlyWhileItsOwnCertificateHasExpiredToo() {
        fixture.writePair(AUTHORITY.issueCertificate("server", List.of(HOST), NOW.minus(Duration.ofDays(400))));
        TrustedAuthorities authorities = TrustedAuthorities.createForNode(fixture.caFile, fixture.warnings::add);
        TlsCertificate certificate = TlsCertificate.loadForServer(
                fixture.certificateFile, fixture.keyFile, List.of(HOST), authorities, fixture.warnings::add);
        fixture.listen(
                fixture.createServerContext(certificate, Requirement.REQUIRED, BoringSsl.PROVIDER), fixture.address);
        TrustedAuthorities otherNode = TrustedAuthorities.createForNode(fixture.caFile, fixture.warnings::add);

        fixture.connect(new TlsClient(TlsMode.ON, authorities, BoringSsl.PROVIDER));
        assertThat(fixture.getFailure(new TlsClient(TlsMode.ON, otherNode, BoringSsl.PROVIDER), fixture.address))
                .contains("expired at");
    }

    /** By the node's clock, its peer's certificate has expired, and its own, which was renewed later, has not. */
    @Test
    @ExpectedToFail(
            value = "a clock between the expiry of a peer's certificate and that of the node's own refuses the peer",
            withExceptions = AssertionError.class)
    void nodeWhoseClockIsBeyondOnlyItsPeersCertificateAcceptsIt() {
        TrustedAuthorities authorities = TrustedAuthorities.createForNode(fixture.caFile, fixture.warnings::add);
        var unused = TlsCertificate.loadForServer(
                fixture.certificateFile, fixture.keyFile, List.of(HOST), authorities, fixture.warnings::add);
        PemPair peerPair = AUTHORITY.issueCertificate("server", List.of(HOST), NOW.minus(Duration.ofDays(400)));
        fixture.listen(
                fixture.createServerContext(
                        fixture.loadCertificate(), Requirement.REQUIRED, new FixedPairProvider(peerPair)),
                fixture.address);
        Dialer dialer =
                fixture.createDialer(new TlsClient(TlsMode.ON, authorities, BoringSsl.PROVIDER), fixture.address);

        fixture.pollUntil(() -> dialer.poll(System.nanoTime()) != null || dialer.hasFailed());

        assertThat(dialer.hasFailed()).as(dialer.getLastFailure()).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listBadPairs")
    void badPairIsAnErrorAtStartAndOneWarningLater(String expectedPattern, PemPair badPair) {
        fixture.listen(BoringSsl.PROVIDER);
        fixture.writePair(badPair);

        assertThatThrownBy(fixture::loadCertificate)
                .isInstanceOf(TlsConfigurationException.class)
                .hasMessageMatching(".*/" + expectedPattern);
        fixture.connect(fixture.createClient(BoringSsl.PROVIDER));
        fixture.connect(fixture.createClient(BoringSsl.PROVIDER));
        assertThat(fixture.warnings)
                .singleElement()
                .asString()
                .matches(".*/" + expectedPattern)
                .contains("The previous version stays in use");
    }

    @ParameterizedTest
    @MethodSource(PROVIDERS)
    void rotationOfTheCaKeepsOpenConnectionsAndAppliesToNewOnes(TlsProvider provider) {
        fixture.listen(provider);
        TlsClient client = fixture.createClient(provider);
        Path oldCaFile = writeFile(
                fixture.caFile.resolveSibling("old.crt"), AUTHORITY.formatPem().certificate());
        TlsClient staleClient = TlsClient.create(TlsMode.ON, oldCaFile).withProvider(provider);
        Pair oldPair = fixture.connect(staleClient);
        fixture.connect(client);

        writeFile(
                fixture.caFile,
                AUTHORITY.formatPem().certificate()
                        + OTHER_AUTHORITY.formatPem().certificate());
        fixture.writePair(OTHER_AUTHORITY.issueCertificate("server", List.of(HOST), NOW));

        fixture.connect(client);
        assertThat(fixture.getFailure(staleClient, fixture.address))
                .matches(".*TLS handshake failed: .* is not trusted .*old.crt must hold the CA .*");
        oldPair.initiated().claim(9, 0);
        oldPair.initiated().flush();
        fixture.pollUntil(() -> oldPair.accepted().poll((type, buffer, offset, length) -> true) == 1);
        assertThat(fixture.warnings).isEmpty();
    }

    @Test
    void badCaFileKeepsThePreviousOne() {
        fixture.listen(BoringSsl.PROVIDER);
        TlsClient client = fixture.createClient(TlsProvider.JDK);
        fixture.connect(client);

        writeFile(fixture.caFile, "");

        fixture.connect(client);
        assertThat(fixture.warnings).singleElement().asString().contains("ca.crt: expected PEM");
    }

    @Test
    void filesWithByteOrderMarkCommentsAndCrlfAreRead() throws IOException {
        for (Path file : List.of(fixture.caFile, fixture.certificateFile, fixture.keyFile)) {
            writeFile(file, ("\uFEFFBag Attributes\n" + Files.readString(file)).replace("\n", "\r\n"));
        }
        fixture.listen(BoringSsl.PROVIDER);
        assertThat(fixture.connect(fixture.createClient(TlsProvider.JDK))
                        .accepted()
                        .isOpen())
                .isTrue();
    }

    @ParameterizedTest
    @MethodSource(PROVIDERS)
    void clientRejectsCertificateOfAnotherHost(TlsProvider provider) {
        fixture.listen(BoringSsl.PROVIDER);
        InetSocketAddress address = InetSocketAddress.createUnresolved("localhost", fixture.address.getPort());
        assertThat(fixture.getFailure(fixture.createClient(provider), address))
                .contains("TLS handshake failed: ", "names [127.0.0.1], but not localhost; reissue it");
    }

    @ParameterizedTest
    @MethodSource(PROVIDERS)
    void clientRejectsCertificateThatExpiredWhileInUse(TlsProvider provider) {
        PemPair expired = AUTHORITY.issueCertificate("server", List.of(HOST), NOW.minus(Duration.ofDays(400)));
        fixture.listen(
                fixture.createServerContext(
                        fixture.loadCertificate(), Requirement.REQUIRED, new FixedPairProvider(expired)),
                fixture.address);
        assertThat(fixture.getFailure(fixture.createClient(provider), fixture.address))
                .contains("TLS handshake failed: ", "expired at", "renew it");
    }

    @ParameterizedTest
    @MethodSource(PROVIDERS)
    void clientPresentsItsCertificateWhenAsked(TlsProvider provider) {
        FixedPairProvider server = new FixedPairProvider(AUTHORITY.issueCertificate("server", List.of(HOST), NOW));
        fixture.listen(
                fixture.createServerContext(fixture.loadCertificate(), Requirement.REQUIRED, server), fixture.address);
        fixture.writePair(AUTHORITY.issueCertificate("firm", List.of(HOST), NOW));

        fixture.connect(fixture.createClient(provider)
                .withCertificate(
                        TlsCertificate.loadForClient(fixture.certificateFile, fixture.keyFile, fixture.warnings::add)));

        assertThat(server.getClientName()).contains("firm");
    }

    @Test
    void plaintextClientIsToldThatThePortRequiresTls() {
        fixture.listen(BoringSsl.PROVIDER);
        assertThat(fixture.getFailure(TlsClient.PLAINTEXT, fixture.address))
                .startsWith(
                        "UNSUPPORTED_VERSION: this port requires TLS, but the client sent plaintext; give both ends");
    }

    @ParameterizedTest
    @MethodSource(PROVIDERS)
    void tlsClientReportsPlaintextServer(TlsProvider provider) {
        fixture.listen(fixture.tcp, fixture.address);
        assertThat(fixture.getFailure(fixture.createClient(provider), fixture.address))
                .contains("this end uses TLS, but the peer sent plaintext; give both ends the same 'tls' setting");
    }

    @Test
    void missingCaFileIsNamedInAdvanceAndByEachAttempt() throws IOException {
        fixture.listen(BoringSsl.PROVIDER);
        Files.delete(fixture.caFile);
        TlsClient client = fixture.createClient(TlsProvider.JDK);

        assertThatThrownBy(() -> client.prepareFor(List.of(fixture.address)))
                .hasMessageContainingAll("ca.crt: no such file", "rakestone keys issue");
        assertThat(fixture.getFailure(client, fixture.address)).contains("ca.crt: no such file");
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1, false",
        "127.9.8.7, false",
        "LocalHost, false",
        "[::1], false",
        "[0:0:0:0:0:0:0:1], false",
        "127.0.0.1.example, true",
        "127.0.0.256, true",
        "localhost.example, true",
        "10.0.0.1, true",
        "0.0.0.0, true",
        "[fd00::1], true",
        "[zz::1], true",
        "gateway-a, true"
    })
    void autoModeEncryptsEveryHostButLoopback(String host, boolean isEncrypted) {
        assertThat(TlsMode.AUTO.isEnabledFor(host)).isEqualTo(isEncrypted);
        assertThat(TlsMode.ON.isEnabledFor(host)).isTrue();
        assertThat(TlsMode.OFF.isEnabledFor(host)).isFalse();
    }

    @ParameterizedTest
    @MethodSource(PROVIDERS)
    void clientEndsAConnectionWhoseCaIsRetired(TlsProvider provider) {
        fixture.listen(BoringSsl.PROVIDER);
        Dialer dialer = fixture.createDialer(fixture.createClient(provider), fixture.address);
        Connection connection = fixture.connect(dialer).initiated();

        writeFile(fixture.caFile, OTHER_AUTHORITY.formatPem().certificate());
        fixture.pollUntil(() -> !pollAndCheckOpen(connection));

        assertThat(dialer.poll(System.nanoTime())).isNull();
        assertThat(dialer.getLastFailure()).contains("is retired");
    }

    /** One thread runs the checks in the order of the connections, so the last one's end follows the others' checks. */
    @Test
    void connectionOutlivesAnotherCaAndAFileThatLacksTheNodesOwn() {
        fixture.listen(BoringSsl.PROVIDER);
        Path bothFile = writeFile(
                fixture.caFile.resolveSibling("both.crt"),
                AUTHORITY.formatPem().certificate()
                        + OTHER_AUTHORITY.formatPem().certificate());
        TrustedAuthorities node = TrustedAuthorities.createForNode(fixture.caFile, fixture.warnings::add);
        var unused = TlsCertificate.loadForServer(
                fixture.certificateFile, fixture.keyFile, List.of(HOST), node, fixture.warnings::add);
        Pair trustedPair = fixture.connect(TlsClient.create(TlsMode.ON, bothFile));
        Pair nodePair = fixture.connect(new TlsClient(TlsMode.ON, node, BoringSsl.PROVIDER));
        Pair retiredPair = fixture.connect(fixture.createClient(BoringSsl.PROVIDER));

        writeFile(bothFile, AUTHORITY.formatPem().certificate());
        writeFile(fixture.caFile, OTHER_AUTHORITY.formatPem().certificate());
        fixture.pollUntil(() -> !pollAndCheckOpen(retiredPair.initiated()));

        assertThat(pollAndCheckOpen(trustedPair.initiated())).isTrue();
        assertThat(pollAndCheckOpen(nodePair.initiated())).isTrue();
    }
}
