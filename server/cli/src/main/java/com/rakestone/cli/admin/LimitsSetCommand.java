package com.rakestone.cli.admin;

import com.rakestone.cli.Converters;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.reference.LimitType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code rakestone limits set}. */
@CommandLine.Command(name = "set", description = "Change the given limits of one account, and keep the others.")
final class LimitsSetCommand extends ChangeCommand {
    @Option(names = "--account", required = true, paramLabel = "NAME")
    String account = "";

    @Option(names = "--symbol", paramLabel = "NAME", description = "Override the position limits for this symbol.")
    String symbol = LimitValues.ALL_SYMBOLS;

    private final List<OptionSpec> limitOptions = new ArrayList<>();

    @CommandLine.Spec
    void addLimitOptions(CommandSpec command) {
        for (LimitType type : LimitType.ALL) {
            OptionSpec option = OptionSpec.builder("--" + type.getColumnName().replace('_', '-'))
                    .type(long.class)
                    .paramLabel(
                            type.isMode()
                                    ? "true|false"
                                    : (type.isNotional() ? "AMOUNT" : "N") + (type.acceptsNone() ? "|none" : ""))
                    .converters(text -> parseLimit(type, text))
                    .initialValue(LimitType.UNSET)
                    .build();
            limitOptions.add(option);
            command.addOption(option);
        }
    }

    LimitsSetCommand() {
        super(AdminRole.RISK);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        if (LimitType.ALL.stream().allMatch(type -> getLimit(type) == LimitType.UNSET)) {
            throw new InvalidInputException("at least one --max option or mode is required");
        }
        Command command = new Command.SetLimits(LimitValues.of(account, symbol, this::getLimit));
        GroupResults results = session.execute(HaltTarget.ofAccount(account), createOrigin(report), command);
        LimitTables.addChanges(results, report);
        return AllocationTables.awaitCut(session, results, report);
    }

    private long getLimit(LimitType type) {
        return limitOptions.get(type.getIndex()).<Long>getValue();
    }

    private static long parseLimit(LimitType type, String text) {
        if (type.isMode()) {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "true" -> 1;
                case "false" -> 0;
                default -> throw new CommandLine.TypeConversionException("'" + text + "' must be true or false");
            };
        }
        if (type.acceptsNone() && text.equalsIgnoreCase("none")) {
            return LimitType.NONE;
        }
        return type.isNotional() ? new Converters.Price().convert(text) : new Converters.Count().convert(text);
    }
}
