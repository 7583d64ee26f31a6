package com.rakestone.cli.admin;

import com.rakestone.admin.GroupResult;
import com.rakestone.cli.ExitCodes;
import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolScales;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone exposure}. */
@CommandLine.Command(
        name = "exposure",
        description = "Print working and filled exposure, and the headroom under each limit.")
public final class ExposureCommand extends AccountQueryCommand {

    @Option(names = "--positions", description = "Also print each symbol. Implied by --account.")
    boolean includesPositions;

    @Override
    Command buildQuery() {
        return new Command.QueryExposure(account, includesPositions || !account.isEmpty());
    }

    @Override
    Optional<Command> buildAllocationQuery() {
        return Optional.of(new Command.QueryAllocations(account, includesPositions || !account.isEmpty()));
    }

    @Override
    void addResults(AdminSession session, GroupResults results, Report report) {
        Table accounts = report.addTable(
                "accounts",
                "group",
                "account",
                "open_notional",
                "max_open_notional",
                "working_notional",
                "filled_notional",
                "max_gross_notional",
                "notional_headroom",
                "orders_in_last_second",
                "over_limit");
        Table positions = report.addTable(
                "positions",
                "group",
                "account",
                "symbol",
                "position",
                "working_buys",
                "working_sells",
                "long_headroom",
                "short_headroom");
        Collection<FirmExposure> sums = FirmExposure.sumGroups(results);
        boolean hasSharedLimit = sums.stream()
                .anyMatch(firm -> firm.groupId().isEmpty()
                        && firm.exposure().openNotional().isPresent());
        Map<String, Long> openNotionalsByAccount =
                hasSharedLimit && results.getExitCode() == ExitCodes.DONE ? queryOpenNotionals(session) : Map.of();
        SymbolScales scales = session.getScales(results);
        for (FirmExposure firm : sums) {
            ResultData.AccountExposure exposure = firm.exposure();
            addAccount(accounts, firm.groupId(), exposure, openNotionalsByAccount);
            exposure.positions()
                    .forEach(position -> addPosition(
                            positions,
                            firm.groupId(),
                            exposure.account(),
                            position,
                            scales.getScale(position.symbol())));
        }
    }

    private Map<String, Long> queryOpenNotionals(AdminSession session) {
        GroupResults results = session.query(getTarget(), new Command.QueryExposure(account, true));
        results.results().forEach(GroupResult::requireDone);
        Map<String, ResultData.SymbolRow> bandTopsBySymbol = FirmExposure.queryBandTops(session);
        return FirmExposure.sumGroups(results).stream()
                .map(FirmExposure::exposure)
                .collect(Collectors.toMap(
                        ResultData.AccountExposure::account,
                        exposure -> FirmExposure.computeOpenNotional(exposure, bandTopsBySymbol)));
    }

    private static void addAccount(
            Table table,
            Optional<Integer> groupId,
            ResultData.AccountExposure account,
            Map<String, Long> openNotionalsByAccount) {
        long limit = toEffectiveLimit(account.maxGrossNotional());
        table.addRow(
                groupId,
                account.account(),
                account.openNotional()
                        .map(open -> Report.toDecimal(
                                openNotionalsByAccount.getOrDefault(account.account(), open.amount()))),
                account.openNotional().map(open -> Report.toDecimal(open.limit())),
                Report.toDecimal(account.workingNotional()),
                Report.toDecimal(account.filledNotional()),
                LimitTables.toCell(limit, LimitType.MAX_GROSS_NOTIONAL, Scale.DEFAULT),
                limit == LimitType.NONE
                        ? Optional.empty()
                        : Optional.of(Report.toDecimal(limit - account.workingNotional() - account.filledNotional())),
                account.ordersInLastSecond(),
                account.isOverLimit());
    }

    private static void addPosition(
            Table table, Optional<Integer> groupId, String account, ResultData.PositionExposure exposure, Scale scale) {
        long longHeadroom =
                toEffectiveLimit(exposure.maxLongPosition()) - exposure.position() - exposure.workingBuyQuantity();
        long shortHeadroom =
                toEffectiveLimit(exposure.maxShortPosition()) + exposure.position() - exposure.workingSellQuantity();
        table.addRow(
                groupId,
                account,
                exposure.symbol(),
                scale.toQuantityDecimal(exposure.position()),
                scale.toQuantityDecimal(exposure.workingBuyQuantity()),
                scale.toQuantityDecimal(exposure.workingSellQuantity()),
                scale.toQuantityDecimal(longHeadroom),
                scale.toQuantityDecimal(shortHeadroom));
    }

    /** A missing limit denies every order. */
    private static long toEffectiveLimit(long limit) {
        return limit == LimitValues.UNSET ? 0 : limit;
    }
}
