package com.rakestone.transport.tls;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** Verifies servers against a file of CA certificates, which it rereads for each handshake. Thread-safe. */
public final class TrustedAuthorities extends X509ExtendedTrustManager {
    /** What TLS 1.3, whose cipher suites name no key exchange, passes to a trust manager. */
    private static final String AUTHENTICATION_TYPE = "UNKNOWN";

    /** Its message is complete. */
    static final class RejectedCertificateException extends CertificateException {
        private static final long serialVersionUID = 1;

        RejectedCertificateException(String message, CertificateException cause) {
            super(message, cause);
        }
    }

    private final Path file;
    private final boolean mayClockBeWrong;
    private final ReloadingFiles<X509ExtendedTrustManager> delegate;

    /** Of the certificate with which this node serves. */
    private volatile Instant ownExpiryTime = Instant.MAX;

    private volatile List<X509Certificate> ownChain = List.of();
    private final VerifiedServers verifiedServers = new VerifiedServers(this);

    /** It reads {@code file} at the first use. {@code warningHandler} is told of a bad change. */
    public TrustedAuthorities(Path file, Consumer<String> warningHandler) {
        this(file, warningHandler, false);
    }

    private TrustedAuthorities(Path file, Consumer<String> warningHandler, boolean mayClockBeWrong) {
        this.file = file;
        this.mayClockBeWrong = mayClockBeWrong;
        delegate = new ReloadingFiles<>(
                List.of(file), files -> createDelegate(files.get(0).parseCertificates(), null), warningHandler);
    }

    /**
     * Returns authorities that also accept a certificate before its start. A power loss can reset a host's clock, and
     * a group that has rebooted needs all three replicas. For that reason they accept an expired one too, but only while
     * the clock is also beyond the expiry of the node's own.
     */
    public static TrustedAuthorities createForNode(Path file, Consumer<String> warningHandler) {
        return new TrustedAuthorities(file, warningHandler, true);
    }

    /** Rereads the file and returns the CAs in use. Throws {@link TlsConfigurationException} if it has never been valid. */
    public List<X509Certificate> loadCertificates() {
        return List.of(delegate.loadValue().getAcceptedIssuers());
    }

    /** Returns why the file was not used when it was last read. */
    public Optional<String> findReloadFailure() {
        return delegate.findReloadFailure();
    }

    /** Creates a client context of the JDK that follows the file. */
    public SSLContext createSslContext() {
        return JdkTlsProvider.createContext(null, this);
    }

    /** Returns why no trusted CA vouches for {@code chain}. It checks no host name. */
    Optional<String> findChainProblem(List<X509Certificate> chain) {
        try {
            selectDelegate(chain).checkServerTrusted(chain.toArray(X509Certificate[]::new), AUTHENTICATION_TYPE);
            return Optional.empty();
        } catch (CertificateException cause) {
            return Optional.of(describeRejection(chain, cause));
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine)
            throws CertificateException {
        try {
            List<X509Certificate> trustedCertificates = loadCertificates();
            selectDelegate(List.of(chain)).checkServerTrusted(chain, AUTHENTICATION_TYPE, engine);
            verifiedServers.addServer(engine, List.of(chain), trustedCertificates);
        } catch (CertificateException cause) {
            throw explainRejection(chain, engine.getPeerHost(), cause);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
            throws CertificateException {
        delegate.loadValue().checkServerTrusted(chain, authenticationType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("a server cannot be verified without its host name");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("clients authenticate with keys, not with certificates");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authenticationType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authenticationType);
    }

    /** These would be offered to clients, so there are none. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }

    void setOwnChain(List<X509Certificate> chain) {
        ownExpiryTime = getExpiryTime(chain);
        ownChain = chain;
    }

    /** A node keeps its connections while this is false: it has got the file too early, or a wrong one. */
    boolean hasIssuerOfOwnChain() {
        List<X509Certificate> chain = ownChain;
        return chain.isEmpty() || hasIssuerOf(chain);
    }

    /** Sets {@code isRetired} within a second once the CA of the server of {@code engine} has left the file. */
    void watchServer(SSLEngine engine, AtomicBoolean isRetired) {
        verifiedServers.addHandshake(engine, isRetired);
    }

    Instant selectValidationTime(List<X509Certificate> chain) {
        return findSubstituteTime(chain).orElseGet(Instant::now);
    }

    /** Returns the time at which {@code chain} is checked instead of the clock's. */
    private Optional<Instant> findSubstituteTime(List<X509Certificate> chain) {
        Instant now = Instant.now();
        if (!mayClockBeWrong) {
            return Optional.empty();
        }
        if (now.isAfter(ownExpiryTime) && now.isAfter(getExpiryTime(chain))) {
            return Optional.of(getExpiryTime(chain));
        }
        return chain.stream()
                .map(certificate -> certificate.getNotBefore().toInstant())
                .filter(start -> start.isAfter(now))
                .max(Comparator.naturalOrder());
    }

    private static Instant getExpiryTime(List<X509Certificate> chain) {
        return chain.stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElse(Instant.MAX);
    }

    /** Returns whether a trusted CA has issued {@code chain}, even if it has expired since. */
    boolean hasIssuerOf(List<X509Certificate> chain) {
        try {
            createDelegate(loadCertificates(), getExpiryTime(chain))
                    .checkServerTrusted(chain.toArray(X509Certificate[]::new), AUTHENTICATION_TYPE);
            return true;
        } catch (CertificateException rejection) {
            return false;
        }
    }

    private X509ExtendedTrustManager selectDelegate(List<X509Certificate> chain) {
        return findSubstituteTime(chain)
                .map(time -> createDelegate(loadCertificates(), time))
                .orElseGet(delegate::loadValue);
    }

    private CertificateException explainRejection(X509Certificate[] chain, String host, CertificateException cause) {
        List<X509Certificate> certificates = List.of(chain);
        return new RejectedCertificateException(
                CertificateProblems.findProblem(certificates, List.of(host), selectValidationTime(certificates))
                        .orElseGet(() -> describeRejection(certificates, cause)),
                cause);
    }

    private String describeRejection(List<X509Certificate> chain, CertificateException cause) {
        Throwable innermostCause = cause;
        while (innermostCause.getCause() != null) {
            innermostCause = innermostCause.getCause();
        }
        return CertificateProblems.describeCertificate(chain.get(0)) + " is not trusted ("
                + innermostCause.getMessage() + "); " + file + " must hold the CA '"
                + chain.get(chain.size() - 1).getIssuerX500Principal().getName() + "' that issued it";
    }

    /** Without {@code validationTime}, each check uses the clock. */
    private X509ExtendedTrustManager createDelegate(
            List<X509Certificate> certificates, @Nullable Instant validationTime) {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (X509Certificate certificate : certificates) {
                store.setCertificateEntry(Integer.toString(store.size()), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            if (validationTime == null) {
                factory.init(store);
            } else {
                PKIXBuilderParameters parameters = new PKIXBuilderParameters(store, null);
                parameters.setRevocationEnabled(false);
                parameters.setDate(Date.from(validationTime));
                factory.init(new CertPathTrustManagerParameters(parameters));
            }
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException cause) {
            throw new TlsConfigurationException(file, "cannot use the certificates: " + cause.getMessage());
        }
    }
}
