package com.rakestone.transport;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** 256 secret bits, used as an HMAC-SHA256 key. {@link #toString} does not reveal them. */
final class Secret {
    private static final int LENGTH = 32;
    private static final String ALGORITHM = "HmacSHA256";

    private final byte[] bytes;

    private Secret(byte[] bytes) {
        this.bytes = bytes;
    }

    static Secret generate(RandomGenerator random) {
        byte[] bytes = new byte[LENGTH];
        random.nextBytes(bytes);
        return new Secret(bytes);
    }

    static Secret parseHex(String text) {
        return new Secret(HexFormat.of().parseHex(text));
    }

    String formatHex() {
        return HexFormat.of().formatHex(bytes);
    }

    Secret derive(byte[] label) {
        return new Secret(computeMac(label));
    }

    byte[] computeMac(byte[] message) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(bytes, ALGORITHM));
            return mac.doFinal(message);
        } catch (GeneralSecurityException cause) {
            throw new IllegalStateException(ALGORITHM + " is unavailable", cause);
        }
    }
}
