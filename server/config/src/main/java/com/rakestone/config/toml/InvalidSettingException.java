package com.rakestone.config.toml;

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

    /** Returns the same problem with its path relative to the enclosing table or array. */
    InvalidSettingException prependPath(String parentKey) {
        return new InvalidSettingException(parentKey + (keyPath.startsWith("[") ? "" : ".") + keyPath, problem);
    }

    String toJsonPointer() {
        return "/" + keyPath.replace("]", "").replace('[', '/').replace('.', '/');
    }
}
