package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The {@code [sessions.fix]} table: the identity of one FIX session.
 *
 * @param credentialsFile has one {@code TAG=VALUE} on each line, such as {@code 554=password}, for the Logon
 * @param signingKeyFile the key for the venue's {@link FixLogonSignature}
 * @param spareFor makes the session a standby in the pool of that session
 * @param dropCopy makes the session a drop copy, which takes no order
 */
public record FixSessionSettings(
        String senderCompId,
        Optional<Path> credentialsFile,
        Optional<Path> signingKeyFile,
        Optional<Integer> spareFor,
        Optional<FixDropCopySettings> dropCopy) {
    private static final int MAX_CREDENTIAL_COUNT = 16;

    public FixSessionSettings {
        InvalidSettingException.checkKey(
                "sender_comp_id", () -> FixField.requireValidValue("'" + senderCompId + "'", senderCompId));
    }

    public FixSessionSettings(String senderCompId) {
        this(senderCompId, Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());
    }

    public FixSessionSettings withDropCopy(FixDropCopySettings settings) {
        return new FixSessionSettings(senderCompId, credentialsFile, signingKeyFile, spareFor, Optional.of(settings));
    }

    /** Returns {@code venue} with the keys that this session overrides. */
    public FixVenueSettings adaptSettings(FixVenueSettings venue) {
        return dropCopy.map(settings -> settings.adaptSettings(venue)).orElse(venue);
    }

    /** Reads the credentials file, or throws an {@link InvalidInputException} that names the line but not its value. */
    public List<FixField> loadCredentials() {
        return credentialsFile.map(FixSessionSettings::readFields).orElse(List.of());
    }

    private static List<FixField> readFields(Path file) {
        List<FixField> fields = new ArrayList<>();
        List<String> lines = TextFiles.read(file).lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            if (lines.get(index).isBlank()) {
                continue;
            }
            if (fields.size() == MAX_CREDENTIAL_COUNT) {
                throw new InvalidInputException(file, index + 1, "more than " + MAX_CREDENTIAL_COUNT + " fields");
            }
            try {
                fields.add(FixField.parse(lines.get(index)));
            } catch (IllegalArgumentException cause) {
                throw new InvalidInputException(file, index + 1, String.valueOf(cause.getMessage()));
            }
        }
        return fields;
    }
}
