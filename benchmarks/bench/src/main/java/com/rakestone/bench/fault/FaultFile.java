package com.rakestone.bench.fault;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.csv.CsvColumns;
import com.rakestone.config.csv.CsvReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads faults.csv. */
public final class FaultFile {
    private static final CsvColumns COLUMNS =
            CsvColumns.of("time_us", "action", "target", "duration_us").withOptional("group");
    private static final Pattern TARGET_SYNTAX = Pattern.compile("(primary|standby):(.+)", Pattern.CASE_INSENSITIVE);
    private static final long MAX_TIME_US = TimeUnit.DAYS.toMicros(365);

    private FaultFile() {}

    /** Returns the faults in time order, with their targets checked against {@code sessions}. */
    public static List<Fault> read(Path file, List<SessionConfiguration> sessions) {
        List<Fault> faults = new ArrayList<>();
        try (CsvReader reader = CsvReader.open(file, COLUMNS)) {
            while (reader.readRow()) {
                Fault fault = new Fault(
                        reader.getLong("time_us", 0, MAX_TIME_US),
                        reader.getEnum("action", List.of(FaultAction.values())),
                        readTarget(reader, sessions),
                        reader.getLong("duration_us", 0, MAX_TIME_US));
                if (fault.action() == FaultAction.TRANSFER_PRIMARY
                        && fault.target().role() != FaultTarget.TargetRole.PRIMARY) {
                    throw reader.createError("target", "must be primary:VENUE for TRANSFER_PRIMARY");
                }
                faults.add(fault);
            }
        }
        faults.sort(Comparator.comparingLong(Fault::timeUs));
        return faults;
    }

    private static FaultTarget readTarget(CsvReader reader, List<SessionConfiguration> sessions) {
        if (reader.getText("target").equalsIgnoreCase("all")) {
            return FaultTarget.ALL;
        }
        Matcher target = TARGET_SYNTAX.matcher(reader.getText("target"));
        if (!target.matches()) {
            throw reader.createError("target", "is not primary:VENUE, standby:VENUE or all");
        }
        String venue = target.group(2);
        List<Integer> groupIds = sessions.stream()
                .filter(session -> session.venue().equals(venue))
                .map(SessionConfiguration::group)
                .distinct()
                .sorted()
                .toList();
        if (groupIds.isEmpty()) {
            throw reader.createError(
                    "target",
                    "names none of the venues "
                            + sessions.stream()
                                    .map(SessionConfiguration::venue)
                                    .distinct()
                                    .toList());
        }
        int groupId = reader.isEmpty("group")
                ? groupIds.get(0)
                : (int) reader.getLong("group", 1, ClusterConfiguration.MAX_ID);
        if (!groupIds.contains(groupId)) {
            throw reader.createError("group", "is not one of the groups " + groupIds + " that serve " + venue);
        }
        return new FaultTarget(
                FaultTarget.TargetRole.valueOf(target.group(1).toUpperCase(Locale.ROOT)), venue, groupId);
    }
}
