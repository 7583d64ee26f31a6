package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The {@code [sessions.ouch]} table: the SoupBinTCP login of one OUCH account.
 *
 * @param passwordFile has the password on its only line; without it the password is blank
 */
public record OuchSessionSettings(String username, Optional<Path> passwordFile) {
    public OuchSessionSettings {
        if (!username.matches("[!-~]{1,6}")) {
            throw new InvalidSettingException(
                    "username", "'" + username + "' is not 1 to 6 printable ASCII characters without spaces");
        }
    }

    /** Reads the password file, or throws an {@link InvalidInputException} that names the file but not its content. */
    public String loadPassword() {
        return passwordFile.map(OuchSessionSettings::readPassword).orElse("");
    }

    private static String readPassword(Path file) {
        String password = TextFiles.read(file).strip();
        if (!password.matches("[!-~]{1,10}")) {
            throw new InvalidInputException(
                    file, 1, "expected a password of 1 to 10 printable ASCII characters without spaces");
        }
        return password;
    }
}
