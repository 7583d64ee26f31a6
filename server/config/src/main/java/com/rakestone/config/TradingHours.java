package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The weekly periods in which a venue accepts logons, in its own time zone. Without a period it is always open. */
public record TradingHours(List<Period> periods, Set<LocalDate> holidays, ZoneId zone) {
    /** Starts on each day from {@code firstDay} to {@code lastDay}, and ends on the next unless {@code endTime} is later. */
    public record Period(DayOfWeek firstDay, DayOfWeek lastDay, LocalTime startTime, LocalTime endTime) {
        private static final List<String> DAY_NAMES = List.of("MON", "TUE", "WED", "THU", "FRI", "SAT", "SUN");
        private static final String DAY = "(" + String.join("|", DAY_NAMES) + ")";
        private static final String TIME = "((?:[01]\\d|2[0-3]):[0-5]\\d)";
        private static final Pattern SYNTAX = Pattern.compile(DAY + "(?:-" + DAY + ")? +" + TIME + "-" + TIME);

        static Period parse(String text) {
            Matcher matcher = SYNTAX.matcher(text.toUpperCase(Locale.ROOT));
            if (!matcher.matches()) {
                throw new IllegalArgumentException("\"" + text + "\" is not in the format \"MON-FRI 08:00-17:30\"");
            }
            return new Period(
                    parseDay(matcher.group(1)),
                    parseDay(matcher.group(matcher.group(2) == null ? 1 : 2)),
                    LocalTime.parse(matcher.group(3)),
                    LocalTime.parse(matcher.group(4)));
        }

        private static DayOfWeek parseDay(String name) {
            return DayOfWeek.of(DAY_NAMES.indexOf(name) + 1);
        }

        private boolean containsTime(LocalDate startDate, LocalDateTime time) {
            LocalDate endDate = endTime.isAfter(startTime) ? startDate : startDate.plusDays(1);
            return countDaysTo(startDate.getDayOfWeek()) <= countDaysTo(lastDay)
                    && !time.isBefore(startDate.atTime(startTime))
                    && time.isBefore(endDate.atTime(endTime));
        }

        private int countDaysTo(DayOfWeek day) {
            return Math.floorMod(day.getValue() - firstDay.getValue(), DAY_NAMES.size());
        }
    }

    static ZoneId parseZone(String text) {
        try {
            return ZoneId.of(text);
        } catch (DateTimeException cause) {
            throw new IllegalArgumentException(
                    "\"" + text + "\" is not a time zone such as \"America/New_York\"", cause);
        }
    }

    static LocalDate parseDate(String text) {
        try {
            return LocalDate.parse(text);
        } catch (DateTimeException cause) {
            throw new IllegalArgumentException("\"" + text + "\" is not a date in the format YYYY-MM-DD", cause);
        }
    }

    /** A period that would start on a holiday is omitted. */
    public boolean isOpenAt(Instant instant) {
        LocalDateTime time = LocalDateTime.ofInstant(instant, zone);
        return periods.isEmpty()
                || hasPeriod(time.toLocalDate(), time)
                || hasPeriod(time.toLocalDate().minusDays(1), time);
    }

    private boolean hasPeriod(LocalDate startDate, LocalDateTime time) {
        return !holidays.contains(startDate)
                && periods.stream().anyMatch(period -> period.containsTime(startDate, time));
    }

    static void checkKeys(List<String> periods, Optional<String> zone, List<String> holidays) {
        InvalidSettingException.checkKey("trading_hours", () -> periods.forEach(TradingHours.Period::parse));
        InvalidSettingException.checkKey("holidays", () -> holidays.forEach(TradingHours::parseDate));
        InvalidSettingException.checkKey("time_zone", () -> zone.ifPresent(TradingHours::parseZone));
        if (!periods.isEmpty()) {
            InvalidSettingException.requirePresent("time_zone", zone);
        } else if (!holidays.isEmpty()) {
            throw new InvalidSettingException("holidays", "this key needs trading_hours");
        }
    }

    static TradingHours parseKeys(List<String> tradingHours, String zone, List<String> holidays) {
        return new TradingHours(
                tradingHours.stream().map(TradingHours.Period::parse).toList(),
                holidays.stream().map(TradingHours::parseDate).collect(Collectors.toUnmodifiableSet()),
                TradingHours.parseZone(zone));
    }
}
