package com.rakestone.certificates;

/** The PEM text of a certificate and of its PKCS#8 private key. */
public record PemPair(String certificate, String privateKey) {
    @Override
    public String toString() {
        return certificate;
    }
}
