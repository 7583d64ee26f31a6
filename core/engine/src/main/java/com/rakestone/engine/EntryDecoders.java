package com.rakestone.engine;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.engine.state.StagedLimitsLayout;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.AllocationConfirmationEntryDecoder;
import com.rakestone.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.AuthenticatedCommandEntryDecoder;
import com.rakestone.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.protocol.sbe.CancelEntryDecoder;
import com.rakestone.protocol.sbe.ClockOffsetEntryDecoder;
import com.rakestone.protocol.sbe.ColdStartEntryDecoder;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.DisconnectEntryDecoder;
import com.rakestone.protocol.sbe.DiskSpaceEntryDecoder;
import com.rakestone.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ImportLookupEntryDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.InboundReportEntryDecoder;
import com.rakestone.protocol.sbe.LogonEntryDecoder;
import com.rakestone.protocol.sbe.MovedExecutionEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.NoteEntryDecoder;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.protocol.sbe.OrderWithheldEntryDecoder;
import com.rakestone.protocol.sbe.OuchControlEntryDecoder;
import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import com.rakestone.protocol.sbe.OvertakenRequestEntryDecoder;
import com.rakestone.protocol.sbe.OvertakenShedRunEntryDecoder;
import com.rakestone.protocol.sbe.PeerGenerationEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import com.rakestone.protocol.sbe.RestoreEntryDecoder;
import com.rakestone.protocol.sbe.RetryCountsEntryDecoder;
import com.rakestone.protocol.sbe.ScaledReportEntryDecoder;
import com.rakestone.protocol.sbe.SessionBreakEntryDecoder;
import com.rakestone.protocol.sbe.SessionControlEntryDecoder;
import com.rakestone.protocol.sbe.SessionDownEntryDecoder;
import com.rakestone.protocol.sbe.SessionReconciledEntryDecoder;
import com.rakestone.protocol.sbe.SessionResetEntryDecoder;
import com.rakestone.protocol.sbe.SessionResumeEntryDecoder;
import com.rakestone.protocol.sbe.ShedRunEntryDecoder;
import com.rakestone.protocol.sbe.StageBeginEntryDecoder;
import com.rakestone.protocol.sbe.StagePrepareEntryDecoder;
import com.rakestone.protocol.sbe.StagedAccountGroupDecoder;
import com.rakestone.protocol.sbe.StagedCurrentPositionDecoder;
import com.rakestone.protocol.sbe.StagedCutoffDecoder;
import com.rakestone.protocol.sbe.StagedExchangeRateDecoder;
import com.rakestone.protocol.sbe.StagedExecutionDecoder;
import com.rakestone.protocol.sbe.StagedExtendedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedKeyDecoder;
import com.rakestone.protocol.sbe.StagedLimitsDecoder;
import com.rakestone.protocol.sbe.StagedOrderDecoder;
import com.rakestone.protocol.sbe.StagedPermissionDecoder;
import com.rakestone.protocol.sbe.StagedPoolMemberDecoder;
import com.rakestone.protocol.sbe.StagedPositionDecoder;
import com.rakestone.protocol.sbe.StagedRouteDecoder;
import com.rakestone.protocol.sbe.StagedScopeLimitDecoder;
import com.rakestone.protocol.sbe.StagedSendDeadlineDecoder;
import com.rakestone.protocol.sbe.StagedSessionAddressDecoder;
import com.rakestone.protocol.sbe.StagedSessionDecoder;
import com.rakestone.protocol.sbe.StagedSettingsDecoder;
import com.rakestone.protocol.sbe.StagedSharingDecoder;
import com.rakestone.protocol.sbe.StagedSymbolDecoder;
import com.rakestone.protocol.sbe.StagedTickRangeDecoder;
import com.rakestone.protocol.sbe.StagedValuedSymbolDecoder;
import com.rakestone.protocol.sbe.TickEntryDecoder;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryDecoder;
import com.rakestone.protocol.sbe.UsedIdEntryDecoder;
import com.rakestone.protocol.sbe.VenueFeaturesEntryDecoder;
import com.rakestone.protocol.sbe.VenueRequestNumberEntryDecoder;
import com.rakestone.protocol.sbe.VenueRestartEntryDecoder;
import com.rakestone.protocol.sbe.VersionEntryDecoder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/** One reusable decoder for each journal entry type. */
final class EntryDecoders {
    /** The entry that replication appends. It has no body and no decoder. */
    static final int EPOCH_STARTED = 0;

    private static final int TYPE_COUNT = 256;
    private static final int COMMAND_TEXT_COUNT = 2;

    private final @Nullable MessageDecoderFlyweight[] decodersByType = new MessageDecoderFlyweight[TYPE_COUNT];

    /** -1 for an unknown type. */
    private final int[] blockLengthsByType = IntStream.range(0, TYPE_COUNT)
            .map(type -> type == EPOCH_STARTED ? 0 : -1)
            .toArray();

    final LogonEntryDecoder logon = registerDecoder(new LogonEntryDecoder());
    final DisconnectEntryDecoder disconnect = registerDecoder(new DisconnectEntryDecoder());
    final RetryCountsEntryDecoder retryCounts = registerDecoder(new RetryCountsEntryDecoder());
    final ExecutionReportEntryDecoder execution = registerDecoder(new ExecutionReportEntryDecoder());
    final SessionReconciledEntryDecoder reconciled = registerDecoder(new SessionReconciledEntryDecoder());
    final SessionDownEntryDecoder sessionDown = registerDecoder(new SessionDownEntryDecoder());
    final SessionBreakEntryDecoder sessionBreak = registerDecoder(new SessionBreakEntryDecoder());
    final VenueRequestNumberEntryDecoder venueNumber = registerDecoder(new VenueRequestNumberEntryDecoder());
    final VenueRestartEntryDecoder venueRestart = registerDecoder(new VenueRestartEntryDecoder());
    final SessionResetEntryDecoder sessionReset = registerDecoder(new SessionResetEntryDecoder());
    final OrderWithheldEntryDecoder orderWithheld = registerDecoder(new OrderWithheldEntryDecoder());
    final SessionControlEntryDecoder sessionControl = registerDecoder(new SessionControlEntryDecoder());
    final OuchControlEntryDecoder ouchControl = registerDecoder(new OuchControlEntryDecoder());
    final ExecutionLookupEntryDecoder executionLookup = registerDecoder(new ExecutionLookupEntryDecoder());
    final ImportLookupEntryDecoder importLookup = registerDecoder(new ImportLookupEntryDecoder());
    final VenueFeaturesEntryDecoder venueFeatures = registerDecoder(new VenueFeaturesEntryDecoder());
    final SessionResumeEntryDecoder sessionResume = registerDecoder(new SessionResumeEntryDecoder());
    final UsedIdEntryDecoder usedId = registerDecoder(new UsedIdEntryDecoder());
    final PeerGenerationEntryDecoder peerGeneration = registerDecoder(new PeerGenerationEntryDecoder());
    final MovedExecutionEntryDecoder movedExecution = registerDecoder(new MovedExecutionEntryDecoder());
    final DiskSpaceEntryDecoder diskSpace = registerDecoder(new DiskSpaceEntryDecoder());
    final ClockOffsetEntryDecoder clockOffset = registerDecoder(new ClockOffsetEntryDecoder());
    final VersionEntryDecoder version = registerDecoder(new VersionEntryDecoder());

    final StageBeginEntryDecoder stageBegin = registerDecoder(new StageBeginEntryDecoder());

    final StagePrepareEntryDecoder stagePrepare = registerDecoder(new StagePrepareEntryDecoder());
    final AllocationEntryDecoder allocation = registerDecoder(new AllocationEntryDecoder());
    final AllocationConfirmationEntryDecoder allocationConfirmation =
            registerDecoder(new AllocationConfirmationEntryDecoder());

    EntryDecoders() {
        Stream.of(
                        new NewOrderEntryDecoder(),
                        new DeadlineOrderEntryDecoder(),
                        new UnknownNameOrderEntryDecoder(),
                        new ExpiredOrderEntryDecoder(),
                        new ExpiredReplaceEntryDecoder(),
                        new CancelEntryDecoder(),
                        new ReplaceEntryDecoder(),
                        new CancelAllEntryDecoder(),
                        new ShedRunEntryDecoder(),
                        new NoteEntryDecoder(),
                        new OvertakenRequestEntryDecoder(),
                        new OvertakenShedRunEntryDecoder(),
                        new OrderReportEntryDecoder(),
                        new ReportRunEntryDecoder(),
                        new AnswerRunEntryDecoder(),
                        new OuchReportRunEntryDecoder(),
                        new InboundMessageEntryDecoder(),
                        new InboundReportEntryDecoder(),
                        new ScaledReportEntryDecoder(),
                        new TickEntryDecoder(),
                        new ColdStartEntryDecoder(),
                        new RestoreEntryDecoder(),
                        new CommandEntryDecoder(),
                        new AuthenticatedCommandEntryDecoder(),
                        new StagedSettingsDecoder(),
                        new StagedSessionDecoder(),
                        new StagedSessionAddressDecoder(),
                        new StagedPoolMemberDecoder(),
                        new StagedSharingDecoder(),
                        new StagedAccountGroupDecoder(),
                        new StagedRouteDecoder(),
                        new StagedKeyDecoder(),
                        new StagedPermissionDecoder(),
                        new StagedSendDeadlineDecoder(),
                        new StagedSymbolDecoder(),
                        new StagedValuedSymbolDecoder(),
                        new StagedExtendedSymbolDecoder(),
                        new StagedTickRangeDecoder(),
                        new StagedExchangeRateDecoder(),
                        new StagedLimitsDecoder(),
                        new StagedScopeLimitDecoder(),
                        new StagedExecutionDecoder(),
                        new StagedOrderDecoder(),
                        new StagedCutoffDecoder(),
                        new StagedPositionDecoder(),
                        new StagedCurrentPositionDecoder())
                .forEach(this::registerDecoder);
    }

    /** Points the decoder of the frame's type at its body. Returns false if the type or the length is invalid. */
    boolean wrapFrame(DirectBuffer buffer, int frameOffset) {
        int type = Frame.getType(buffer, frameOffset);
        int length = Frame.getBodyLength(buffer, frameOffset);
        int offset = frameOffset + Frame.HEADER_LENGTH;
        boolean isValid = length <= buffer.capacity() - offset && isValidBody(type, buffer, offset, length);
        MessageDecoderFlyweight decoder = decodersByType[type];
        if (isValid && decoder != null) {
            decoder.wrap(buffer, offset, blockLengthsByType[type], 0);
        }
        return isValid;
    }

    @Nullable
    MessageDecoderFlyweight getDecoder(int type) {
        return decodersByType[type];
    }

    static String describeHeader(DirectBuffer buffer, int frameOffset) {
        return "invalid entry with type " + Frame.getType(buffer, frameOffset) + " and body length "
                + Frame.getBodyLength(buffer, frameOffset);
    }

    boolean isValidLength(int type, int length) {
        return (type == ReportRunEntryDecoder.TEMPLATE_ID
                        || type == AnswerRunEntryDecoder.TEMPLATE_ID
                        || type == OuchReportRunEntryDecoder.TEMPLATE_ID)
                ? length >= blockLengthsByType[type]
                : length == blockLengthsByType[type]
                        || (isNewOrder(type) && isInstructionsLength(length - blockLengthsByType[type]))
                        || (length == blockLengthsByType[type] + Byte.BYTES && isReplace(type));
    }

    private boolean isValidBody(int type, DirectBuffer buffer, int offset, int length) {
        if (type == NoteEntryDecoder.TEMPLATE_ID) {
            return VenueDetails.isPrintableEncoding(
                    buffer, offset + NoteEntryDecoder.BLOCK_LENGTH, length - NoteEntryDecoder.BLOCK_LENGTH);
        }
        if (InboundMessageCodec.isMessageEntry(type)) {
            return InboundMessageCodec.isValidBody(type, buffer, offset, length);
        }
        return CommandFrames.isCommand(type)
                ? isValidCommand(type, buffer, offset, length)
                : isValidLength(type, length) || StagedLimitsLayout.isValidEntry(type, length);
    }

    private static boolean isReplace(int type) {
        return type == ReplaceEntryDecoder.TEMPLATE_ID || type == ExpiredReplaceEntryDecoder.TEMPLATE_ID;
    }

    private static boolean isInstructionsLength(int length) {
        return length >= OrderInstructions.LENGTH && length <= OrderInstructions.LENGTH + ExtraFields.MAX_LENGTH;
    }

    private static boolean isNewOrder(int type) {
        return type == NewOrderEntryDecoder.TEMPLATE_ID
                || type == DeadlineOrderEntryDecoder.TEMPLATE_ID
                || type == ExpiredOrderEntryDecoder.TEMPLATE_ID
                || type == UnknownNameOrderEntryDecoder.TEMPLATE_ID;
    }

    private static boolean isValidCommand(int type, DirectBuffer buffer, int offset, int length) {
        int end = CommandFrames.getKeyLength(type) + CommandEntryDecoder.BLOCK_LENGTH;
        for (int text = 0; text < COMMAND_TEXT_COUNT; text++) {
            if (end + Short.BYTES > length) {
                return false;
            }
            end += Short.BYTES + Short.toUnsignedInt(buffer.getShort(offset + end, LITTLE_ENDIAN));
        }
        return end == length;
    }

    private <D extends MessageDecoderFlyweight> D registerDecoder(D decoder) {
        decodersByType[decoder.sbeTemplateId()] = decoder;
        blockLengthsByType[decoder.sbeTemplateId()] = decoder.sbeBlockLength();
        return decoder;
    }
}
