package com.rakestone.gateway.adapters.fix;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.paritytrading.philadelphia.fix42.FIX42MsgTypes;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixField;
import com.rakestone.config.FixLogonSignature;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import com.rakestone.fix.Framing;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import com.rakestone.transport.tls.PemFile;
import com.rakestone.transport.tls.TlsConfigurationException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs one session's Logons, as its venue's {@link FixLogonSignature} prescribes. */
final class LogonSigner {
    private final FixLogonSignature settings;
    private final Path keyFile;
    private final Key key;

    /** By the name of their placeholder. */
    private final Map<String, String> constantValues = new HashMap<>();

    /** Throws {@link InvalidInputException} for an unusable key, and for a text that names a field that no Logon has. */
    LogonSigner(FixVenueSettings venue, String senderCompId, Iterable<FixField> credentials, Path keyFile) {
        settings = venue.logonSignature().orElseThrow();
        this.keyFile = keyFile;
        key = settings.algorithm() == FixLogonSignature.Algorithm.ED25519 ? readPrivateKey() : readSecretKey();
        addConstant(new FixField(FIX42Tags.MsgType, String.valueOf(FIX42MsgTypes.Logon)));
        addConstant(new FixField(FIX42Tags.SenderCompID, senderCompId));
        addConstant(new FixField(FIX42Tags.TargetCompID, venue.targetCompId()));
        Stream.concat(venue.headerTags().stream(), venue.logonTags().stream())
                .map(FixField::parse)
                .forEach(this::addConstant);
        credentials.forEach(this::addConstant);
        // This also loads the provider's classes, which would otherwise delay the first logon after a takeover.
        computeSignature(formatText(1, "", 0));
    }

    void putSignature(MessageWriter writer, long sequenceNumber, Timestamp sendingTime) {
        byte[] signature =
                computeSignature(formatText(sequenceNumber, sendingTime.toString(), sendingTime.getTimeNs()));
        String text = switch (settings.encoding()) {
            case BASE64 -> Base64.getEncoder().encodeToString(signature);
            case BASE64_URL -> Base64.getUrlEncoder().encodeToString(signature);
            case HEX -> HexFormat.of().formatHex(signature);
        };
        if (settings.tag() == FIX42Tags.RawData) {
            writer.putCount(FIX42Tags.RawDataLength, text.length());
        }
        writer.putText(settings.tag(), text);
    }

    boolean hasKeyOf(LogonSigner other) {
        return key.equals(other.key);
    }

    private void addConstant(FixField field) {
        if (field.tag() == settings.tag()
                || (field.tag() == FIX42Tags.RawDataLength && settings.tag() == FIX42Tags.RawData)) {
            throw createError("the Logon has a constant with tag " + field.tag() + ", which logon_signature sets");
        }
        constantValues.putIfAbsent(Integer.toString(field.tag()), field.value());
    }

    private byte[] formatText(long sequenceNumber, String sendingTime, long sendingTimeNs) {
        Map<String, String> values = new HashMap<>(constantValues);
        values.put(Integer.toString(FIX42Tags.MsgSeqNum), Long.toString(sequenceNumber));
        values.put(Integer.toString(FIX42Tags.SendingTime), sendingTime);
        values.put(FixLogonSignature.UNIX_TIME_MS, Long.toString(TimeUnit.NANOSECONDS.toMillis(sendingTimeNs)));
        return FixLogonSignature.PLACEHOLDER
                .matcher(settings.text().replace('|', (char) Framing.SEPARATOR))
                .replaceAll(placeholder -> {
                    String value = values.get(placeholder.group(1));
                    if (value == null) {
                        throw createError("logon_signature.text has " + placeholder.group()
                                + ", which is not 34, 35, 49, 52, 56 or a constant field of the session's Logon");
                    }
                    return Matcher.quoteReplacement(value);
                })
                .getBytes(US_ASCII);
    }

    private byte[] computeSignature(byte[] text) {
        try {
            if (key instanceof PrivateKey privateKey) {
                Signature signature = Signature.getInstance(getAlgorithmName());
                signature.initSign(privateKey);
                signature.update(text);
                return signature.sign();
            }
            Mac mac = Mac.getInstance(getAlgorithmName());
            mac.init(key);
            return mac.doFinal(text);
        } catch (GeneralSecurityException cause) {
            throw createError("the key cannot sign with " + getAlgorithmName());
        }
    }

    private PrivateKey readPrivateKey() {
        try {
            return new PemFile(keyFile, TextFiles.read(keyFile)).parsePrivateKey(getAlgorithmName());
        } catch (TlsConfigurationException cause) {
            throw createError("expected an unencrypted Ed25519 key, as PKCS#8 in PEM");
        }
    }

    private Key readSecretKey() {
        String text = TextFiles.read(keyFile).strip();
        try {
            byte[] bytes = switch (settings.keyEncoding()) {
                case TEXT -> text.getBytes(UTF_8);
                case BASE64 -> Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
                case HEX -> HexFormat.of().parseHex(text);
            };
            return new SecretKeySpec(bytes, getAlgorithmName());
        } catch (IllegalArgumentException cause) {
            // The cause's message can quote a part of the key.
            throw createError("the key is empty, or does not have the format of logon_signature.key_encoding");
        }
    }

    private String getAlgorithmName() {
        return switch (settings.algorithm()) {
            case HMAC_SHA256 -> "HmacSHA256";
            case HMAC_SHA384 -> "HmacSHA384";
            case HMAC_SHA512 -> "HmacSHA512";
            case ED25519 -> "Ed25519";
        };
    }

    private InvalidInputException createError(String problem) {
        return new InvalidInputException("signing_key_file " + keyFile + ": " + problem);
    }
}
