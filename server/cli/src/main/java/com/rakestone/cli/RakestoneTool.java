package com.rakestone.cli;

import java.io.PrintWriter;
import java.util.spi.ToolProvider;

/** Lets the supervisor, which cannot depend on this module, run a command without starting a JVM. */
public final class RakestoneTool implements ToolProvider {
    @Override
    public String name() {
        return "rakestone";
    }

    @Override
    public int run(PrintWriter output, PrintWriter errors, String... arguments) {
        return Rakestone.execute(arguments, output, errors);
    }
}
