package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.ScaleSuffix;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryDecoder;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryDecoder;
import java.time.Instant;
import org.agrona.DirectBuffer;

/** Decodes request entries into records. */
public final class RequestRecords {
    public static final String NEW = "NEW";
    static final String REPLACE = "REPLACE";

    private final Replay replay;
    private final NewOrderEntryDecoder newOrder = new NewOrderEntryDecoder();
    private final DeadlineOrderEntryDecoder deadlineOrder = new DeadlineOrderEntryDecoder();
    private final UnknownNameOrderEntryDecoder unknownNameOrder = new UnknownNameOrderEntryDecoder();
    private final CancelEntryDecoder cancel = new CancelEntryDecoder();
    private final ReplaceEntryDecoder replace = new ReplaceEntryDecoder();

    /** Every request entry starts with the fields of a cancel-all. */
    private final CancelAllEntryDecoder header = new CancelAllEntryDecoder();

    public RequestRecords(Replay replay) {
        this.replay = replay;
    }

    public static boolean isRequest(int entryType) {
        return (entryType >= NewOrderEntryDecoder.TEMPLATE_ID && entryType <= CancelAllEntryDecoder.TEMPLATE_ID)
                || entryType == UnknownNameOrderEntryDecoder.TEMPLATE_ID
                || entryType == ExpiredOrderEntryDecoder.TEMPLATE_ID
                || entryType == ExpiredReplaceEntryDecoder.TEMPLATE_ID
                || entryType == ShedRunEntryDecoder.TEMPLATE_ID;
    }

    int decodeStrategyId(DirectBuffer buffer, int frameOffset) {
        return Replay.decodeEntry(header, buffer, frameOffset).strategyId();
    }

    public TrailRecord decodeRequest(DirectBuffer buffer, int frameOffset) {
        Replay.decodeEntry(header, buffer, frameOffset);
        return switch (Frame.getType(buffer, frameOffset)) {
            case CancelEntryDecoder.TEMPLATE_ID -> decodeCancel(buffer, frameOffset);
            case ReplaceEntryDecoder.TEMPLATE_ID, ExpiredReplaceEntryDecoder.TEMPLATE_ID ->
                decodeReplace(buffer, frameOffset);
            case CancelAllEntryDecoder.TEMPLATE_ID -> createRecord("CANCEL_ALL");
            case ShedRunEntryDecoder.TEMPLATE_ID -> decodeShedRun(buffer, frameOffset);
            default -> decodeNewOrder(buffer, frameOffset);
        };
    }

    private TrailRecord decodeNewOrder(DirectBuffer buffer, int frameOffset) {
        Replay.decodeEntry(newOrder, buffer, frameOffset);
        ReferenceSnapshot referenceData = replay.getReferenceData();
        TrailRecord record = createRecord(NEW);
        record.venue = VenueNames.findByVenueId(referenceData, newOrder.venueId());
        record.account = referenceData.accounts().getNameOrEmpty(newOrder.accountId());
        record.symbol = referenceData.symbols().getNameOrEmpty(newOrder.symbolId());
        record.side = newOrder.side().name();
        decodeInstructions(record, buffer, frameOffset);
        record.quantity = newOrder.quantity();
        record.price = newOrder.price();
        record.scale = record.instructions.getScale();
        int entryType = Frame.getType(buffer, frameOffset);
        if (entryType != NewOrderEntryDecoder.TEMPLATE_ID
                && Replay.decodeEntry(deadlineOrder, buffer, frameOffset).sendDeadlineNs() != 0) {
            record.detail = "send deadline " + Instant.EPOCH.plusNanos(deadlineOrder.sendDeadlineNs());
        }
        if (entryType == UnknownNameOrderEntryDecoder.TEMPLATE_ID) {
            // The strategy chose these bytes, so they may not be printable.
            Replay.decodeEntry(unknownNameOrder, buffer, frameOffset);
            record.detail = "sent with account '%s' and symbol '%s'%s"
                    .formatted(
                            unknownNameOrder.accountName(),
                            unknownNameOrder.symbolName(),
                            record.detail.isEmpty() ? "" : "; " + record.detail)
                    .replaceAll("[^ -~]", "?");
        }
        return record;
    }

    /** Also sets the time in force, whose highest bit announces the instructions. */
    private void decodeInstructions(TrailRecord record, DirectBuffer buffer, int frameOffset) {
        int blockLength = switch (Frame.getType(buffer, frameOffset)) {
            case NewOrderEntryDecoder.TEMPLATE_ID -> NewOrderEntryDecoder.BLOCK_LENGTH;
            case DeadlineOrderEntryDecoder.TEMPLATE_ID -> DeadlineOrderEntryDecoder.BLOCK_LENGTH;
            case ExpiredOrderEntryDecoder.TEMPLATE_ID -> ExpiredOrderEntryDecoder.BLOCK_LENGTH;
            default -> UnknownNameOrderEntryDecoder.BLOCK_LENGTH;
        };
        int length = Frame.getBodyLength(buffer, frameOffset);
        int flag = length > blockLength ? OrderTerms.INSTRUCTIONS_FLAG : 0;
        record.timeInForce =
                TimeInForce.get((short) (newOrder.timeInForceRaw() & ~flag)).name();
        record.instructions =
                OrderInstructions.decodeSuffix(buffer, frameOffset + Frame.HEADER_LENGTH, length, blockLength);
    }

    private TrailRecord decodeCancel(DirectBuffer buffer, int frameOffset) {
        TrailRecord record = createRecord("CANCEL");
        record.origClientOrderId =
                Replay.decodeEntry(cancel, buffer, frameOffset).origClientOrderId();
        return record;
    }

    private TrailRecord decodeShedRun(DirectBuffer buffer, int frameOffset) {
        TrailRecord record = createRecord("SHED");
        record.detail = "never sent by its client, like each unused ID from "
                + Replay.decodeEntry(new ShedRunEntryDecoder(), buffer, frameOffset)
                        .firstClientOrderId();
        return record;
    }

    private TrailRecord decodeReplace(DirectBuffer buffer, int frameOffset) {
        TrailRecord record = createRecord(REPLACE);
        record.origClientOrderId =
                Replay.decodeEntry(replace, buffer, frameOffset).origClientOrderId();
        record.quantity = replace.quantity();
        record.price = replace.price();
        int blockLength = Frame.getType(buffer, frameOffset) == ReplaceEntryDecoder.TEMPLATE_ID
                ? ReplaceEntryDecoder.BLOCK_LENGTH
                : ExpiredReplaceEntryDecoder.BLOCK_LENGTH;
        record.scale = Scale.ofCode(ScaleSuffix.getCode(
                buffer, frameOffset + Frame.HEADER_LENGTH, Frame.getBodyLength(buffer, frameOffset), blockLength));
        return record;
    }

    private TrailRecord createRecord(String type) {
        TrailRecord record = new TrailRecord(replay, TrailRecord.Category.REQUEST, type);
        record.strategyId = header.strategyId();
        record.clientOrderId = header.clientOrderId();
        return record;
    }
}
