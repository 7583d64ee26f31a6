package com.rakestone.gateway.adapters.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

class WithheldOrdersTest {
    private static final long PLAIN = OrderTerms.createAttributes(0, 1, Side.SELL, TimeInForce.IOC);
    private static final long WITH_INSTRUCTIONS = PLAIN | Long.MIN_VALUE;

    @Test
    void venueOfVersion2GetsNoOrderWhoseTermsItWouldIgnore() {
        assertThat(isWithheld(2, RequestRecord.NEW, WITH_INSTRUCTIONS)).isTrue();
        assertThat(isWithheld(2, RequestRecord.CANCEL, WITH_INSTRUCTIONS)).isFalse();
        assertThat(isWithheld(2, RequestRecord.NEW, PLAIN)).isFalse();
        assertThat(isWithheld(3, RequestRecord.NEW, WITH_INSTRUCTIONS)).isFalse();
    }

    @SuppressWarnings("NullAway") // Only an omission uses the journal.
    private static boolean isWithheld(int protocolVersion, int kind, long attributes) {
        long[] words = RequestRecord.allocateRecords(1);
        RequestRecord.putHeader(words, 0, 1, kind, 1, 1);
        RequestRecord.putTerms(words, 0, 1, 1, attributes);
        return new WithheldOrders(null, protocolVersion).isWithheld(words, 0, 0);
    }
}
