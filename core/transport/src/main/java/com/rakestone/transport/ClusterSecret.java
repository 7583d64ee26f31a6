package com.rakestone.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.HexFormat;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The secret that only gateways hold. Every {@link Credential} of the cluster is derived from it. */
public final class ClusterSecret {
    private static final String PREFIX = "rakestone-cluster-secret-v1";
    private static final Pattern TEXT_FORM = Pattern.compile(PREFIX + ":(\\p{XDigit}{16}):(\\p{XDigit}{64})");

    private final long clusterId;
    private final Secret secret;

    private ClusterSecret(long clusterId, Secret secret) {
        this.clusterId = clusterId;
        this.secret = secret;
    }

    public static ClusterSecret generate(long clusterId, RandomGenerator random) {
        return new ClusterSecret(clusterId, Secret.generate(random));
    }

    /** Reads the text form. Throws {@link IllegalArgumentException}, without quoting the text, if it is invalid. */
    public static ClusterSecret parse(String text) {
        Matcher fields = TEXT_FORM.matcher(text.strip());
        if (!fields.matches()) {
            throw new IllegalArgumentException("expected " + PREFIX + ":CLUSTER_ID:SECRET");
        }
        return new ClusterSecret(HexFormat.fromHexDigitsToLong(fields.group(1)), Secret.parseHex(fields.group(2)));
    }

    /** Returns the text form, which contains the secret. */
    public String format() {
        return String.format(Locale.ROOT, "%s:%016x:%s", PREFIX, clusterId, secret.formatHex());
    }

    public long getClusterId() {
        return clusterId;
    }

    public Credential deriveCredential(Principal principal) {
        String label = principal.role() + ":" + principal.id() + ":" + principal.keyGeneration();
        return new Credential(clusterId, principal, secret.derive(label.getBytes(US_ASCII)));
    }

    /** Returns an alias of {@code name} that is equal on every gateway, and that only a holder of the secret can compute. */
    public String derivePseudonym(String name) {
        return HexFormat.of().formatHex(secret.computeMac(("pseudonym:" + name).getBytes(US_ASCII)), 0, Long.BYTES);
    }
}
