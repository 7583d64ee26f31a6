package com.rakestone.acceptor;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.FixClientSettings;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.ExecutionOrigins;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every ClOrdID has the same hash here. */
class SessionStateTest {
    private static final IdHasher COLLIDING_HASHER = clientId -> 7;

    private final SessionState state = new SessionState(new Arena(), COLLIDING_HASHER);
    private long lastId;
    private long lastSequence;

    @BeforeEach
    void startDay() {
        state.startDay(20300108, 0);
    }

    @Test
    void idsWithOneHashAreDifferentOrders() {
        long firstId = applyOrder("A", Note.SUBMITTED);
        long secondId = applyOrder("B", Note.SUBMITTED | Note.RESENT);
        applyEvent(EventType.ACKED, firstId, Reason.NONE, 0, 0);
        applyEvent(EventType.DENIED, secondId, Reason.HALTED, 0, 0);
        applyOrder("A", Note.RESENT);

        assertThat(formatMessage(1)).contains("|11=A|", "|150=A|");
        assertThat(formatMessage(2)).contains("|11=B|", "|150=8|", "|58=HALTED");
        assertThat(formatMessage(3)).contains("|11=A|", "|150=I|", "|39=A|");
    }

    @Test
    void uncommittedIdsWithOneHashAreDifferentRequests() {
        UncommittedRequests requests = new UncommittedRequests(COLLIDING_HASHER);
        VenueDetails texts = new VenueDetails();
        for (int id = 1; id <= UncommittedRequests.CAPACITY + 1; id++) {
            Note note = createOrder("ID" + id);
            note.encodeTexts(texts);
            requests.addRequest(id, note, texts);
        }

        assertThat(requests.findByText(new StringBuilder("ID1"))).isEqualTo(UncommittedRequests.NO_SLOT);
        assertThat(requests.getOrderId(requests.findByText(new StringBuilder("ID2"))))
                .isEqualTo(2);
    }

    @Test
    void nextLogonRejectsARequestWhoseNoteAloneWasCommitted() {
        applyOrder("A", Note.SUBMITTED);
        applyEvent(EventType.ACKED, applyOrder("B", Note.SUBMITTED), Reason.NONE, 0, 0);
        applyOrder("A", Note.RESENT);
        applyNote(new Note().reset(Fix.LOGON));
        applyNote(new Note().reset(Fix.LOGON));

        assertThat(state.messages.getLastNumber()).isEqualTo(4);
        assertThat(formatMessage(3)).contains("|11=A|", "|39=8|", "|58=UNSENT");
    }

    @Test
    void previousDaysFillSurvivesTheResetOfTheFirstLogon() {
        Event fill = new Event().reset(EventType.FILLED, -5, Reason.PREVIOUS_DAY);
        fill.quantity = 3;
        fill.price = 15_000;
        fill.executedOrder = new Event.ExecutedOrder("ACCOUNT", "SYMBOL", Side.SELL);
        state.applyEvent(fill);
        Note logon = new Note().reset(Fix.LOGON);
        logon.flags = Note.RESET;
        applyNote(logon);

        assertThat(formatMessage(1)).contains("|35=A|", "|141=Y|");
        assertThat(formatMessage(2))
                .contains("|37=0-5|", "|150=F|", "|55=SYMBOL|54=2|", "|32=3|31=1.5|")
                .doesNotContain("|11=");
    }

    @Test
    void correctionChangesTheAverageAndNotTheOpenQuantity() {
        long orderId = applyOrder("A", Note.SUBMITTED);
        applyEvent(EventType.ACKED, orderId, Reason.NONE, 0, 0);
        applyEvent(EventType.FILLED, orderId, Reason.NONE, 1, 10_000);
        applyEvent(EventType.FILLED, orderId, Reason.NONE, 2, 20_000);
        applyEvent(EventType.BUSTED, orderId, Reason.NONE, 2, 20_000);
        applyEvent(EventType.FILLED, -orderId, Reason.CORRECTION, 2, 40_000);

        assertThat(formatMessage(3)).contains("|151=7|14=3|6=1.6666667|");
        assertThat(formatMessage(5)).contains("|11=A|", "|151=7|14=3|6=3|");
    }

    @Test
    void recoveredFillsAndTheirPartialBustsHaveUniqueExecIds() {
        long orderId = applyOrder("A", Note.SUBMITTED);
        applyEvent(EventType.ACKED, orderId, Reason.NONE, 0, 0);
        applyEvent(EventType.FILLED, orderId, Reason.NONE, 4, 10_000);
        applyEvent(EventType.BUSTED, orderId, Reason.NONE, 1, 10_000);
        applyEvent(EventType.BUSTED, -orderId, Reason.CORRECTION, 3, 10_000);
        applyEvent(EventType.FILLED, orderId, Reason.NONE, 2, 10_000);

        assertThat(formatMessage(2)).contains("|17=20300108-1-0|");
        assertThat(formatMessage(3)).contains("|19=20300108-1-0|17=20300108-1-0B-1|");
        assertThat(formatMessage(4)).contains("|19=20300108-1-0|17=20300108-1-0B-2|");
        assertThat(formatMessage(5)).contains("|17=20300108-1-0-3|");
    }

    @Test
    void lostOrderWithAnotherVenuesOrderIdIsNoFillOfAKnownOrder() {
        state.startDay(20300108, 1);
        Note order = createOrder("A");
        order.symbol.append("SYMBOL");
        order.termsHash = 1;
        order.flags = Note.SUBMITTED;
        applyNote(order);
        applyEvent(EventType.ACKED, 1, Reason.NONE, 0, 0);
        applyVenueEvent(EventType.ACCEPTED, 1);

        applyLostFill(5, 2);
        applyLostFill(7, 1);

        assertThat(formatMessage(3)).contains("|97=Y|37=20300108-5|", "|39=3|").doesNotContain("|11=");
        assertThat(formatMessage(4)).contains("|97=Y|37=20300108-1|", "|11=A|", "|14=3|");
    }

    private void applyLostFill(long clientOrderId, int venueId) {
        applyEvent(EventType.NOTE, 0, Reason.NONE, clientOrderId, ExecutionOrigins.packPrice(venueId, 20300108));
        applyVenueEvent(EventType.FILLED, clientOrderId);
    }

    private void applyVenueEvent(EventType type, long clientOrderId) {
        Event event = new Event().reset(type, clientOrderId);
        event.sequence = ++lastSequence;
        event.quantity = 3;
        event.executedOrder = new Event.ExecutedOrder("ACCOUNT", "SYMBOL", Side.BUY);
        event.venueDetails = new VenueDetails().setValues("17", "", 0, "");
        state.applyEvent(event);
    }

    private static Note createOrder(String clientId) {
        Note note = new Note().reset(Fix.NEW_ORDER);
        note.clientId.append(clientId);
        note.side = '1';
        note.quantity = 10;
        return note;
    }

    /** Returns the order's native ID. */
    private long applyOrder(String clientId, int flags) {
        Note note = createOrder(clientId);
        note.flags = flags;
        applyNote(note);
        return lastId - 1;
    }

    private void applyNote(Note note) {
        lastId += 2;
        Event event = new Event().reset(EventType.NOTE, lastId);
        event.quantity = note.quantity;
        event.venueDetails = new VenueDetails();
        note.encodeTexts(event.venueDetails);
        state.applyEvent(event);
    }

    private void applyEvent(EventType type, long clientOrderId, Reason reason, long quantity, long price) {
        Event event = new Event().reset(type, clientOrderId, reason);
        event.sequence = ++lastSequence;
        event.quantity = quantity;
        event.price = price;
        state.applyEvent(event);
    }

    private String formatMessage(long number) {
        ByteBuffer output = ByteBuffer.allocate(MessageEncoder.MAX_MESSAGE_LENGTH);
        MessageEncoder encoder = new MessageEncoder(FixClientSettings.create("OMS"));
        encoder.setSendingTime(1);
        encoder.encodeMessage(
                state.messages.loadMessage(state.messages.getAddress(number), new Message()),
                number,
                false,
                state,
                output);
        return StandardCharsets.US_ASCII.decode(output.flip()).toString().replace('\1', '|');
    }
}
