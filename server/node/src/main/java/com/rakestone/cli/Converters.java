package com.rakestone.cli;

import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses option values. Every {@link Duration} option is in seconds. */
public final class Converters {
    private Converters() {}

    /** Converts a non-negative decimal to units of 0.0001. */
    public static final class Price implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            requireMatch(text, "\\d{1,14}(\\.\\d{1,4}0*)?", "a non-negative decimal with at most 4 decimal places");
            return Prices.parse(text);
        }
    }

    /** Converts a decimal of either sign, whose scale is not known yet. */
    public static final class Decimal implements ITypeConverter<BigDecimal> {
        @Override
        public BigDecimal convert(String text) {
            requireMatch(text, "-?\\d{1,18}(\\.\\d{1,12}0*)?", "a decimal with at most 12 decimal places");
            return new BigDecimal(text);
        }
    }

    /** As {@link Decimal}, for a value that is not negative. */
    public static final class Quantity implements ITypeConverter<BigDecimal> {
        @Override
        public BigDecimal convert(String text) {
            requireMatch(text, "\\d{1,18}(\\.\\d{1,9}0*)?", "a non-negative decimal with at most 9 decimal places");
            return new BigDecimal(text);
        }
    }

    /** Converts a non-negative integer. */
    public static final class Count implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            requireMatch(text, "\\d{1,18}", "a non-negative integer with at most 18 digits");
            return Long.valueOf(text);
        }
    }

    /** Converts a date to the integer YYYYMMDD. */
    public static final class TradingDay implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return TradingDays.fromDate(parseDate(text));
        }
    }

    static void registerAll(CommandLine commandLine) {
        commandLine.registerConverter(LocalDate.class, Converters::parseDate);
        commandLine.registerConverter(Side.class, text -> parseConstant(text, OrderTerms.SIDES));
        commandLine.registerConverter(TimeInForce.class, text -> parseConstant(text, OrderTerms.TIMES_IN_FORCE));
        commandLine.registerConverter(OrderType.class, text -> parseConstant(text, List.of(OrderType.values())));
        commandLine.registerConverter(PegType.class, text -> parseConstant(text, List.of(PegType.values())));
        commandLine.registerConverter(Duration.class, Converters::parseSeconds);
    }

    /** The generated enumerations have further constants, which no user may choose. */
    private static <E extends Enum<E>> E parseConstant(String text, List<E> constants) {
        List<String> names = constants.stream().map(Enum::name).toList();
        requireMatch(text, "(?i)" + String.join("|", names), String.join(" or ", names));
        return constants.get(names.indexOf(text.toUpperCase(Locale.ROOT)));
    }

    private static LocalDate parseDate(String text) {
        try {
            return LocalDate.parse(
                    text, text.contains("-") ? DateTimeFormatter.ISO_LOCAL_DATE : DateTimeFormatter.BASIC_ISO_DATE);
        } catch (DateTimeParseException invalidDate) {
            throw new TypeConversionException("'" + text + "' is not a date in the form YYYYMMDD or YYYY-MM-DD");
        }
    }

    private static Duration parseSeconds(String text) {
        requireMatch(text, "\\d{1,9}(\\.\\d{1,9})?", "a number of seconds");
        return Duration.parse("PT" + text + "S");
    }

    private static void requireMatch(String text, String pattern, String expected) {
        if (!text.matches(pattern)) {
            throw new TypeConversionException("'" + text + "' is not " + expected);
        }
    }
}
