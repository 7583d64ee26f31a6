package com.rakestone.gateway.strategy;

import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.engine.strategy.RequestEntry;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import com.rakestone.protocol.sbe.ShedRunDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Compares a strategy's message with the stored fingerprint of an earlier request. */
final class FingerprintMatcher {
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final RequestEntry fields = new RequestEntry();

    /** The last three parameters are those of a {@link Request}. */
    boolean matchesRequest(long fingerprint, int type, DirectBuffer body, ExtraFields extraFields) {
        return (fingerprint == Fingerprints.SHED_REQUEST && type != CancelAllDecoder.TEMPLATE_ID)
                || switch (type) {
                    case ShedRunDecoder.TEMPLATE_ID -> false;
                    case NewOrderDecoder.TEMPLATE_ID -> matchesNewOrder(fingerprint, body, extraFields);
                    case CancelOrderDecoder.TEMPLATE_ID -> {
                        cancel.wrap(body, 0, CancelOrderDecoder.BLOCK_LENGTH, 0);
                        yield fingerprint == Fingerprints.hashCancel(cancel.origClientOrderId());
                    }
                    case ReplaceOrderDecoder.TEMPLATE_ID -> {
                        replace.wrap(body, 0, ReplaceOrderDecoder.BLOCK_LENGTH, 0);
                        yield fingerprint
                                == Fingerprints.addScale(
                                        Fingerprints.hashReplace(
                                                replace.origClientOrderId(), replace.quantity(), replace.price()),
                                        Byte.toUnsignedInt(body.getByte(ReplaceOrderDecoder.BLOCK_LENGTH)));
                    }
                    default -> fingerprint == Fingerprints.CANCEL_ALL;
                };
    }

    /**
     * An outcome does not record the version that stored it, so every version's fingerprint matches. An order whose
     * instructions were not journaled was denied for their flag, whatever they were.
     */
    private boolean matchesNewOrder(long fingerprint, DirectBuffer body, ExtraFields extraFields) {
        newOrder.wrap(body, 0, NewOrderDecoder.BLOCK_LENGTH, 0);
        // The entry has these bytes unchanged. The decoder would map every undefined code to one constant.
        fields.attributes =
                (long) body.getInt(NewOrderDecoder.venueIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN) << Integer.SIZE;
        fields.quantity = newOrder.quantity();
        fields.price = newOrder.price();
        fields.sendDeadlineNs = newOrder.sendDeadlineNs();
        int accountOffset = NewOrderDecoder.accountEncodingOffset();
        int symbolOffset = NewOrderDecoder.symbolEncodingOffset();
        long currentFingerprint = Fingerprints.hashNewOrder(
                fields.attributes,
                fields.quantity,
                fields.price,
                fields.sendDeadlineNs,
                NameTable.computeLongHash(body, accountOffset),
                NameTable.computeLongHash(body, symbolOffset));
        long version1Fingerprint = Fingerprints.hashVersion1Order(
                fields, NameTable.computeHash(body, accountOffset), NameTable.computeHash(body, symbolOffset));
        return fingerprint == currentFingerprint
                || fingerprint == version1Fingerprint
                || (OrderTerms.hasInstructions(fields.attributes)
                        && fingerprint
                                == Fingerprints.addExtraFields(
                                        Fingerprints.addInstructions(
                                                currentFingerprint,
                                                body.byteArray(),
                                                NewOrderDecoder.instructionsEncodingOffset()),
                                        extraFields));
    }
}
