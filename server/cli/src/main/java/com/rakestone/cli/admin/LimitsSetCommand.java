package com.rakestone.cli.admin;

import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.change.LimitShares;
import com.rakestone.admin.change.RateShareChange;
import com.rakestone.cli.Converters;
import com.rakestone.cli.DecimalOptions;
import com.rakestone.cli.Report;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.supervisor.Polling;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code rakestone limits set}. */
@CommandLine.Command(
        name = "set",
        description = "Change the given limits of an account, a strategy or the firm, and keep the others.")
final class LimitsSetCommand extends ChangeCommand {
    /** Whose limits change. */
    static final class Owner {
        @Option(names = "--account", paramLabel = "NAME")
        String account = "";

        @Option(names = "--strategy", paramLabel = "ID", description = "Takes the order rate and the breaker's limits.")
        @Nullable
        Integer strategyId;

        @Option(names = "--firm", description = "Takes the order rate and the open notional.")
        boolean isFirm;
    }

    @ArgGroup(multiplicity = "1", heading = "Owner, exactly one:%n")
    Owner owner = new Owner();

    @Option(names = "--symbol", paramLabel = "NAME", description = "Override the position limits for this symbol.")
    String symbol = LimitValues.ALL_SYMBOLS;

    @Option(
            names = "--weights",
            split = ",",
            paramLabel = "GROUP=N",
            description =
                    "With --firm or --strategy: the proportions in which the groups share the given limits (default: 1 for each).")
    Map<Integer, Long> weightsByGroupId = new LinkedHashMap<>();

    private final Map<String, OptionSpec> optionsByColumn = new LinkedHashMap<>();

    @CommandLine.Spec
    void addLimitOptions(CommandSpec command) {
        for (LimitType type : LimitType.DISPLAY_ORDER) {
            if (type.isMode()) {
                addOption(command, type.getColumnName(), "true|false", LimitsSetCommand::parseMode);
            } else if (type.isPerSymbol()) {
                addPositionOption(command, type.getColumnName());
            } else {
                addAmountOption(command, type.getColumnName(), type.isNotional());
            }
        }
        ScopeLimitType.ALL.stream()
                .filter(type -> !optionsByColumn.containsKey(type.getColumnName()))
                .forEach(type -> addAmountOption(command, type.getColumnName(), false));
    }

    LimitsSetCommand() {
        super(AdminRole.RISK);
    }

    @Override
    protected int runRequests(AdminSession session, Report report) {
        if (optionsByColumn.keySet().stream().noneMatch(this::isGiven)) {
            throw new InvalidInputException("at least one --max option or mode is required");
        }
        validateWeights(session.configuration());
        if (owner.strategyId != null) {
            return setScopeLimits(HaltTarget.ofStrategy(owner.strategyId), "--strategy", session, report);
        }
        return owner.isFirm
                ? setScopeLimits(HaltTarget.FIRM, "--firm", session, report)
                : setAccountLimits(session, report);
    }

    private int setAccountLimits(AdminSession session, Report report) {
        requireOnlyColumns(LimitType.ALL.stream().map(LimitType::getColumnName).toList(), "--account");
        for (LimitType type : LimitType.ALL) {
            if (getValue(type.getColumnName()).equals(LimitType.NONE) && !type.acceptsNone()) {
                throw new InvalidInputException(toOptionName(type.getColumnName()) + " of an account cannot be none");
            }
        }
        SymbolScales scales = session.getScales();
        Scale scale = scales.getScale(symbol);
        Command command = new Command.SetLimits(
                LimitValues.of(owner.account, symbol, type -> getLimit(type.getColumnName(), scale)));
        GroupResults results = session.execute(HaltTarget.ofAccount(owner.account), createOrigin(report), command);
        LimitTables.addChanges(results, scales, report);
        return AllocationTables.awaitCut(session, results, report);
    }

    private int setScopeLimits(HaltTarget target, String ownerOption, AdminSession session, Report report) {
        if (!symbol.equals(LimitValues.ALL_SYMBOLS)) {
            throw new InvalidInputException("--symbol does not apply to " + ownerOption);
        }
        List<ScopeLimitType> types = ScopeLimitType.ALL.stream()
                .filter(type -> type.isValidFor(target.scope()))
                .toList();
        requireOnlyColumns(types.stream().map(ScopeLimitType::getColumnName).toList(), ownerOption);
        Map<ScopeLimitType, Long> limits = types.stream()
                .filter(type -> isGiven(type.getColumnName()))
                .collect(Collectors.toMap(type -> type, type -> getLimit(type.getColumnName())));
        Command.SetScopeLimits command =
                LimitShares.createCommand(session.configuration(), target, limits, weightsByGroupId);
        if (weightsByGroupId.isEmpty()) {
            command.shares().forEach(this::requirePositiveShares);
        }
        CommandOrigin origin = createOrigin(report);
        GroupResults results = new GroupResults(new RateShareChange(session.createRequests(origin), command, origin)
                .applyChange(
                        duration -> Polling.pollUntil(() -> false, duration),
                        () -> session.execute(target, origin, command).results()));
        LimitTables.addScopeLimits(results, report);
        return limits.containsKey(ScopeLimitType.MAX_OPEN_NOTIONAL)
                ? AllocationTables.awaitCut(session, results, report)
                : results.reportOutcomes(report);
    }

    /** A group with a share of 0 denies every order, or halts the strategy at its first denial. */
    private void requirePositiveShares(ScopeLimitType type, Map<Integer, Long> sharesByGroupId) {
        long limit = getLimit(type.getColumnName());
        if (limit > 0 && type != ScopeLimitType.MAX_OPEN_NOTIONAL && sharesByGroupId.containsValue(0L)) {
            throw new InvalidInputException(toOptionName(type.getColumnName()) + " " + limit + " is divided among "
                    + sharesByGroupId.size() + " groups, which leaves a share of 0; expected at least "
                    + sharesByGroupId.size() + ", or --weights to accept that");
        }
    }

    private void validateWeights(ClusterConfiguration cluster) {
        if (!owner.isFirm && owner.strategyId == null && !weightsByGroupId.isEmpty()) {
            throw new InvalidInputException("--weights applies only to --firm and --strategy");
        }
        weightsByGroupId.forEach((groupId, weight) -> {
            if (weight < 1 || cluster.groups().stream().noneMatch(group -> group.id() == groupId)) {
                throw new InvalidInputException(
                        "--weights has " + groupId + "=" + weight + ", expected a group ID and a positive number");
            }
        });
    }

    private void requireOnlyColumns(List<String> validColumns, String ownerOption) {
        for (String column : optionsByColumn.keySet()) {
            if (isGiven(column) && !validColumns.contains(column)) {
                throw new InvalidInputException(toOptionName(column) + " does not apply to " + ownerOption);
            }
        }
    }

    private void addAmountOption(CommandSpec command, String column, boolean isNotional) {
        CommandLine.ITypeConverter<Long> converter = isNotional ? new Converters.Price() : new Converters.Count();
        addOption(
                command,
                column,
                isNotional ? "AMOUNT" : "N",
                text -> text.equalsIgnoreCase("none") ? Long.valueOf(LimitType.NONE) : converter.convert(text));
    }

    /** The value stays a decimal until the symbol's scale is known. */
    private void addPositionOption(CommandSpec command, String column) {
        addOption(
                command,
                column,
                "N",
                text -> text.equalsIgnoreCase("none")
                        ? (Object) LimitType.NONE
                        : new Converters.Quantity().convert(text));
    }

    private void addOption(CommandSpec command, String column, String label, CommandLine.ITypeConverter<?> converter) {
        OptionSpec option = OptionSpec.builder(toOptionName(column))
                .type(Object.class)
                .paramLabel(label)
                .converters(converter)
                .initialValue(LimitType.UNSET)
                .build();
        optionsByColumn.put(column, option);
        command.addOption(option);
    }

    private boolean isGiven(String column) {
        return !getValue(column).equals(LimitType.UNSET);
    }

    private long getLimit(String column) {
        return getLimit(column, Scale.DEFAULT);
    }

    private long getLimit(String column, Scale scale) {
        return getValue(column) instanceof BigDecimal quantity
                ? DecimalOptions.toQuantity(toOptionName(column), quantity, scale)
                : (Long) getValue(column);
    }

    private Object getValue(String column) {
        return Objects.requireNonNull(optionsByColumn.get(column)).getValue();
    }

    private static String toOptionName(String column) {
        return "--" + column.replace('_', '-');
    }

    private static long parseMode(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> 1;
            case "false" -> 0;
            default -> throw new CommandLine.TypeConversionException("'" + text + "' must be true or false");
        };
    }
}
