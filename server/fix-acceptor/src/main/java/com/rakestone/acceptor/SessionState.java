package com.rakestone.acceptor;

import static com.rakestone.acceptor.RequestRows.NEXT_SUBMITTED;
import static com.rakestone.acceptor.RequestRows.NOTE;
import static com.rakestone.acceptor.RequestRows.ORDER;
import static com.rakestone.acceptor.RequestRows.REJECTION;
import static com.rakestone.acceptor.RequestRows.STATE;
import static com.rakestone.acceptor.RequestRows.UNANSWERED;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.ExecutionOrigins;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.stream.LongStream;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * One trading day of a FIX session: both sequence numbers and every outbound message. It is a function of the strategy's
 * committed events alone, so it is equal on every replica. It reads no clock and no setting.
 */
final class SessionState {
    /** The reason code of a ClOrdID that is in use. No Reason has it. */
    static final int DUPLICATE_ID = -1;

    final RequestRows rows;
    final NoteStore notes;
    final MessageStore messages;

    private final OrderReports reports;
    private final Note note = new Note();
    private final Note firstUse = new Note();
    private final Message message = new Message();

    private final Long2LongHashMap copiedSequences = new Long2LongHashMap(0);

    /** By a hash of TradeReportID. Executions of two earlier days can have the same IDs. */
    private final Long2LongCounterMap lateCopyCounts = new Long2LongCounterMap(0);

    private int tradingDay;
    private long journalGeneration;

    /** The messages from this MsgSeqNum have followed the last connection's last note, so they may be unsent. */
    private long firstUnsentNumber = 1;

    private long nextInboundNumber = 1;
    private long lastNoteId;
    private long logonNumber;
    private long logoutNumber;
    private long logonGeneration;
    private long wallClockOffsetNs;

    // The submitted requests from the oldest that may lack its outcome.
    private int oldestSubmitted = Arena.NONE;
    private int newestSubmitted = Arena.NONE;

    /** Clears {@code arena}. */
    SessionState(Arena arena, IdHasher hasher) {
        arena.clear();
        notes = new NoteStore(arena);
        rows = new RequestRows(arena, notes, hasher);
        messages = new MessageStore(arena);
        reports = new OrderReports(rows, notes, messages, new VenueOrderIndex(arena, hasher, messages));
    }

    /** Precedes the first event. Both values are the same for all events of a day. */
    void startDay(int newTradingDay, long newJournalGeneration) {
        tradingDay = newTradingDay;
        journalGeneration = newJournalGeneration;
        reports.startDay(tradingDay, journalGeneration != 0);
    }

    /** Returns 0 before {@link #startDay}. */
    int getTradingDay() {
        return tradingDay;
    }

    long getJournalGeneration() {
        return journalGeneration;
    }

    /** {@code event} must be the strategy's next sequenced one. */
    void applyEvent(Event event) {
        VenueDetails texts = event.venueDetails;
        if (event.type != EventType.NOTE || ExecutionOrigins.isOrigin(event)) {
            messages.setTime(lastNoteId == 0 ? 0 : toWallClockTime(event.journalTimeNs));
            reports.applyEvent(event);
        } else if (texts != null && event.clientOrderId > lastNoteId) {
            note.decode(event.quantity, event.price, texts);
            lastNoteId = event.clientOrderId;
            nextInboundNumber = note.nextInboundNumber;
            wallClockOffsetNs = note.timeNs - event.journalTimeNs;
            messages.setTime(note.timeNs);
            if (note.kind == Note.REFUSAL) {
                messages.appendRefusal(note.orderType, note.quantity);
            } else {
                applyNote(notes.storeNote(event.quantity, event.price, texts));
            }
            if (note.kind != Fix.LOGOUT) {
                firstUnsentNumber = messages.getLastNumber() + 1;
            }
        }
    }

    /** Follows the day's last event, so every replica gives this Logout the same number without a note. */
    void endDay() {
        note.reset(Fix.LOGOUT).text.append("the trading day has ended; both sequence numbers restart at 1");
        appendLogout(notes.storeNote(note));
    }

    /** Returns whether a reset of the numbers could lose a report. */
    boolean hasTraded() {
        return logonNumber != 0 && (!rows.isEmpty() || reports.hasLateExecution() || !copiedSequences.isEmpty());
    }

    /** Returns the sequence of that strategy's last execution in the drop copy, or 0. */
    long getCopiedSequence(int strategyId) {
        return copiedSequences.get(strategyId);
    }

    long toWallClockTime(long journalTimeNs) {
        return journalTimeNs + wallClockOffsetNs;
    }

    long getNextInboundNumber() {
        return nextInboundNumber;
    }

    long getLastNoteId() {
        return lastNoteId;
    }

    /** Returns the MsgSeqNum of the last Logon, or 0 before the day's first. */
    long getLogonNumber() {
        return logonNumber;
    }

    long getLogoutNumber() {
        return logoutNumber;
    }

    /** Returns the group's journal generation at the last Logon. */
    long getLogonGeneration() {
        return logonGeneration;
    }

    private void applyNote(int address) {
        switch (note.kind) {
            case Fix.NEW_ORDER, Fix.CANCEL, Fix.REPLACE, Fix.MASS_CANCEL -> applyRequest(address);
            case Fix.STATUS_REQUEST -> applyStatusRequest(address);
            case Note.COPY -> applyCopy(address);
            case Fix.LOGON -> applyLogon(address);
            case Fix.LOGOUT -> appendLogout(address);
            case Fix.HEARTBEAT, Fix.TEST_REQUEST, Fix.RESEND_REQUEST, Fix.REJECT, Fix.BUSINESS_REJECT ->
                messages.appendMessage(message.reset(note.kind, address));
            default -> {}
        }
    }

    private void applyCopy(int address) {
        if (note.sourceSequence > getCopiedSequence(note.sourceStrategyId)) {
            copiedSequences.put(note.sourceStrategyId, note.sourceSequence);
            message.reset(Note.COPY, address).isPossibleResend = note.hasFlag(Note.RESENT);
            if (note.hasFlag(Note.EARLIER_DAY)) {
                message.executionIndex = lateCopyCounts.getAndIncrement(note.computeExecutionHash());
            }
            messages.appendMessage(message);
        }
    }

    private void appendLogout(int address) {
        messages.appendMessage(message.reset(Fix.LOGOUT, address));
        logoutNumber = messages.getLastNumber();
    }

    private void applyLogon(int address) {
        int[] unsentAddresses = {};
        boolean followsRestore = logonNumber != 0 && note.price != logonGeneration;
        if (note.hasFlag(Note.RESET)) {
            // Executions of earlier days can precede the day's first Logon, and recovered ones the first after a
            // restore.
            unsentAddresses = LongStream.rangeClosed(
                            firstUnsentNumber, logonNumber == 0 || followsRestore ? messages.getLastNumber() : 0)
                    .mapToInt(messages::getAddress)
                    .toArray();
            messages.resetNumbers();
        }
        messages.appendMessage(message.reset(Fix.LOGON, address));
        logonNumber = messages.getLastNumber();
        logonGeneration = note.price;
        for (int unsentAddress : unsentAddresses) {
            if (messages.loadMessage(unsentAddress, message).isResent()) {
                message.isPossibleResend |= followsRestore;
                messages.appendMessage(message);
            }
        }
        // Each Logon has a new native instance, whose logon has fenced the requests that followed these notes.
        for (; oldestSubmitted != Arena.NONE; oldestSubmitted = rows.getInt(oldestSubmitted, NEXT_SUBMITTED)) {
            if (rows.getInt(oldestSubmitted, STATE) == UNANSWERED) {
                reports.rejectRequest(
                        oldestSubmitted, Reason.UNSENT, "the connection ended before the request was decided");
            }
        }
    }

    private void applyRequest(int address) {
        int usedRow = rows.findByText(note.clientId);
        if (usedRow != Arena.NONE) {
            answerUsedId(address, usedRow);
            return;
        } else if (note.hasFlag(Note.MAY_BE_LOST)) {
            answerLostId(address);
            return;
        }
        int row = rows.addRow(lastNoteId - 1, note, address);
        if (!note.hasFlag(Note.SUBMITTED)) {
            reports.rejectRequest(row, Reason.get((short) note.reasonCode), note.text);
            return;
        }
        while (oldestSubmitted != Arena.NONE && rows.getInt(oldestSubmitted, STATE) != UNANSWERED) {
            oldestSubmitted = rows.getInt(oldestSubmitted, NEXT_SUBMITTED);
        }
        if (oldestSubmitted == Arena.NONE) {
            oldestSubmitted = row;
        } else {
            rows.putInt(newestSubmitted, NEXT_SUBMITTED, row);
        }
        newestSubmitted = row;
    }

    /** A retry of a request without an outcome needs no answer of its own, because that outcome follows. */
    private void answerUsedId(int address, int row) {
        int order = rows.getInt(row, ORDER);
        if (!note.hasFlag(Note.RESENT) || !note.hasSameTerms(notes.loadNote(rows.getInt(row, NOTE), firstUse))) {
            int namedOrder = note.kind == Fix.NEW_ORDER ? order : rows.findOrder(note.orderId);
            messages.appendMessage(reports.prepareRefusal(address, note.kind, namedOrder, DUPLICATE_ID));
        } else if (rows.getInt(row, REJECTION) != Arena.NONE) {
            messages.loadMessage(rows.getInt(row, REJECTION), message).isPossibleResend = true;
            messages.appendMessage(message);
        } else if (rows.getInt(row, STATE) != UNANSWERED) {
            messages.appendMessage(
                    order == Arena.NONE
                            ? reports.prepareMassCancelReport(row)
                            : reports.prepareReport(order, Fix.ORDER_STATUS, address));
        }
    }

    /** It gets no row, which would make later answers state that the order was rejected. */
    private void answerLostId(int address) {
        int namedOrder = note.kind == Fix.REPLACE ? rows.findOrder(note.orderId) : Arena.NONE;
        Message refusal = reports.prepareRefusal(address, note.kind, namedOrder, DUPLICATE_ID);
        refusal.details.setValues("", "", 0, "a restore may have lost this ClOrdID; ask the venue whether it traded");
        messages.appendMessage(refusal);
    }

    private void applyStatusRequest(int address) {
        int row = rows.findByText(note.clientId);
        if (row == Arena.NONE && note.hasFlag(Note.MAY_BE_LOST)) {
            answerLostId(address);
            return;
        }
        int order = row == Arena.NONE ? Arena.NONE : rows.getInt(row, ORDER);
        messages.appendMessage(
                order == Arena.NONE
                        ? reports.prepareRefusal(address, note.kind, order, Reason.UNKNOWN_ORDER.value())
                        : reports.prepareReport(order, Fix.ORDER_STATUS, address));
    }
}
