package com.rakestone.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The content of a PEM file at one time. Text outside of its blocks is ignored. */
public record PemFile(Path path, String text) {
    public static PemFile read(Path path) {
        try {
            return new PemFile(path, Files.readString(path, ISO_8859_1));
        } catch (NoSuchFileException cause) {
            throw new TlsConfigurationException(
                    path, "no such file, and TLS needs it; 'rakestone keys issue' writes it where cluster.secret is");
        } catch (AccessDeniedException cause) {
            throw new TlsConfigurationException(path, "permission denied");
        } catch (IOException cause) {
            throw new TlsConfigurationException(path, "cannot read: " + cause.getMessage());
        }
    }

    public List<X509Certificate> parseCertificates() {
        List<X509Certificate> certificates = new ArrayList<>();
        for (byte[] block : decodeBlocks("CERTIFICATE")) {
            try {
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            } catch (CertificateException cause) {
                throw new TlsConfigurationException(
                        path, "certificate " + (certificates.size() + 1) + " is invalid: " + cause.getMessage());
            }
        }
        return List.copyOf(certificates);
    }

    public PrivateKey parsePrivateKey(String algorithm) {
        if (Pattern.compile("BEGIN \\w+ PRIVATE KEY").matcher(text).find()) {
            throw new TlsConfigurationException(
                    path, "the key is not unencrypted PKCS#8; convert it with 'openssl pkcs8 -topk8 -nocrypt'");
        }
        try {
            return KeyFactory.getInstance(algorithm)
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(decodeBlocks("PRIVATE KEY").get(0)));
        } catch (GeneralSecurityException cause) {
            throw new TlsConfigurationException(path, "expected an " + algorithm + " key, as in the certificate");
        }
    }

    /** The text may be a private key. */
    @Override
    public String toString() {
        return path.toString();
    }

    private List<byte[]> decodeBlocks(String label) {
        String beginLine = "-----BEGIN " + label + "-----";
        String[] parts = text.split(beginLine, -1);
        if (parts.length == 1) {
            throw new TlsConfigurationException(path, "expected PEM, but found no line " + beginLine);
        }
        List<byte[]> blocks = new ArrayList<>();
        for (int index = 1; index < parts.length; index++) {
            int length = parts[index].indexOf("-----END " + label + "-----");
            if (length < 0) {
                throw new TlsConfigurationException(path, label + " block " + index + " is truncated");
            }
            try {
                blocks.add(Base64.getMimeDecoder().decode(parts[index].substring(0, length)));
            } catch (IllegalArgumentException cause) {
                throw new TlsConfigurationException(path, label + " block " + index + " is not Base64");
            }
        }
        return blocks;
    }
}
