package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunWriter;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OuchControlEntryEncoder;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.OuchReportRunEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The primary's end of an OUCH session: it journals connections and reports, and reads the requests. */
final class OuchLink {
    final EngineFixture fixture;
    final int sessionId;
    String venueSession = "DAY1";
    int maxRequestsPerSecond;

    /** The sequence of the next report. */
    long nextSequence = 1;

    private final VenueQueue queue;
    private long logonNumber;
    private long lastTakenNumber;

    OuchLink(EngineFixture fixture, int sessionId) {
        this.fixture = fixture;
        this.sessionId = sessionId;
        queue = fixture.engine.getVenueQueue(sessionId);
    }

    LoginState getState() {
        return queue.updateLoginState(LoginState.NONE);
    }

    /** Connects, and has the venue accept the login at {@link #nextSequence}. */
    List<String> logIn() {
        connect();
        return applyControl(OuchControlType.LOGIN_ACCEPTED);
    }

    LoginState connect() {
        logonNumber++;
        lastTakenNumber = 0;
        applyControl(OuchControlType.CONNECT);
        return getState();
    }

    /** Logs in to a venue that has nothing to replay. */
    OuchLink open(long nextUserRefNum) {
        logIn();
        receive(OuchReport.QUERY_RESPONSE, nextUserRefNum);
        assertThat(getState().phase()).isEqualTo(LoginState.Phase.OPEN);
        return this;
    }

    List<String> applyControl(OuchControlType type) {
        return describeEvents(fixture.applyEntry(new OuchControlEntryEncoder()
                .wrap(fixture.body, 0)
                .epoch(fixture.epoch)
                .logonNumber(logonNumber)
                .sequence(nextSequence)
                .maxRequestsPerSecond(maxRequestsPerSecond)
                .sessionId(sessionId)
                .garbledLength(5)
                .garbledType((short) 'Y')
                .type(type)
                .venueSession(venueSession)));
    }

    List<String> fireTimer() {
        return applyControl(OuchControlType.TIMER);
    }

    /** Returns the connection's next requests, as text such as {@code 1 NEW 7}, {@code 3 REPLACE 8 of 1} or {@code CANCEL of 3}. */
    List<String> takeRequests() {
        List<String> requests = new ArrayList<>();
        long[] words = RequestRecord.allocateRecords(1);
        for (long number = queue.findNextRequestNumber(lastTakenNumber);
                number != VenueQueue.NO_REQUEST && number <= queue.getLastSendableNumber();
                number = queue.findNextRequestNumber(number)) {
            lastTakenNumber = number;
            queue.copyRequest(number, words, 0);
            long userRefNum = RequestRecord.getVenueNumber(words, 0);
            long target = RequestRecord.getTargetVenueNumber(words, 0);
            long id = RequestRecord.getClientOrderId(words, 0);
            String suffix = RequestRecord.isWithheld(words, 0, fixture.wallClockNs) ? " withheld" : "";
            switch (RequestRecord.getKind(words, 0)) {
                case RequestRecord.NEW -> requests.add(userRefNum + " NEW " + id + suffix);
                case RequestRecord.REPLACE -> requests.add(userRefNum + " REPLACE " + id + " of " + target + suffix);
                case RequestRecord.CANCEL -> requests.add(target == 0 ? userRefNum + " VOID" : "CANCEL of " + target);
                default -> {}
            }
        }
        return requests;
    }

    List<String> accept(long userRefNum, TestOrder order) {
        return receive(OuchReport.ACCEPTED, userRefNum, report -> setTerms(report, order));
    }

    /** {@code version} has the open shares as its quantity. */
    List<String> confirmReplace(long original, long userRefNum, TestOrder version) {
        return receive(OuchReport.REPLACED, userRefNum, report -> {
            setTerms(report, version);
            report.originalUserRefNum = original;
        });
    }

    List<String> reject(long userRefNum, long clientOrderId) {
        return receive(OuchReport.REJECTED, userRefNum, report -> {
            report.strategyId = clientOrderId == OuchReport.VOID_ID ? 0 : 1;
            report.clientOrderId = clientOrderId;
            report.code = Reason.VENUE_REJECTED.value();
        });
    }

    List<String> cancel(long userRefNum, long shares, Reason reason) {
        return receive(OuchReport.CANCELED, userRefNum, report -> {
            report.shares = shares;
            report.code = reason.value();
        });
    }

    List<String> execute(long userRefNum, long shares, long price, long matchNumber) {
        return receive(OuchReport.EXECUTED, userRefNum, report -> {
            report.shares = shares;
            report.price = price;
            report.matchNumber = matchNumber;
            report.code = 'A';
        });
    }

    List<String> breakTrade(long userRefNum, long clientOrderId, long matchNumber) {
        return receive(OuchReport.BROKEN_TRADE, userRefNum, report -> {
            report.strategyId = 1;
            report.clientOrderId = clientOrderId;
            report.matchNumber = matchNumber;
            report.code = 'E';
        });
    }

    List<String> receive(int type, long userRefNum) {
        return receive(type, userRefNum, report -> {});
    }

    /** Returns the events that the report causes. */
    List<String> receive(int type, long userRefNum, Consumer<OuchReport> modifier) {
        OuchReport report = new OuchReport();
        report.type = type;
        report.userRefNum = userRefNum;
        modifier.accept(report);
        OuchRunWriter run = new OuchRunWriter(sessionId);
        run.tryAppendReport(nextSequence++, report, new VenueDetails().setValues("77", "", 5, ""));
        byte[] frame = new byte[Frame.HEADER_LENGTH + run.getLength()];
        int offset = Frame.putHeader(frame, 0, OuchReportRunEntryEncoder.TEMPLATE_ID, run.getLength());
        System.arraycopy(run.getBytes(), 0, frame, offset, run.getLength());
        return describeEvents(fixture.applyFrame(frame));
    }

    static void setTerms(OuchReport report, TestOrder order) {
        report.code = 'L';
        report.strategyId = order.strategyId();
        report.clientOrderId = order.id();
        report.shares = order.quantity();
        report.price = order.price();
    }

    /** Returns the events of orders, as text such as {@code CANCELED 7 100 UNSENT}. */
    static List<String> describeEvents(List<Event> events) {
        return events.stream()
                .filter(event -> event.clientOrderId != 0
                        && event.type != EventType.SESSION_UP
                        && event.type != EventType.SESSION_DOWN)
                .map(event -> event.type + " " + event.clientOrderId
                        + (event.quantity == 0 ? "" : " " + event.quantity)
                        + (event.reason == Reason.NONE ? "" : " " + event.reason))
                .toList();
    }
}
