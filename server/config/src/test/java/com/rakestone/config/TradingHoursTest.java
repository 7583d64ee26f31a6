package com.rakestone.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 2027-01-11 is a Monday, and 2027-01-18 a holiday. New York is 5 hours behind UTC in January, and 4 in July. */
class TradingHoursTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            MON-FRI 09:30-16:00, 2027-01-11T14:29:59Z, false
            MON-FRI 09:30-16:00, 2027-01-11T14:30:00Z, true
            MON-FRI 09:30-16:00, 2027-01-11T21:00:00Z, false
            MON-FRI 09:30-16:00, 2027-07-12T13:30:00Z, true
            MON-FRI 09:30-16:00, 2027-01-16T15:00:00Z, false
            MON-FRI 09:30-16:00, 2027-01-18T15:00:00Z, false
            SUN-THU 18:00-17:00, 2027-01-10T23:00:00Z, true
            SUN-THU 18:00-17:00, 2027-01-11T22:30:00Z, false
            SUN-THU 18:00-17:00, 2027-01-15T21:59:00Z, true
            SUN-THU 18:00-17:00, 2027-01-15T23:00:00Z, false
            SUN-THU 18:00-17:00, 2027-01-19T15:00:00Z, false
            sat 00:00-00:00,     2027-01-17T04:59:00Z, true
            """)
    void periodFollowsTheVenuesClock(String period, Instant time, boolean isOpen) {
        TradingHours hours = FixVenueSettings.create("VENUE")
                .withOverrides(List.of(
                        "time_zone='America/New_York'", "trading_hours=['" + period + "']", "holidays=['2027-01-18']"))
                .parseTradingHours();

        assertThat(hours.isOpenAt(time)).isEqualTo(isOpen);
    }
}
