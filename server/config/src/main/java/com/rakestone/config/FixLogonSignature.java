package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import java.util.regex.Pattern;

/**
 * The {@code [venues.fix.logon_signature]} table: how a venue wants each Logon signed.
 *
 * @param text what is signed. A {@link #PLACEHOLDER} stands for a value of the Logon, and a vertical bar for SOH.
 * @param tag the field of the signature
 * @param keyEncoding the format of an HMAC key in its file. An Ed25519 key is always PKCS#8 in PEM.
 */
public record FixLogonSignature(
        String text,
        @Default("'hmac-sha256'") Algorithm algorithm,

        @Default("96") @Range(min = 1, max = FixField.MAX_TAG)
        int tag,

        @Default("'base64'") Encoding encoding,
        @Default("'text'") KeyEncoding keyEncoding) {
    /** The name of the placeholder for SendingTime as milliseconds of Unix time. */
    public static final String UNIX_TIME_MS = "unix_time_ms";

    /** Its group is a tag or {@link #UNIX_TIME_MS}. */
    public static final Pattern PLACEHOLDER = Pattern.compile("\\{([1-9]\\d{0,5}|" + UNIX_TIME_MS + ")}");

    public FixLogonSignature {
        InvalidSettingException.checkKey("tag", () -> FixField.requireUnreservedTag(tag));
        InvalidSettingException.checkKey("text", () -> FixField.requireValidValue("the text", text));
        if (PLACEHOLDER.matcher(text).replaceAll("").matches(".*[{}].*")) {
            throw new InvalidSettingException(
                    "text", "\"" + text + "\" has a placeholder that is neither {TAG} nor {" + UNIX_TIME_MS + "}");
        }
    }

    public enum Algorithm {
        HMAC_SHA256,
        HMAC_SHA384,
        HMAC_SHA512,
        ED25519
    }

    public enum Encoding {
        BASE64,
        BASE64_URL,
        HEX
    }

    public enum KeyEncoding {
        TEXT,
        BASE64,
        HEX
    }
}
