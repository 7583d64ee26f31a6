package com.rakestone.transport.tls;

import java.nio.file.Path;

/** A certificate or key is missing or unusable. The message is complete: it names the file and the problem. */
public final class TlsConfigurationException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    TlsConfigurationException(String message) {
        super(message);
    }

    TlsConfigurationException(Path file, String problem) {
        super(file + ": " + problem);
    }
}
