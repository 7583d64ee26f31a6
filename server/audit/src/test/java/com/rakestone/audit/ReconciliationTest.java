package com.rakestone.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.reconcile.Break;
import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.LedgerFile;
import com.rakestone.audit.reconcile.Reconciliation;
import com.rakestone.audit.reconcile.SessionSummary;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test plants one difference in a ledger that otherwise matches the journal. */
class ReconciliationTest {
    private static final int NEW_ROW = 0;
    private static final int FILL_ROW = 2;
    private static final int CANCEL_ROW = 5;

    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);

    @TempDir
    Path directory;

    @BeforeEach
    void tradeOrderChain() {
        venue.tradeOrderChain();
    }

    @Test
    void replayedReportUnsentOrderAndRequestInFlightAreNotBreaks() {
        journal.repeatLastEntry();
        journal.addNewOrder(4, 1);
        journal.addCancel(5, 4);
        venue.skipRequests(2);
        venue.submitAcceptedOrder(6, 1);
        journal.addNewOrder(7, 1);
        Reconciliation result = reconcileDay(TradingDays.ALL);
        assertThat(result.getBreaks()).isEmpty();
        assertThat(result.getSessions()).containsExactly(new SessionSummary(1, 1, "ALPHA", 4, 5, 1, 1));
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                LedgerField.QUANTITY,
                LedgerField.PRICE,
                LedgerField.SIDE,
                LedgerField.ACCOUNT_ID,
                LedgerField.SYMBOL_ID,
                LedgerField.STRATEGY_ID,
                LedgerField.ORDER_ID,
                LedgerField.TRADING_DAY
            })
    void changedFieldIsMismatch(int fieldIndex) {
        venue.rows.get(NEW_ROW).setField(fieldIndex, -1);
        venue.rows.get(FILL_ROW).setField(fieldIndex, -1);
        assertBreaks(Kind.REQUEST_MISMATCH, Kind.REPORT_MISMATCH);
    }

    @Test
    void mismatchNamesTheFieldAndBothValues() {
        venue.rows.get(FILL_ROW).setField(LedgerField.PRICE, 205_000);
        assertThat(reconcileDay(TradingDays.ALL).getBreaks())
                .extracting(Break::detail)
                .containsExactly("session 1 report 2 (FILLED): price is 20 in the journal and 20.5 at the venue");
    }

    @Test
    void requestInDoubtAtADetachIsNoBreak() {
        venue.acceptOrderAfterDetach(4);

        assertThat(reconcileDay(TradingDays.ALL).getBreaks()).isEmpty();
    }

    @Test
    void orderThatArrivedTwiceIsFound() {
        venue.rows.add(FILL_ROW, venue.rows.get(NEW_ROW));
        assertBreaks(Kind.REQUEST_REPEATED);
    }

    @Test
    void rowsThatTheVenueLacksAreFound() {
        venue.rows.remove(CANCEL_ROW);
        venue.rows.remove(FILL_ROW);
        assertBreaks(Kind.REPORT_MISSING_AT_VENUE, Kind.REQUEST_MISSING_AT_VENUE);
    }

    @Test
    void rowsThatTheJournalLacksAreFound() {
        venue.addUnreportedFill(1, 1);
        venue.rows.add(new LedgerRow().copyFrom(venue.rows.get(NEW_ROW)).setField(LedgerField.REQUEST_NUMBER, 99));
        venue.rows.add(new LedgerRow().copyFrom(venue.rows.get(NEW_ROW)).setField(LedgerField.SESSION_ID, 9));
        assertBreaks(Kind.REPORT_MISSING_IN_JOURNAL, Kind.REQUEST_MISSING_IN_JOURNAL, Kind.SESSION_MISSING_IN_JOURNAL);
    }

    @Test
    void bustOfRemovedSessionIsFoundWithItsPosition() {
        venue.closeDay();
        journal.applyTopology(2);
        journal.openDay(journal.tradingDay + 1);
        venue.addUnreportedFill(1, 3)
                .setType(LedgerRowType.BUSTED, Reason.NONE)
                .setField(LedgerField.TRADING_DAY, JournalScript.FIRST_DAY);

        assertThat(reconcileDay(TradingDays.ALL).getBreaks().get(0).detail())
                .contains("BUSTED", "ACCOUNT, symbol XYZ, side BUY, quantity 3");
    }

    @Test
    void overfillThatBothSidesRecordedIsFound() {
        venue.submitAcceptedOrder(4, 1);
        venue.addFill(4, 2, JournalScript.FIRST_DAY);
        assertBreaks(Kind.ENGINE_ALARM);
    }

    @Test
    void rowWrittenAfterTheLedgerWasOpenedIsNotBreak() {
        long settledLength = venue.writeLedger(directory.resolve("earlier")).length();
        venue.addUnreportedFill(1, 1);
        LedgerFile ledger = new LedgerFile("ALPHA", venue.writeLedger(directory).path(), settledLength, false);
        assertThat(reconcileLedger(ledger, TradingDays.ALL).getBreaks()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void venueWithoutLedgerIsBreakIfSelected(boolean isSelected) {
        Reconciliation result = Reconciliation.run(
                journal.writeJournal(),
                List.of(),
                List.of(),
                JournalScript.createOptions(TradingDays.ALL, null),
                name -> isSelected,
                true);
        assertThat(result.getUncomparedVenues()).containsExactly("ALPHA");
        assertThat(result.getBreaks())
                .map(Break::kind)
                .isEqualTo(isSelected ? List.of(Kind.LEDGER_MISSING) : List.of());
    }

    @Test
    void incompleteCopyThatHidesFillIsBreak() throws IOException {
        long matchingLength = venue.writeLedger(directory.resolve("earlier")).length();
        venue.addUnreportedFill(1, 1);
        Path path = venue.writeLedger(directory).path();
        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), (int) matchingLength + 1));
        assertThat(reconcileLedger(LedgerFile.open(path), TradingDays.ALL).getBreaks())
                .map(Break::kind)
                .containsExactly(Kind.LEDGER_TRUNCATED);
    }

    @Test
    void selectedDayExcludesBreaksOfOtherDays() {
        venue.rows.get(FILL_ROW).setField(LedgerField.QUANTITY, 5);
        venue.startNextDay();
        venue.tradeOrderChain();
        venue.startNextDay();
        venue.addUnreportedFill(1, 1);
        Reconciliation result = reconcileDay(JournalScript.FIRST_DAY + 1);
        assertThat(result.getBreaks()).isEmpty();
        assertThat(result.getSessions()).containsExactly(new SessionSummary(1, 1, "ALPHA", 4, 5, 1, 0));
    }

    @Test
    void breaksBeyondTheListAreCounted() {
        IntStream.range(0, 1500).forEach(index -> venue.addUnreportedFill(1, 1));
        Reconciliation result = reconcileDay(TradingDays.ALL);
        assertThat(result.getBreakCount()).isEqualTo(1500);
        assertThat(result.getBreaks()).hasSize(Reconciliation.MAX_LISTED_BREAKS);
    }

    private void assertBreaks(Kind... expected) {
        assertThat(reconcileDay(TradingDays.ALL).getBreaks())
                .extracting(Break::kind)
                .containsExactly(expected);
    }

    private Reconciliation reconcileDay(int tradingDay) {
        return reconcileLedger(venue.writeLedger(directory), tradingDay);
    }

    private Reconciliation reconcileLedger(LedgerFile ledger, int tradingDay) {
        return Reconciliation.run(
                journal.writeJournal(),
                List.of(ledger),
                List.of(),
                JournalScript.createOptions(tradingDay, null),
                name -> true,
                true);
    }
}
