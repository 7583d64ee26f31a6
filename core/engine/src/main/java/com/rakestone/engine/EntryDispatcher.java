package com.rakestone.engine;

import com.rakestone.engine.admin.CommandHandler;
import com.rakestone.engine.admin.Staging;
import com.rakestone.engine.admin.VersionActivation;
import com.rakestone.engine.allocation.Allocations;
import com.rakestone.engine.allocation.RequestProcessor;
import com.rakestone.engine.allocation.WaitingRequests;
import com.rakestone.engine.api.UnsupportedJournalException;
import com.rakestone.engine.fix.FixLayer;
import com.rakestone.engine.fix.SequencedSessions;
import com.rakestone.engine.ledger.ExecutionLedger;
import com.rakestone.engine.ledger.ImportBooking;
import com.rakestone.engine.ledger.ImportQueue;
import com.rakestone.engine.ledger.LedgerTables;
import com.rakestone.engine.ledger.ProvisionalSettlement;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.RequestScheduler;
import com.rakestone.engine.ouch.OuchLayer;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionLayer;
import com.rakestone.engine.state.SessionLayers;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.strategy.DisconnectTimers;
import com.rakestone.engine.strategy.HeldRequests;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.engine.strategy.NoteHandler;
import com.rakestone.engine.strategy.RequestEntry;
import com.rakestone.engine.strategy.RequestHandler;
import com.rakestone.engine.venue.JournalRestore;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.engine.venue.SessionHandler;
import com.rakestone.engine.venue.SessionResets;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.VenueReport;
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
import com.rakestone.protocol.sbe.TickEntryDecoder;
import com.rakestone.protocol.sbe.UnknownNameOrderEntryDecoder;
import com.rakestone.protocol.sbe.UsedIdEntryDecoder;
import com.rakestone.protocol.sbe.VenueFeaturesEntryDecoder;
import com.rakestone.protocol.sbe.VenueRequestNumberEntryDecoder;
import com.rakestone.protocol.sbe.VenueRestartEntryDecoder;
import com.rakestone.protocol.sbe.VersionEntryDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Passes each entry to the handler of its type. */
final class EntryDispatcher implements RequestProcessor {
    private final EntryDecoders decoders = new EntryDecoders();
    private final UnsafeBuffer frames = new UnsafeBuffer();
    private final ExpandableArrayBuffer body = new ExpandableArrayBuffer();
    private final RequestEntry request = new RequestEntry();

    private final Staging staging;

    private final Alarms alarms;
    private final DisconnectTimers timers;
    private final RequestHandler requests;
    private final NoteHandler notes;
    private final LogonHandler logons;
    private final SessionHandler sessions;
    private final SessionResets sessionResets;
    private final JournalRestore restore;
    private final ReportEntries reports;
    private final ImportQueue imports;
    private final ImportBooking importBooking;
    private final FixLayer fix;
    private final OuchLayer ouch;
    private final SequencedSessions sequencedSessions;
    private final SessionLayers layers;
    private final RequestScheduler scheduler;
    private final SessionTable sessionTable;
    private final IntArrayList enqueuedSessions;
    private final CommandHandler commands;
    private final VersionActivation versions;
    private final GroupTable group;
    private final ClockOffsets clockOffsets;
    private final Allocations allocations;
    private final WaitingRequests waitingRequests;
    private final HeldRequests heldRequests;

    EntryDispatcher(EngineServices services) {

        alarms = services.alarms();
        timers = new DisconnectTimers(
                services.state().group, services.state().strategies, services.context(), services.bulkCancels());
        requests = new RequestHandler(services);
        notes = new NoteHandler(services);
        logons = new LogonHandler(services, timers);
        sessions = new SessionHandler(services);
        sessionResets = new SessionResets(services);
        LedgerTables ledgerTables = new LedgerTables(services.state());
        imports = new ImportQueue(services, ledgerTables);
        restore = new JournalRestore(services, logons);
        reports = new ReportEntries(services, sessions, restore);
        ExecutionLedger ledger = new ExecutionLedger(services, ledgerTables, reports);
        importBooking = new ImportBooking(services, ledger);
        commands = new CommandHandler(services, logons, imports, new ProvisionalSettlement(services, ledger));
        fix = new FixLayer(services, sessions, reports, restore, ledger);
        sequencedSessions = fix.getEntries();
        ouch = new OuchLayer(services, sessions, reports, restore, ledger);
        layers = services.state().layers;
        scheduler = services.scheduler();
        sessionTable = services.state().sessions;
        enqueuedSessions = services.state().requests.getEnqueuedSessions();
        staging = commands.getStaging();
        versions = new VersionActivation(services);
        group = services.state().group;
        clockOffsets = new ClockOffsets(group, services.context());
        allocations = services.allocations();
        waitingRequests = new WaitingRequests(allocations, this);
        heldRequests = new HeldRequests(
                services.state(), services.bulkCancels(), requests, frame -> dispatchValidEntry(frame, 0));
    }

    /** Decodes a request or a report in place, unless it may have to wait. */
    void dispatchEntry(int header, byte[] bytes, int frameOffset) {
        if (!group.isSet(GroupTable.HAS_SHARED_ACCOUNTS) && tryDispatchInPlace(header, bytes, frameOffset)) {
            timers.fireDueTimers();
        } else {
            frames.wrap(bytes);
            dispatchEntry(frames, frameOffset);
        }
        while (!enqueuedSessions.isEmpty()) {
            int sessionId = enqueuedSessions.popInt();
            layers.getSessionLayer(sessionId).sendQueuedRequests(sessionId);
        }
    }

    ImportQueue getImportQueue() {
        return imports;
    }

    OuchLayer getOuchLayer() {
        return ouch;
    }

    FixLayer getFixLayer() {
        return fix;
    }

    private boolean tryDispatchInPlace(int header, byte[] bytes, int frameOffset) {
        int type = Frame.getType(header);
        int length = Frame.getBodyLength(header);
        if (type == ReportRunEntryDecoder.TEMPLATE_ID && length >= ReportRunEntryDecoder.BLOCK_LENGTH) {
            applyReportRun(bytes, frameOffset + Frame.HEADER_LENGTH, length);
            return true;
        }
        return decoders.isValidLength(type, length)
                && !(isRequest(type) && heldRequests.mayHoldRequests())
                && tryDispatchOrderEntry(type, bytes, frameOffset + Frame.HEADER_LENGTH, length, false);
    }

    private void dispatchEntry(DirectBuffer buffer, int frameOffset) {
        if (!decoders.wrapFrame(buffer, frameOffset)) {
            refuseEntry(EntryDecoders.describeHeader(buffer, frameOffset));
        } else if (!isRequest(Frame.getType(buffer, frameOffset))
                || !heldRequests.tryHoldRequest(buffer, frameOffset)) {
            dispatchValidEntry(buffer, frameOffset);
        }
        timers.fireDueTimers();
    }

    private void dispatchValidEntry(DirectBuffer buffer, int frameOffset) {
        if (group.isSet(GroupTable.HAS_SHARED_ACCOUNTS)) {
            dispatchWithAllocations(buffer, frameOffset);
        } else {
            applyValidEntry(buffer, frameOffset, false);
        }
    }

    /** Returns whether a tick would continue a command or a bulk cancel. */
    boolean hasPendingWork() {
        return commands.hasPendingWork() || heldRequests.hasPendingWork();
    }

    @Override
    public void applyValidEntry(DirectBuffer buffer, int frameOffset, boolean isIdKnownUnused) {
        int length = Frame.getBodyLength(buffer, frameOffset);
        body.putBytes(0, buffer, frameOffset + Frame.HEADER_LENGTH, length);
        if (!tryDispatchOrderEntry(Frame.getType(buffer, frameOffset), body.byteArray(), 0, length, isIdKnownUnused)) {
            dispatchOtherEntry(buffer, frameOffset);
        }
    }

    @Override
    public long resolveOrderId(int strategyId, long targetId) {
        return requests.resolveOrderId(strategyId, targetId);
    }

    void setReportObserver(Consumer<VenueReport> observer) {
        reports.setObserver(observer);
    }

    private void applyReportRun(byte[] bytes, int bodyOffset, int bodyLength) {
        if (!reports.tryApplyRun(bytes, bodyOffset, bodyLength)) {
            refuseEntry("invalid record in a ReportRunEntry with body length " + bodyLength);
        }
    }

    private void applyAnswerRun(byte[] bytes, int bodyOffset, int bodyLength) {
        if (!sequencedSessions.tryApplyRun(bytes, bodyOffset, bodyLength)) {
            refuseEntry("invalid record in an AnswerRunEntry with body length " + bodyLength);
        }
    }

    private void applyOuchRun(byte[] bytes, int bodyOffset, int bodyLength) {
        if (!ouch.getEntries().tryApplyRun(bytes, bodyOffset, bodyLength)) {
            refuseEntry("invalid record in an OuchReportRunEntry with body length " + bodyLength);
        }
    }

    private void refuseEntry(String problem) {
        throw new UnsupportedJournalException(group.get(GroupTable.APPLIED_INDEX), problem);
    }

    private void dispatchWithAllocations(DirectBuffer buffer, int frameOffset) {
        int type = Frame.getType(buffer, frameOffset);
        if (type == DisconnectEntryDecoder.TEMPLATE_ID) {
            waitingRequests.expireRequests(decoders.disconnect);
        }
        if (isRequest(type)) {
            waitingRequests.submitRequest(buffer, frameOffset);
        } else {
            applyValidEntry(buffer, frameOffset, false);
        }
        if (type != AllocationEntryDecoder.TEMPLATE_ID && !clockOffsets.isOffsetProvisional()) {
            waitingRequests.finishEntry();
        }
    }

    /** Returns false unless {@code type} is that of a request or an order report. */
    private boolean tryDispatchOrderEntry(int type, byte[] bytes, int offset, int length, boolean isIdKnownUnused) {
        switch (type) {
            case NewOrderEntryDecoder.TEMPLATE_ID ->
                requests.applyNewOrder(
                        request.decodeNewOrder(bytes, offset)
                                .decodeInstructions(bytes, offset, length, NewOrderEntryDecoder.BLOCK_LENGTH),
                        isIdKnownUnused);
            case DeadlineOrderEntryDecoder.TEMPLATE_ID ->
                requests.applyNewOrder(
                        request.decodeDeadlineOrder(bytes, offset)
                                .decodeInstructions(bytes, offset, length, DeadlineOrderEntryDecoder.BLOCK_LENGTH),
                        isIdKnownUnused);
            case CancelEntryDecoder.TEMPLATE_ID -> requests.applyCancel(request.decodeCancel(bytes, offset));
            case ReplaceEntryDecoder.TEMPLATE_ID ->
                requests.applyReplace(
                        request.decodeReplace(bytes, offset)
                                .decodeScale(bytes, offset, length, ReplaceEntryDecoder.BLOCK_LENGTH),
                        isIdKnownUnused);
            case ExpiredOrderEntryDecoder.TEMPLATE_ID ->
                requests.applyNewOrder(
                        request.decodeExpiredOrder(bytes, offset)
                                .decodeInstructions(bytes, offset, length, ExpiredOrderEntryDecoder.BLOCK_LENGTH),
                        false);
            case ExpiredReplaceEntryDecoder.TEMPLATE_ID ->
                requests.applyReplace(
                        request.decodeExpiredReplace(bytes, offset)
                                .decodeScale(bytes, offset, length, ExpiredReplaceEntryDecoder.BLOCK_LENGTH),
                        false);
            case CancelAllEntryDecoder.TEMPLATE_ID ->
                requests.applyCancelAll(request.decodeCommonFields(bytes, offset));
            case ShedRunEntryDecoder.TEMPLATE_ID ->
                requests.applyShedRun(
                        request.decodeCancel(bytes, offset),
                        bytes[offset + ShedRunEntryDecoder.endsWithOrderEncodingOffset()] != 0);
            case OvertakenShedRunEntryDecoder.TEMPLATE_ID ->
                requests.applyOvertakenShedRun(request.decodeCancel(bytes, offset));
            case OvertakenRequestEntryDecoder.TEMPLATE_ID ->
                requests.applyOvertakenRequest(
                        request.decodeCancel(bytes, offset),
                        bytes[offset + OvertakenRequestEntryDecoder.isCancelAllEncodingOffset()] != 0);
            case AnswerRunEntryDecoder.TEMPLATE_ID -> applyAnswerRun(bytes, offset, length);
            case OuchReportRunEntryDecoder.TEMPLATE_ID -> applyOuchRun(bytes, offset, length);
            case OrderReportEntryDecoder.TEMPLATE_ID -> reports.applyOrderReport(bytes, offset);
            default -> {
                return false;
            }
        }
        return true;
    }

    private void dispatchOtherEntry(DirectBuffer buffer, int frameOffset) {
        switch (Frame.getType(buffer, frameOffset)) {
            case ExecutionReportEntryDecoder.TEMPLATE_ID ->
                reports.applyExecution(decoders.execution, body.byteArray());
            case ReportRunEntryDecoder.TEMPLATE_ID ->
                applyReportRun(body.byteArray(), 0, Frame.getBodyLength(buffer, frameOffset));
            case EntryDecoders.EPOCH_STARTED -> {
                logons.applyEpochStart();
                layers.forEachLayer(SessionLayer::abandonConnections);
                waitingRequests.shortenWaits();
                staging.discardRows();
                clockOffsets.applyEpochStart();
            }
            case ClockOffsetEntryDecoder.TEMPLATE_ID ->
                clockOffsets.applyMeasuredOffset(decoders.clockOffset.offsetNs());
            case LogonEntryDecoder.TEMPLATE_ID -> logons.applyLogon(decoders.logon);
            case DisconnectEntryDecoder.TEMPLATE_ID -> logons.applyDisconnect(decoders.disconnect);
            case UnknownNameOrderEntryDecoder.TEMPLATE_ID ->
                requests.applyNewOrder(
                        request.decodeUnknownNameOrder(body)
                                .decodeInstructions(
                                        body.byteArray(),
                                        0,
                                        Frame.getBodyLength(buffer, frameOffset),
                                        UnknownNameOrderEntryDecoder.BLOCK_LENGTH),
                        false);
            case NoteEntryDecoder.TEMPLATE_ID -> notes.applyNote(body.byteArray());
            case RetryCountsEntryDecoder.TEMPLATE_ID -> requests.applyRetryCounts(decoders.retryCounts);
            case SessionReconciledEntryDecoder.TEMPLATE_ID -> {
                restore.checkSession(decoders.reconciled.sessionId(), decoders.reconciled.lastRequestNumber());
                sessions.applyReconciled(decoders.reconciled);
            }
            case ColdStartEntryDecoder.TEMPLATE_ID -> restore.applyColdStart();
            case RestoreEntryDecoder.TEMPLATE_ID -> restore.applyRestore();
            case ExecutionLookupEntryDecoder.TEMPLATE_ID -> {
                if (!ouch.getEntries().tryApplyLookup(decoders.executionLookup)) {
                    sequencedSessions.applyExecutionLookup(decoders.executionLookup);
                }
            }
            case OuchControlEntryDecoder.TEMPLATE_ID -> ouch.getEntries().applyControl(decoders.ouchControl);
            case ImportLookupEntryDecoder.TEMPLATE_ID -> importBooking.applyLookup(decoders.importLookup);
            case SessionResumeEntryDecoder.TEMPLATE_ID -> restore.applyResume(decoders.sessionResume.sessionId());
            case UsedIdEntryDecoder.TEMPLATE_ID -> restore.applyUsedId(decoders.usedId);
            case PeerGenerationEntryDecoder.TEMPLATE_ID -> allocations.applyPeerGeneration(decoders.peerGeneration);
            case MovedExecutionEntryDecoder.TEMPLATE_ID -> commands.applyMovedExecution(decoders.movedExecution);
            case SessionDownEntryDecoder.TEMPLATE_ID -> sessions.applyDown(decoders.sessionDown.sessionId());
            case VenueFeaturesEntryDecoder.TEMPLATE_ID -> sessions.applyFeatures(decoders.venueFeatures);
            case SessionBreakEntryDecoder.TEMPLATE_ID -> sessions.applyBreak(decoders.sessionBreak);
            case VenueRequestNumberEntryDecoder.TEMPLATE_ID ->
                restore.checkSession(decoders.venueNumber.sessionId(), decoders.venueNumber.lastRequestNumber());
            case VenueRestartEntryDecoder.TEMPLATE_ID -> sessions.applyVenueRestart(decoders.venueRestart);
            case SessionResetEntryDecoder.TEMPLATE_ID -> {
                restore.checkSession(decoders.sessionReset.sessionId(), decoders.sessionReset.lastRequestNumber());
                sessionResets.applyReset(decoders.sessionReset);
                restore.finishIfReplayed();
            }
            case OrderWithheldEntryDecoder.TEMPLATE_ID -> applyOrderWithheld(decoders.orderWithheld);
            case SessionControlEntryDecoder.TEMPLATE_ID,
                    InboundMessageEntryDecoder.TEMPLATE_ID,
                    InboundReportEntryDecoder.TEMPLATE_ID,
                    ScaledReportEntryDecoder.TEMPLATE_ID -> applySequencedEntry(buffer, frameOffset);
            case TickEntryDecoder.TEMPLATE_ID -> {
                timers.resumeTimers();
                commands.continueCommands();
                continueBulkCancels();
                scheduler.applyTick();
            }
            case DiskSpaceEntryDecoder.TEMPLATE_ID -> alarms.setDiskLow(decoders.diskSpace.isLow() != 0);
            case VersionEntryDecoder.TEMPLATE_ID -> versions.activateVersion(decoders.version.version());
            case CommandEntryDecoder.TEMPLATE_ID, AuthenticatedCommandEntryDecoder.TEMPLATE_ID -> {
                commands.applyCommand(
                        CommandFrames.decodeCommand(buffer, frameOffset), CommandFrames.decodeKey(buffer, frameOffset));
                restore.followCommand();
            }
            case AllocationEntryDecoder.TEMPLATE_ID -> allocations.applyMessage(decoders.allocation);
            case AllocationConfirmationEntryDecoder.TEMPLATE_ID -> {
                int groupId = decoders.allocationConfirmation.groupId();
                restore.checkConfirmation(
                        groupId,
                        decoders.allocationConfirmation.number()
                                - allocations.getOutbox().getNumberBase(groupId));
                allocations.applyConfirmation(decoders.allocationConfirmation);
            }
            case StageBeginEntryDecoder.TEMPLATE_ID -> staging.beginCommand(decoders.stageBegin.commandId());
            case StagePrepareEntryDecoder.TEMPLATE_ID -> staging.prepareRows(decoders.stagePrepare.rowCount());
            default -> staging.stageFrame(buffer, frameOffset);
        }
    }

    private void applyOrderWithheld(OrderWithheldEntryDecoder entry) {
        if (sessionTable.hasLayer(entry.sessionId())) {
            sequencedSessions.applyGapFill(entry.sessionId(), entry.requestNumber());
        } else {
            sessions.applyOrderWithheld(entry);
        }
    }

    private void applySequencedEntry(DirectBuffer buffer, int frameOffset) {
        int type = Frame.getType(buffer, frameOffset);
        if (type == SessionControlEntryDecoder.TEMPLATE_ID) {
            sequencedSessions.applyControl(decoders.sessionControl);
        } else {
            sequencedSessions.applyMessage(type, buffer, frameOffset + Frame.HEADER_LENGTH);
        }
    }

    private static boolean isRequest(int type) {
        return (type >= NewOrderEntryDecoder.TEMPLATE_ID && type <= CancelAllEntryDecoder.TEMPLATE_ID)
                || type == ExpiredReplaceEntryDecoder.TEMPLATE_ID
                || type == ShedRunEntryDecoder.TEMPLATE_ID
                || type == OvertakenRequestEntryDecoder.TEMPLATE_ID
                || type == OvertakenShedRunEntryDecoder.TEMPLATE_ID;
    }

    private void continueBulkCancels() {
        long previousCount = group.get(GroupTable.BULK_CANCEL_COUNT);
        heldRequests.takeStep();
        if (group.get(GroupTable.BULK_CANCEL_COUNT) < previousCount) {
            waitingRequests.resumeRequests();
        }
    }
}
