package com.rakestone.legacy.v4.engine;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.rakestone.legacy.v4.engine.state.StagedLimitsLayout;
import com.rakestone.legacy.v4.protocol.Frame;
import com.rakestone.legacy.v4.protocol.InboundMessageCodec;
import com.rakestone.legacy.v4.protocol.OrderInstructions;
import com.rakestone.legacy.v4.protocol.sbe.AllocationConfirmationEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.AllocationEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.AuthenticatedCommandEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.CancelAllEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.CancelEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ClockOffsetEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ColdStartEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.CommandEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.DisconnectEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.DiskSpaceEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ExecutionLookupEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ExpiredOrderEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.InboundReportEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.LogonEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.MovedExecutionEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.OrderReportEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.OrderWithheldEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.OvertakenRequestEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.OvertakenShedRunEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.PeerGenerationEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ReportRunEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.RestoreEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.RetryCountsEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.SessionBreakEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.SessionControlEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.SessionDownEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.SessionReconciledEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.SessionResetEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.ShedRunEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StageBeginEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagePrepareEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedAccountGroupDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedCurrentPositionDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedExchangeRateDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedKeyDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedLimitsDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedPermissionDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedPositionDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedRouteDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedScopeLimitDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedSendDeadlineDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedSessionAddressDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedSessionDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedSettingsDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedSharingDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedSymbolDecoder;
import com.rakestone.legacy.v4.protocol.sbe.StagedValuedSymbolDecoder;
import com.rakestone.legacy.v4.protocol.sbe.TickEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.UnknownNameOrderEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.UsedIdEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.VenueRequestNumberEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.VenueRestartEntryDecoder;
import com.rakestone.legacy.v4.protocol.sbe.VersionEntryDecoder;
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
    final ExecutionLookupEntryDecoder executionLookup = registerDecoder(new ExecutionLookupEntryDecoder());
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
                        new OvertakenRequestEntryDecoder(),
                        new OvertakenShedRunEntryDecoder(),
                        new OrderReportEntryDecoder(),
                        new ReportRunEntryDecoder(),
                        new InboundMessageEntryDecoder(),
                        new InboundReportEntryDecoder(),
                        new TickEntryDecoder(),
                        new ColdStartEntryDecoder(),
                        new RestoreEntryDecoder(),
                        new CommandEntryDecoder(),
                        new AuthenticatedCommandEntryDecoder(),
                        new StagedSettingsDecoder(),
                        new StagedSessionDecoder(),
                        new StagedSessionAddressDecoder(),
                        new StagedSharingDecoder(),
                        new StagedAccountGroupDecoder(),
                        new StagedRouteDecoder(),
                        new StagedKeyDecoder(),
                        new StagedPermissionDecoder(),
                        new StagedSendDeadlineDecoder(),
                        new StagedSymbolDecoder(),
                        new StagedValuedSymbolDecoder(),
                        new StagedExchangeRateDecoder(),
                        new StagedLimitsDecoder(),
                        new StagedScopeLimitDecoder(),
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
    static String describeHeader(DirectBuffer buffer, int frameOffset) {
        return "invalid entry with type " + Frame.getType(buffer, frameOffset) + " and body length "
                + Frame.getBodyLength(buffer, frameOffset);
    }

    boolean isValidLength(int type, int length) {
        return type == ReportRunEntryDecoder.TEMPLATE_ID
                ? length >= blockLengthsByType[type]
                : length == blockLengthsByType[type]
                        || (length == blockLengthsByType[type] + OrderInstructions.LENGTH && isNewOrder(type));
    }

    private boolean isValidBody(int type, DirectBuffer buffer, int offset, int length) {
        if (InboundMessageCodec.isMessageEntry(type)) {
            return InboundMessageCodec.isValidBody(type, buffer, offset, length);
        }
        return CommandFrames.isCommand(type)
                ? isValidCommand(type, buffer, offset, length)
                : isValidLength(type, length) || StagedLimitsLayout.isValidEntry(type, length);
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
