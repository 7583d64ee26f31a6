package com.rakestone.cli.admin;

import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.reference.SymbolDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code rakestone symbols}. */
@CommandLine.Command(
        name = "symbols",
        description = "Change symbol reference data.",
        subcommands = SymbolsCommand.Apply.class)
public final class SymbolsCommand {

    @CommandLine.Command(
            name = "apply",
            description = {
                "Add or update the symbols of a file, and keep the others.",
                "This changes only the gateways. The simulated venues reload the configuration's symbols_file, so edit and apply that file to change both."
            })
    static final class Apply extends ChangeCommand {
        @Parameters(paramLabel = "FILE", description = "A symbols.csv file.")
        Path file = Path.of("");

        Apply() {
            super(AdminRole.RISK);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            List<SymbolDefinition> symbols = SymbolsFile.read(file);
            Command command = new Command.ApplySymbols(symbols);
            GroupResults results = session.execute(HaltTarget.FIRM, createOrigin(report), command);
            warnIfVenuesDiffer(symbols);
            return AllocationTables.awaitCut(session, results, report);
        }

        /** A venue rejects an order in a symbol that it does not list, or outside its own price band. */
        private void warnIfVenuesDiffer(List<SymbolDefinition> symbols) {
            Path venueFile = configuration.get().symbolsFile();
            try {
                Set<SymbolDefinition> listed = Set.copyOf(SymbolsFile.read(venueFile));
                List<SymbolDefinition> differing = symbols.stream()
                        .filter(symbol -> !listed.contains(symbol))
                        .toList();
                if (!differing.isEmpty()) {
                    getErrorOutput()
                            .printf(
                                    "rakestone: the simulated venues read %s, in which %d of these rows (first: %s) are missing or differ. Copy the rows there, or the venues may reject their orders; no restart is needed.%n",
                                    venueFile,
                                    differing.size(),
                                    differing.get(0).symbol());
                }
            } catch (InvalidInputException error) {
                getErrorOutput()
                        .println("rakestone: cannot compare with the simulated venues' symbols: " + error.getMessage());
            }
        }
    }
}
