package com.rakestone.cli.admin;

import com.rakestone.cli.Report;
import com.rakestone.cli.Table;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.LimitType;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code rakestone exposure}. */
@CommandLine.Command(
        name = "exposure",
        description = "Print working and filled exposure, and the headroom under each limit.")
public final class ExposureCommand extends AccountQueryCommand {

    @Option(names = "--positions", description = "Also print each symbol. Implied by --account.")
    boolean includesPositions;

    ExposureCommand() {
        super(ExposureCommand::addExposures);
    }

    @Override
    Command buildQuery() {
        return new Command.QueryExposure(account, includesPositions || !account.isEmpty());
    }

    @Override
    Optional<Command> buildAllocationQuery() {
        return Optional.of(new Command.QueryAllocations(account, includesPositions || !account.isEmpty()));
    }

    private static void addExposures(GroupResults results, Report report) {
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
        for (FirmExposure firm : FirmExposure.sumGroups(results)) {
            ResultData.AccountExposure account = firm.exposure();
            addAccount(accounts, firm.groupId(), account);
            account.positions()
                    .forEach(position -> addPosition(positions, firm.groupId(), account.account(), position));
        }
    }

    private static void addAccount(Table table, Optional<Integer> groupId, ResultData.AccountExposure account) {
        long limit = toEffectiveLimit(account.maxGrossNotional());
        table.addRow(
                groupId,
                account.account(),
                account.openNotional().map(open -> Report.toDecimal(open.amount())),
                account.openNotional().map(open -> Report.toDecimal(open.limit())),
                Report.toDecimal(account.workingNotional()),
                Report.toDecimal(account.filledNotional()),
                LimitTables.toCell(limit, LimitType.MAX_GROSS_NOTIONAL),
                limit == LimitType.NONE
                        ? Optional.empty()
                        : Optional.of(Report.toDecimal(limit - account.workingNotional() - account.filledNotional())),
                account.ordersInLastSecond(),
                account.isOverLimit());
    }

    private static void addPosition(
            Table table, Optional<Integer> groupId, String account, ResultData.PositionExposure exposure) {
        long longHeadroom =
                toEffectiveLimit(exposure.maxLongPosition()) - exposure.position() - exposure.workingBuyQuantity();
        long shortHeadroom =
                toEffectiveLimit(exposure.maxShortPosition()) + exposure.position() - exposure.workingSellQuantity();
        table.addRow(
                groupId,
                account,
                exposure.symbol(),
                exposure.position(),
                exposure.workingBuyQuantity(),
                exposure.workingSellQuantity(),
                longHeadroom,
                shortHeadroom);
    }

    /** A missing limit denies every order. */
    private static long toEffectiveLimit(long limit) {
        return limit == LimitValues.UNSET ? 0 : limit;
    }
}
