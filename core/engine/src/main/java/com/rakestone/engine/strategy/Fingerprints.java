package com.rakestone.engine.strategy;

import static com.rakestone.engine.table.Hashes.combineHash;

import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryDecoder;

/**
 * The 64-bit hash of a request's fields, which tells a retry from an ID conflict. It is stored with each outcome, so it
 * must not change. Names enter by their hashes, not their IDs, so a retry still matches after its unknown name is added.
 */
public final class Fingerprints {
    public static final long CANCEL_ALL = hashType(CancelAllEntryDecoder.TEMPLATE_ID);

    /** Of a request that its client has shed. Its fields are unknown, so every retry matches it. */
    public static final long SHED_REQUEST = hashType(ShedRunEntryDecoder.TEMPLATE_ID);

    private Fingerprints() {}

    /** {@code accountHash} and {@code symbolHash} are results of {@link NameTable#computeLongHash}. */
    public static long hashNewOrder(
            long attributes, long quantity, long price, long sendDeadlineNs, long accountHash, long symbolHash) {
        return hashOrder(
                combineHash(combineHash(0, accountHash), symbolHash),
                OrderTerms.removeSymbolId(attributes),
                quantity,
                price,
                sendDeadlineNs);
    }

    /** Extends a result of {@link #hashNewOrder} with the {@link OrderInstructions} at {@code offset}. */
    public static long addInstructions(long fingerprint, byte[] bytes, int offset) {
        long hash = fingerprint;
        for (int index = 0; index < OrderInstructions.WORD_COUNT; index++) {
            hash = combineHash(hash, LittleEndian.getLong(bytes, offset + index * Long.BYTES));
        }
        return toFingerprint(hash);
    }

    /** Extends a result of {@link #hashReplace}. */
    public static long addScale(long fingerprint, int scaleCode) {
        return scaleCode == Scale.DEFAULT_CODE ? fingerprint : toFingerprint(combineHash(fingerprint, scaleCode));
    }

    /** Extends a result of {@link #addInstructions}. */
    public static long addExtraFields(long fingerprint, ExtraFields fields) {
        long hash = fingerprint;
        for (int offset = 0; offset < fields.getLength(); offset += Long.BYTES) {
            hash = combineHash(hash, LittleEndian.getLong(fields.getBytes(), offset));
        }
        return toFingerprint(hash);
    }

    /** Version 1 used the 31 bits of {@link NameTable#computeHash}, which collide among some 50,000 names. */
    public static long hashVersion1Order(RequestEntry order, int accountHash, int symbolHash) {
        long codes = ((long) OrderTerms.getVenueId(order.attributes) << 16)
                | ((long) OrderTerms.getSideCode(order.attributes) << 8)
                | OrderTerms.getTimeInForceCode(order.attributes);
        return hashOrder(
                ((long) accountHash << Integer.SIZE) | symbolHash,
                codes,
                order.quantity,
                order.price,
                order.sendDeadlineNs);
    }

    public static long hashCancel(long origClientOrderId) {
        return toFingerprint(combineHash(hashType(CancelEntryDecoder.TEMPLATE_ID), origClientOrderId));
    }

    public static long hashReplace(long origClientOrderId, long quantity, long price) {
        long hash = combineHash(hashType(ReplaceEntryDecoder.TEMPLATE_ID), origClientOrderId);
        return toFingerprint(combineHash(combineHash(hash, quantity), price));
    }

    private static long hashOrder(long namesHash, long codes, long quantity, long price, long sendDeadlineNs) {
        long hash = combineHash(combineHash(hashType(NewOrderEntryDecoder.TEMPLATE_ID), namesHash), codes);
        return toFingerprint(combineHash(combineHash(combineHash(hash, quantity), price), sendDeadlineNs));
    }

    private static long hashType(int entryType) {
        return combineHash(0, entryType);
    }

    private static long toFingerprint(long hash) {
        return hash == EventHistory.NOT_FOUND ? 1 : hash;
    }
}
