package com.rakestone.engine;

import static com.rakestone.engine.Importer.createRow;
import static com.rakestone.protocol.sbe.VenueOrderStatus.CANCELED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Order 1 buys 100 at 20, and its executions leave the table of recent ones. A bust lowers its CumQty but not its LeavesQty. */
class EvictedExecutionTest {
    private final ResendingVenue venue = new ResendingVenue();
    private final EngineFixture fixture = venue.fixture;
    private final Importer importer = new Importer(fixture);

    @BeforeEach
    void openOrder() {
        venue.venue.openOrder(1, 100);
    }

    @Test
    void correctionWaitsForAHeldFillOfItsOrder() {
        holdFill();

        sendExecution(InboundType.CORRECTED, 5, 3, 35, 45, 45);
        sendExecution(InboundType.FILLED, 6, 0, 35, 80, 10);
        importer.finishImport();

        assertThat(venue.getPosition()).isEqualTo(80);
        assertThat(venue.venue.getWorkingNotional()).isEqualTo(10 * 20);
        assertThat(fixture.output.events).noneMatch(event -> event.type == EventType.REPLACED);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void fillsBehindAHeldOneNeedNoLookupOfTheirOwn() {
        holdFill();
        importer.searchHistory();
        sendExecution(InboundType.FILLED, 5, 0, 20, 65, 25);
        sendExecution(InboundType.FILLED, 6, 0, 20, 85, 5);
        assertThat(venue.getPosition()).isEqualTo(35);

        importer.journalResults();

        assertThat(venue.getPosition()).isEqualTo(85);
    }

    @Test
    void fillOfAnotherOrderPassesAHeldFill() {
        holdFill();
        venue.venue.openOrder(2, 10);

        assertThat(venue.venue.sendFill(2, 9, 10, 10, 0)).hasSize(1);
    }

    @Test
    void restatementDoesNotReleaseAHeldFill() {
        holdFill();

        venue.sendReport(InboundType.RESTATED, 1, WORKING, 45, 30, message -> {});

        assertThat(venue.venue.getWorkingNotional()).isEqualTo((10 + 30) * 20);
        importer.finishImport();
        assertThat(venue.venue.getWorkingNotional()).isGreaterThanOrEqualTo(30 * 20);
    }

    @Test
    void cancelDoesNotReleaseAHeldFill() {
        holdFill();

        venue.sendReport(InboundType.CANCELED, 1, CANCELED, 45, 0, message -> {});

        assertThat(venue.venue.getWorkingNotional()).isEqualTo(55 * 20);
        importer.finishImport();
        assertThat(venue.getPosition()).isEqualTo(45);
        assertThat(venue.venue.getWorkingNotional()).isZero();
    }

    @Test
    void resyncAwaitsTheHeldFillThatARejectOfItsCancelStates() {
        holdFill();
        sendExecution(InboundType.FILLED, 5, 0, 45, 90, 0);
        fixture.getState().sessions.setFlag(1, SessionTable.HAS_BREAK, true);
        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.venue.passTimeouts(1);

        venue.venue.rejectCancel(VenueOrderStatus.FILLED, Reason.TOO_LATE);
        importer.finishImport();

        assertThat(venue.getPosition()).isEqualTo(90);
        assertThat(venue.venue.getWorkingNotional()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bustByTheFirstIdFollowsAnImportedCorrection(boolean isReportedAfterEviction) {
        sendExecution(InboundType.FILLED, 1, 0, 100, 100, 0);
        importer.importRows(createRow(1, 1, true, 100, 20), createRow(1, 2, false, 90, 20));
        if (isReportedAfterEviction) {
            importer.evictRecentExecutions();
        }
        sendExecution(InboundType.CORRECTED, 2, 1, 90, 90, 0);
        importer.finishImport();
        importer.evictRecentExecutions();

        sendExecution(InboundType.BUSTED, 3, 1, 90, 0, 0);
        importer.finishImport();

        assertThat(venue.getPosition()).isZero();
    }

    @Test
    void restoreBooksTheCorrectionOfAnEvictedFillBeforeItsConfirmation() {
        sendExecution(InboundType.FILLED, 1, 0, 100, 100, 0);
        importer.evictRecentExecutions();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));

        sendExecution(InboundType.CORRECTED, 2, 1, 60, 60, 0);

        fixture.getState()
                .sessions
                .streamIds()
                .forEach(id -> fixture.getState().sessions.setFlag(id, SessionTable.IS_RESYNC_REQUESTED, false));
        fixture.applyCommand(new Command.ConfirmCancels(1));
        assertThat(fixture.sendCommand(new Command.ConfirmRestore(EngineFixture.FIRST_DAY))
                        .detail())
                .contains("await a search");
        importer.finishImport();
        assertThat(venue.getPosition()).isEqualTo(60);
    }

    @Test
    void correctionThatARestoreCannotBookRaisesAnAlarm() {
        importer.evictRecentExecutions();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));

        sendExecution(InboundType.CORRECTED, 2, 1, 60, 60, 0);
        importer.finishImport();

        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.MALFORMED_ENTRY);
    }

    /** The last fill's CumQty equals the sum of the earlier ones, so only the history shows that it is new. */
    private void holdFill() {
        sendExecution(InboundType.FILLED, 1, 0, 10, 10, 90);
        sendExecution(InboundType.BUSTED, 2, 1, 10, 0, 90);
        importer.evictRecentExecutions();
        sendExecution(InboundType.FILLED, 3, 0, 35, 35, 55);
        sendExecution(InboundType.FILLED, 4, 0, 10, 45, 45);
        assertThat(venue.getPosition()).isEqualTo(35);
    }

    private void sendExecution(
            InboundType type, long id, long referencedId, long quantity, long cumulativeQuantity, long leavesQuantity) {
        venue.sendReport(
                type,
                1,
                leavesQuantity == 0 ? CANCELED : WORKING,
                cumulativeQuantity,
                leavesQuantity,
                venue.venue.setTerms(id, referencedId, quantity));
    }
}
