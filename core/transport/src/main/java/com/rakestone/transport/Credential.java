package com.rakestone.transport;

import com.rakestone.protocol.sbe.Role;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The key of one principal in one cluster. A key file holds its {@linkplain #format text form}. */
public final class Credential {
    private static final String PREFIX = "rakestone-key-v1";
    private static final Pattern TEXT_FORM =
            Pattern.compile(PREFIX + ":(\\p{XDigit}{16}):([A-Z_]+):(\\d{1,9}):(\\d{1,9}):(\\p{XDigit}{64})");

    private final long clusterId;
    private final Principal principal;
    private final Secret secret;

    Credential(long clusterId, Principal principal, Secret secret) {
        this.clusterId = clusterId;
        this.principal = principal;
        this.secret = secret;
    }

    /** Reads the text form. Throws {@link IllegalArgumentException}, without quoting the text, if it is invalid. */
    public static Credential parse(String text) {
        Matcher fields = TEXT_FORM.matcher(text.strip());
        if (!fields.matches()) {
            throw new IllegalArgumentException("expected " + PREFIX + ":CLUSTER_ID:ROLE:ID:GENERATION:SECRET");
        }
        Principal principal = new Principal(
                Role.valueOf(fields.group(2)), Integer.parseInt(fields.group(3)), Integer.parseInt(fields.group(4)));
        return new Credential(
                HexFormat.fromHexDigitsToLong(fields.group(1)), principal, Secret.parseHex(fields.group(5)));
    }

    /** Returns the text form, which contains the secret. */
    public String format() {
        return String.format(
                Locale.ROOT,
                "%s:%016x:%s:%d:%d:%s",
                PREFIX,
                clusterId,
                principal.role(),
                principal.id(),
                principal.keyGeneration(),
                secret.formatHex());
    }

    public long getClusterId() {
        return clusterId;
    }

    public Principal getPrincipal() {
        return principal;
    }

    Secret getSecret() {
        return secret;
    }
}
