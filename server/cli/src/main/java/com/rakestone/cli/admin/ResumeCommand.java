package com.rakestone.cli.admin;

import com.rakestone.engine.api.Command;
import picocli.CommandLine;

/** {@code rakestone resume}. */
@CommandLine.Command(name = "resume", description = "End the halt or kill of exactly this scope.")
public final class ResumeCommand extends ScopedCommand {
    ResumeCommand() {
        super(Command.Resume::new);
    }
}
