package com.rakestone.ouchvenue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What a client can conclude from one account's reports. It fails on a report that the specification rules out. */
final class ReportModel {
    /** The open quantity and the limit price of each live order, by UserRefNum. */
    final Map<Long, Long> openQuantities = new TreeMap<>();

    final Map<Long, Long> prices = new HashMap<>();
    final Set<String> messageKinds = new HashSet<>();
    long lastUserRefNum;
    long netExecutedQuantity;

    private final Map<List<Long>, Long> executions = new HashMap<>();
    private final Set<String> onceOnlyReports = new HashSet<>();

    void applyReport(Report report) {
        char type = report.getType();
        messageKinds.add(type + (type == 'A' ? "" + report.getChar(47) : type == 'U' ? "" + report.getChar(51) : ""));
        long number = type == 'S' ? 0 : report.getInt(9);
        if ("UCDEPITMR".indexOf(type) >= 0) {
            assertThat(openQuantities).as("live orders at %s", report).containsKey(number);
        }
        switch (type) {
            case 'A' ->
                addOrder(
                        number,
                        report.getChar(47) == 'D' ? 0 : report.getInt(14),
                        report.bytes().getLong(26));
            case 'U' -> {
                openQuantities.remove(number);
                addOrder(
                        report.getInt(13),
                        report.getChar(51) == 'D' ? 0 : report.getInt(18),
                        report.bytes().getLong(30));
            }
            case 'J', 'X' -> consumeNumber(number);
            case 'C', 'D' -> decrementOrder(number, report.getInt(13));
            case 'E' -> {
                decrementOrder(number, report.getInt(13));
                netExecutedQuantity += report.getInt(13);
                assertThat(executions.put(List.of(number, report.bytes().getLong(26)), report.getInt(13)))
                        .isNull();
            }
            case 'B' ->
                netExecutedQuantity -=
                        executions.remove(List.of(number, report.bytes().getLong(13)));
            case 'M' -> setOpenQuantity(number, report.getInt(14));
            case 'T' -> prices.put(number, report.bytes().getLong(13));
            case 'P', 'I' -> assertThat(onceOnlyReports.add(report.toString())).isTrue();
            case 'Q' -> assertThat(number).isEqualTo(lastUserRefNum + 1);
            default -> {}
        }
    }

    private void addOrder(long number, long openQuantity, long price) {
        consumeNumber(number);
        prices.put(number, price);
        setOpenQuantity(number, openQuantity);
    }

    private void consumeNumber(long number) {
        assertThat(number).isGreaterThan(lastUserRefNum);
        lastUserRefNum = number;
    }

    private void decrementOrder(long number, long decrement) {
        assertThat(decrement).isBetween(1L, openQuantities.get(number));
        setOpenQuantity(number, openQuantities.get(number) - decrement);
    }

    private void setOpenQuantity(long number, long openQuantity) {
        openQuantities.put(number, openQuantity);
        openQuantities.remove(number, 0L);
    }
}
