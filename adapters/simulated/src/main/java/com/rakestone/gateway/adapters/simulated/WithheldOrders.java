package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import java.util.BitSet;

/**
 * Journals the requests of one {@link RequestStream} that are omitted. Later requests do not wait for those entries to
 * commit. It must see the records in order.
 */
final class WithheldOrders {
    private static final int MIN_EXTENDED_TERMS_VERSION = 3;
    private static final int MIN_ORDER_TYPE_VERSION = 4;

    private final SessionJournal journal;
    private final int protocolVersion;
    private final byte[] instructions = new byte[OrderInstructions.LENGTH];
    private final BitSet omittedOrderHandles = new BitSet();

    WithheldOrders(SessionJournal journal, int protocolVersion) {
        this.journal = journal;
        this.protocolVersion = protocolVersion;
    }

    /** The protocol has no order without a price. */
    static int getFeatureMask(int protocolVersion) {
        return protocolVersion >= MIN_ORDER_TYPE_VERSION ? OrderFeature.STANDARD_MASK : 0;
    }

    /** As {@link RequestRecord#isWithheld}, and includes the requests of an order whose omission is not applied yet. */
    boolean isWithheld(long[] words, int offset, long wallClockNs) {
        return RequestRecord.isWithheld(words, offset, wallClockNs)
                || (protocolVersion < MIN_ORDER_TYPE_VERSION && hasUnsupportedTerms(words, offset))
                || (!omittedOrderHandles.isEmpty() && followsOmission(words, offset));
    }

    /** An earlier primary may have omitted any new order or replace, because of a halt that has ended since. */
    boolean mayBeOmitted(long[] words, int offset) {
        return isNewOrder(words, offset)
                || RequestRecord.getKind(words, offset) == RequestRecord.REPLACE
                || isWithheld(words, offset, 0);
    }

    void recordOmission(long[] words, int offset) {
        if (isNewOrder(words, offset)) {
            omittedOrderHandles.set(RequestRecord.getOrderHandle(words, offset));
        }
        journal.appendOmission(RequestRecord.getNumber(words, offset));
    }

    /** A new order may reuse the handle of an omitted one. */
    void recordSend(long[] words, int offset) {
        if (!omittedOrderHandles.isEmpty() && isNewOrder(words, offset)) {
            omittedOrderHandles.clear(RequestRecord.getOrderHandle(words, offset));
        }
    }

    /** A venue of an earlier protocol version would ignore such terms, or refuse the frame. */
    private boolean hasUnsupportedTerms(long[] words, int offset) {
        long attributes = RequestRecord.getAttributes(words, offset);
        if (!isNewOrder(words, offset) || OrderTerms.hasVersion2Codes(attributes)) {
            return false;
        }
        RequestRecord.copyInstructions(words, offset, instructions, 0);
        return protocolVersion < MIN_EXTENDED_TERMS_VERSION || OrderFeature.computeMask(attributes, instructions) != 0;
    }

    private boolean followsOmission(long[] words, int offset) {
        return !isNewOrder(words, offset) && omittedOrderHandles.get(RequestRecord.getOrderHandle(words, offset));
    }

    private static boolean isNewOrder(long[] words, int offset) {
        return RequestRecord.getKind(words, offset) == RequestRecord.NEW;
    }
}
