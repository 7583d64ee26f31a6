package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.engine.strategy.RequestEntry;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.sbe.NewOrderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The orders differ only in their symbol. Every numeric field is 0. */
class Version1FingerprintTest {
    private static final String STORED_SYMBOL = "SYM12443";

    @Test
    void onlyTheStoredSymbolMatchesWithoutACollision() {
        assertThat(matchesStoredOrder(STORED_SYMBOL)).isTrue();
        assertThat(matchesStoredOrder("SYM12444")).isFalse();
    }

    @Test
    @ExpectedToFail(value = "version 1 stored 31 bits of each name's hash", withExceptions = AssertionError.class)
    void symbolWithTheSameShortHashIsAConflict() {
        assertThat(matchesStoredOrder("SYM56112")).as("matches SYM12443").isFalse();
    }

    private static boolean matchesStoredOrder(String symbol) {
        DirectBuffer storedOrder = encodeOrder(STORED_SYMBOL);
        long fingerprint = Fingerprints.hashVersion1Order(
                new RequestEntry(),
                NameTable.computeHash(storedOrder, NewOrderEncoder.accountEncodingOffset()),
                NameTable.computeHash(storedOrder, NewOrderEncoder.symbolEncodingOffset()));
        return new FingerprintMatcher()
                .matchesRequest(fingerprint, NewOrderEncoder.TEMPLATE_ID, encodeOrder(symbol), new ExtraFields());
    }

    private static DirectBuffer encodeOrder(String symbol) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[NewOrderEncoder.BLOCK_LENGTH]);
        new NewOrderEncoder().wrap(body, 0).account("MAIN").symbol(symbol);
        return body;
    }
}
