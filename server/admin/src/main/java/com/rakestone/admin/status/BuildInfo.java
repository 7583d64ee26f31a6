package com.rakestone.admin.status;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** The release and commit of the running build. */
public final class BuildInfo {
    /** Such as {@code 0.3.0 (commit 1a2b3c4)}. A build from sources outside a Git repository has no commit. */
    public static final String DESCRIPTION = readDescription();

    private BuildInfo() {}

    private static String readDescription() {
        Properties properties = new Properties();
        try (InputStream input = BuildInfo.class.getResourceAsStream("/rakestone-build.properties")) {
            if (input != null) {
                properties.load(input);
            }
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        return properties.getProperty("version", "unknown") + " (commit " + properties.getProperty("commit", "unknown")
                + ")";
    }
}
