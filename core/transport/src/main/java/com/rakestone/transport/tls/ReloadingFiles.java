package com.rakestone.transport.tls;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A value that is parsed from PEM files, and again after they change. A bad change keeps the last value. Thread-safe. */
final class ReloadingFiles<T> {
    private final List<Path> paths;
    private final Function<List<PemFile>, T> parser;
    private final Consumer<String> warningHandler;
    private List<PemFile> loadedFiles = List.of();
    private @Nullable T value;
    private @Nullable String reloadFailure;

    ReloadingFiles(List<Path> paths, Function<List<PemFile>, T> parser, Consumer<String> warningHandler) {
        this.paths = paths;
        this.parser = parser;
        this.warningHandler = warningHandler;
    }

    /**
     * Reads the files and returns their value.
     *
     * @throws TlsConfigurationException if they have never been valid
     */
    synchronized T loadValue() {
        try {
            List<PemFile> files = paths.stream().map(PemFile::read).toList();
            if (value == null || !files.equals(loadedFiles)) {
                value = parser.apply(files);
                loadedFiles = files;
            }
            reloadFailure = null;
            return value;
        } catch (TlsConfigurationException failure) {
            if (value == null) {
                throw failure;
            }
            String message = failure.getMessage() + ". The previous version stays in use until the process restarts.";
            if (!message.equals(reloadFailure)) {
                warningHandler.accept(message);
            }
            reloadFailure = message;
            return value;
        }
    }

    /** Returns why the last {@link #loadValue} did not use the files. */
    synchronized Optional<String> findReloadFailure() {
        return Optional.ofNullable(reloadFailure);
    }
}
