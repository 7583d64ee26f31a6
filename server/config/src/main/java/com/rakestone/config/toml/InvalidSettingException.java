package com.rakestone.config.toml;

import java.util.Optional;

/** One TOML key is missing, unknown or has an invalid value. */
public final class InvalidSettingException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final String keyPath;
    private final String problem;

    /** Creates an exception for {@code keyPath}, such as {@code sessions[2].venue}, relative to the record that throws it. */
    public InvalidSettingException(String keyPath, String problem) {
        super(keyPath + ": " + problem);
        this.keyPath = keyPath;
        this.problem = problem;
    }

    /** Runs {@code check}, and attributes its {@link IllegalArgumentException} to {@code keyPath}. */
    public static void checkKey(String keyPath, Runnable check) {
        try {
            check.run();
        } catch (IllegalArgumentException cause) {
            throw new InvalidSettingException(keyPath, String.valueOf(cause.getMessage()));
        }
    }

    /** Checks a key that only some tables require. */
    public static void requirePresent(String keyPath, Optional<?> value) {
        if (value.isEmpty()) {
            throw new InvalidSettingException(keyPath, "required key is missing");
        }
    }

    /** Returns the same problem with its path relative to the enclosing table or array. */
    InvalidSettingException prependPath(String parentKey) {
        return new InvalidSettingException(parentKey + (keyPath.startsWith("[") ? "" : ".") + keyPath, problem);
    }

    String toJsonPointer() {
        return "/" + keyPath.replace("]", "").replace('[', '/').replace('.', '/');
    }
}
