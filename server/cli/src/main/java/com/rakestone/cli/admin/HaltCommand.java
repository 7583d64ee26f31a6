package com.rakestone.cli.admin;

import com.rakestone.engine.api.Command;
import picocli.CommandLine;

/** {@code rakestone halt}. */
@CommandLine.Command(name = "halt", description = "Deny new orders and replaces. Working orders stay.")
public final class HaltCommand extends ScopedCommand {
    HaltCommand() {
        super(Command.Halt::new);
    }
}
