package com.rakestone.transport.tls;

import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;

/**
 * A certificate chain and its key, which it rereads for each handshake. It uses only a pair that its peers would
 * accept, so a bad or half-replaced pair keeps the previous one. Thread-safe.
 */
public final class TlsCertificate extends X509ExtendedKeyManager {
    private static final Map<String, String> SIGNATURES_BY_KEY_ALGORITHM =
            Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA");

    /** {@code isRetired} ends the connections that were accepted with this pair. */
    private record KeyPair(List<X509Certificate> chain, PrivateKey key, AtomicBoolean isRetired) {}

    private interface ProblemFinder {
        Optional<String> findProblem(List<X509Certificate> chain, boolean hasPreviousPair);
    }

    /** Each version has its own alias, because a handshake gets the chain and the key in two calls. */
    private final Map<String, KeyPair> pairsByAlias = new ConcurrentHashMap<>();

    private final ReloadingFiles<String> currentAlias;
    private final ProblemFinder problemFinder;

    private TlsCertificate(
            Path certificateFile, Path keyFile, ProblemFinder problemFinder, Consumer<String> warningHandler) {
        this.problemFinder = problemFinder;
        currentAlias = new ReloadingFiles<>(
                List.of(certificateFile, keyFile), files -> addPair(files.get(0), files.get(1)), warningHandler);
        currentAlias.loadValue();
    }

    /**
     * Loads a certificate that a client of {@code authorities} accepts for each of {@code hosts}.
     *
     * @param warningHandler is told of a bad change
     * @throws TlsConfigurationException if the files are missing or unusable
     */
    public static TlsCertificate loadForServer(
            Path certificateFile,
            Path keyFile,
            List<String> hosts,
            TrustedAuthorities authorities,
            Consumer<String> warningHandler) {
        return new TlsCertificate(
                certificateFile,
                keyFile,
                (chain, hasPreviousPair) -> findServerProblem(chain, hasPreviousPair, hosts, authorities),
                warningHandler);
    }

    private static Optional<String> findServerProblem(
            List<X509Certificate> chain, boolean hasPreviousPair, List<String> hosts, TrustedAuthorities authorities) {
        if (!hasPreviousPair) {
            authorities.setOwnChain(chain);
        }
        // A replacement waits until it is valid, because clients check that.
        Instant time = hasPreviousPair ? Instant.now() : authorities.selectValidationTime(chain);
        Optional<String> problem = CertificateProblems.findProblem(chain, hosts, time)
                .or(() -> CertificateProblems.findCurveProblem(chain.get(0)))
                .or(() -> authorities.findChainProblem(chain));
        if (problem.isEmpty()) {
            authorities.setOwnChain(chain);
        }
        return problem;
    }

    /** As {@link #loadForServer}, for a counterparty that asks for a client certificate and whose CAs are unknown. */
    public static TlsCertificate loadForClient(Path certificateFile, Path keyFile, Consumer<String> warningHandler) {
        return new TlsCertificate(
                certificateFile,
                keyFile,
                (chain, hasPreviousPair) -> CertificateProblems.findProblem(chain, List.of(), Instant.now()),
                warningHandler);
    }

    /** Rereads the files and returns the chain in use. The CAs come last. */
    public List<X509Certificate> loadChain() {
        return getPair(currentAlias.loadValue()).chain();
    }

    /**
     * Ends the connections that were accepted with an earlier pair whose CA has left {@code authorities}. It ends none
     * while the current pair's CA is missing too, because no client could connect again.
     */
    public void closeRetiredConnections(TrustedAuthorities authorities) {
        KeyPair current = getPair(currentAlias.loadValue());
        pairsByAlias.values().stream()
                .filter(pair -> !pair.equals(current) && !pair.isRetired().get())
                .filter(pair -> !authorities.hasIssuerOf(pair.chain()) && authorities.hasIssuerOf(current.chain()))
                .forEach(pair -> pair.isRetired().set(true));
    }

    /** Returns the flag of the last pair that was read. It does not block. */
    AtomicBoolean getRetirementFlag() {
        return getPair(Integer.toString(pairsByAlias.size() - 1)).isRetired();
    }

    /** Returns why the files were not used when they were last read. */
    public Optional<String> findReloadFailure() {
        return currentAlias.findReloadFailure();
    }

    /** Creates a context of the JDK that follows the files. Its user enables only {@link TlsProvider#PROTOCOL}. */
    public SSLContext createSslContext() {
        return JdkTlsProvider.createContext(this, null);
    }

    @Override
    public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return currentAlias.loadValue();
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return currentAlias.loadValue();
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {currentAlias.loadValue()};
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return getPair(alias).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return getPair(alias).key();
    }

    @Override
    public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return currentAlias.loadValue();
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return currentAlias.loadValue();
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return getServerAliases(keyType, issuers);
    }

    private KeyPair getPair(String alias) {
        return Objects.requireNonNull(pairsByAlias.get(alias));
    }

    private String addPair(PemFile certificateFile, PemFile keyFile) {
        List<X509Certificate> chain = certificateFile.parseCertificates();
        PublicKey publicKey = chain.get(0).getPublicKey();
        if (!SIGNATURES_BY_KEY_ALGORITHM.containsKey(publicKey.getAlgorithm())) {
            throw new TlsConfigurationException(
                    certificateFile.path(),
                    "the key algorithm is " + publicKey.getAlgorithm() + "; expected EC or RSA");
        }
        PrivateKey key = keyFile.parsePrivateKey(publicKey.getAlgorithm());
        if (!isKeyPair(publicKey, key)) {
            throw new TlsConfigurationException(
                    keyFile.path(), "it is not the key of the first certificate in " + certificateFile.path());
        }
        problemFinder.findProblem(chain, !pairsByAlias.isEmpty()).ifPresent(problem -> {
            throw new TlsConfigurationException(certificateFile.path(), problem);
        });
        String alias = Integer.toString(pairsByAlias.size());
        pairsByAlias.put(alias, new KeyPair(chain, key, new AtomicBoolean()));
        return alias;
    }

    public static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) {
        try {
            Signature signature = Signature.getInstance(SIGNATURES_BY_KEY_ALGORITHM.get(publicKey.getAlgorithm()));
            signature.initSign(privateKey);
            byte[] emptyMessageSignature = signature.sign();
            signature.initVerify(publicKey);
            return signature.verify(emptyMessageSignature);
        } catch (GeneralSecurityException incompatibleKeys) {
            return false;
        }
    }
}
