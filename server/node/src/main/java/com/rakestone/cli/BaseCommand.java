package com.rakestone.cli;

import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command whose {@link #call} returns one of the {@link ExitCodes}. */
public abstract class BaseCommand implements Callable<Integer> {
    @Spec
    @Nullable
    CommandSpec spec;

    protected final PrintWriter getOutput() {
        return Objects.requireNonNull(spec).commandLine().getOut();
    }

    protected final PrintWriter getErrorOutput() {
        return Objects.requireNonNull(spec).commandLine().getErr();
    }
}
