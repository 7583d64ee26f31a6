package com.rakestone.config;

import java.nio.file.Path;

/** The names of the PEM files in a key directory. */
public record TlsFiles(Path keyDirectory) {
    public static String getGatewayName(int groupId, int replicaId) {
        return "gateway-" + groupId + "-" + replicaId;
    }

    public static String getVenueName(int venueId) {
        return "venue-" + venueId;
    }

    /** Returns the file of the trusted CAs, which is the only one that a client needs. */
    public Path getCaFile() {
        return keyDirectory.resolve("ca.crt");
    }

    public Path getCertificateFile(String serverName) {
        return keyDirectory.resolve(serverName + ".crt");
    }

    public Path getKeyFile(String serverName) {
        return keyDirectory.resolve(serverName + ".tls.key");
    }
}
