package com.rakestone.gateway.monitoring;

import com.rakestone.admin.ExposureSums;
import com.rakestone.engine.api.ExposureReport;
import com.rakestone.engine.api.ResultData.AccountExposure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The accounts that are closest to a limit, each summed over the groups that share its limits.
 *
 * @param unknownGroupIds the groups whose use is missing from the sums
 * @param maxPositionError the most by which omitted positions can change a position's ratio
 */
record LimitsView(
        List<Row> rows, int accountCount, int groupCount, List<Integer> unknownGroupIds, double maxPositionError) {
    /** Notional amounts are in units of 0.0001. {@code uses} has the highest use of each {@link LimitUse.Kind}. */
    record Row(
            String account,
            boolean isOverLimit,
            long workingNotional,
            long filledNotional,
            long maxGrossNotional,
            List<LimitUse> uses) {}

    static LimitsView sumGroups(List<GroupSamples> groups) {
        List<ExposureReport> reports =
                groups.stream().flatMap(group -> group.findExposures().stream()).toList();
        Map<String, AccountExposure> sums = new LinkedHashMap<>();
        reports.forEach(report -> report.accounts()
                .forEach(account -> sums.merge(account.account(), account, ExposureSums::addExposures)));
        return new LimitsView(
                LimitUse.selectHighest(sums.values()).stream()
                        .map(LimitsView::createRow)
                        .toList(),
                reports.stream().mapToInt(ExposureReport::accountCount).reduce(sums.size(), Math::max),
                groups.size(),
                groups.stream()
                        .filter(group -> group.findExposures().isEmpty())
                        .map(group -> group.status().groupId())
                        .toList(),
                reports.stream().mapToDouble(ExposureReport::maxOmittedRatio).sum());
    }

    private static Row createRow(AccountExposure account) {
        return new Row(
                account.account(),
                account.isOverLimit(),
                account.workingNotional(),
                account.filledNotional(),
                account.maxGrossNotional(),
                Stream.of(LimitUse.Kind.values())
                        .map(kind -> LimitUse.getHighest(account, kind))
                        .toList());
    }
}
