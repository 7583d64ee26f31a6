package com.rakestone.cli.admin;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.change.SymbolLoad;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.SymbolsFile;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rakestone symbols}. */
@CommandLine.Command(
        name = "symbols",
        description = "Show or change symbol reference data.",
        subcommands = {
            SymbolsCommand.Show.class,
            SymbolsCommand.Apply.class,
            SymbolsFeedCommand.class,
            SymbolsCommand.SetRate.class
        })
public final class SymbolsCommand {

    @CommandLine.Command(
            name = "show",
            description = "Print the price bands, tick sizes, lot sizes and valuations in force.")
    static final class Show extends AdminCommand {
        @Option(names = "--symbol", paramLabel = "NAME", description = "Only this symbol.")
        String symbol = "";

        Show() {
            super(AdminRole.VIEW);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            GroupResults results = session.query(HaltTarget.FIRM, new Command.QuerySymbols(symbol));
            Table table = report.addTable(
                    "symbols",
                    "group",
                    "symbol",
                    "reference_price",
                    "min_price",
                    "max_price",
                    "tick_size",
                    "lot_size",
                    "multiplier",
                    "currency",
                    "exchange_rate",
                    "price_decimals",
                    "quantity_decimals",
                    "tick_table");
            results.forEachData(
                    ResultData.SymbolRows.class,
                    (groupId, symbols) -> symbols.rows().forEach(row -> addSymbol(table, groupId, row)));
            return results.reportFailures(report);
        }

        private static void addSymbol(Table table, int groupId, ResultData.SymbolRow row) {
            Scale scale = row.getTerms().scale();
            table.addRow(
                    groupId,
                    row.symbol(),
                    Optional.of(row.referencePrice())
                            .filter(price -> price != 0 || row.terms().isPresent())
                            .map(scale::toPriceDecimal),
                    scale.toPriceDecimal(row.minPrice()),
                    scale.toPriceDecimal(row.maxPrice()),
                    scale.toPriceDecimal(row.tickSize()),
                    scale.toQuantityDecimal(row.lotSize()),
                    Report.toDecimal(row.valuation().multiplier()),
                    Optional.of(row.valuation().currency()).filter(currency -> !currency.isEmpty()),
                    new BigDecimal(row.valuation().formatRate()),
                    scale.priceDecimals(),
                    scale.quantityDecimals(),
                    Optional.of(row.getTerms().formatTickTable()).filter(text -> !text.isEmpty()));
        }
    }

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
            List<SymbolsFile.Row> rows = SymbolsFile.readRows(file);
            CommandOrigin origin = createOrigin(report);
            GroupResults results =
                    new GroupResults(SymbolLoad.applySymbols(session.createRequests(origin), rows, origin));
            if (!file.toAbsolutePath()
                    .normalize()
                    .equals(configuration.get().symbolsFile().toAbsolutePath().normalize())) {
                warnIfVenuesDiffer(rows.stream().map(SymbolsFile.Row::symbol).toList());
            }
            return AllocationTables.awaitCut(session, results, report);
        }

        /** A venue rejects an order in a symbol that it does not list, or outside its own price band. */
        private void warnIfVenuesDiffer(List<SymbolDefinition> symbols) {
            Path venueFile = configuration.get().symbolsFile();
            try {
                Map<String, SymbolDefinition> listed = SymbolsFile.read(venueFile).stream()
                        .collect(Collectors.toMap(
                                SymbolDefinition::symbol, symbol -> symbol.withValuation(Valuation.IDENTITY)));
                List<SymbolDefinition> differing = symbols.stream()
                        .filter(symbol -> !listed.containsKey(symbol.symbol())
                                || !symbol.withValuation(Valuation.IDENTITY).equals(listed.get(symbol.symbol())))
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

    @CommandLine.Command(name = "set-rate", description = "Change the exchange rate of every symbol in a currency.")
    static final class SetRate extends ChangeCommand {
        @Option(names = "--currency", required = true, paramLabel = "CODE")
        String currency = "";

        @Option(
                names = "--rate",
                required = true,
                paramLabel = "RATE",
                description = "The value of one unit, in the currency of the limits.")
        String rate = "";

        SetRate() {
            super(AdminRole.RISK);
        }

        @Override
        protected int runRequests(AdminSession session, Report report) {
            String code = currency.toUpperCase(Locale.ROOT);
            if (!Valuation.isValidCurrency(code)) {
                throw new InvalidInputException(
                        "--currency '" + currency + "' must have 3 to " + Valuation.MAX_CURRENCY_LENGTH + " letters");
            }
            if (!rate.matches("\\d{1,10}(\\.\\d{1,8}0*)?")) {
                throw new InvalidInputException(
                        "--rate '" + rate + "' must be a positive decimal with at most 8 decimal places");
            }
            Command command = new Command.SetExchangeRate(
                    code,
                    new BigDecimal(rate)
                            .movePointRight(Valuation.RATE_DECIMAL_PLACES)
                            .longValueExact());
            return AllocationTables.awaitCut(
                    session, session.execute(HaltTarget.FIRM, createOrigin(report), command), report);
        }
    }
}
