package com.rakestone.audit;

import static com.rakestone.audit.JournalScript.FIRST_DAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.reconcile.Break;
import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.ExecutionStatement;
import com.rakestone.audit.reconcile.Reconciliation;
import com.rakestone.config.TextFiles;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The journal starts with order 1, its execution 2 of 4 at 20, replace 2 and cancel 3. Each test varies the venue's record. */
class FixLogReconciliationTest {
    private static final int SECOND_DAY = FIRST_DAY + 1;
    private static final String ORDER_ID = FixOrderId.format(FIRST_DAY, 1, 1);
    private static final String REPLACE_ID = FixOrderId.format(FIRST_DAY, 1, 2);
    private static final String GATEWAY_CANCEL_ID = FixOrderId.format(FIRST_DAY, FixOrderId.GATEWAY_STRATEGY_ID, 9);
    private static final String FILL_FIELDS = "17=2|150=F|32=4|31=20|14=4";
    private static final String ACCEPTANCE = formatReport(ORDER_ID, "17=1|150=0|37=O-1");
    private static final String FILL = formatReport(ORDER_ID, FILL_FIELDS);
    private static final String BUST = formatReport(ORDER_ID, "17=B1|19=2|150=H");

    private final JournalScript journal = new JournalScript();
    private final VenueScript venue = new VenueScript(journal);
    private final Disk checkpoints = new MemoryDisk();
    private int selectedDay = FIRST_DAY;
    private boolean hasConstantAccount;
    private Set<String> otherGroupCompIds = Set.of();
    private List<Permission> selectedPermissions = List.of(new Permission(1, JournalScript.ACCOUNT));
    private List<Permission> otherPermissions = List.of();

    @TempDir
    Path directory;

    @BeforeEach
    void tradeOrderChain() {
        venue.tradeOrderChain();
    }

    @Test
    void finerPriceIsRoundedAsTheGatewayDoes() {
        assertThat(reconcileLog(FILL.replace("31=20", "31=19.99995"))).isEmpty();
        assertThat(reconcileLog(FILL.replace("31=20", "31=19.999949"))).containsExactly(Kind.REPORT_MISMATCH);
        assertThat(reconcileCsv("FILLED,2,XYZ,BUY,4,19.99995,")).isEmpty();
        assertThat(reconcileCsv("FILLED,2,XYZ,BUY,4,19.999949,")).containsExactly(Kind.REPORT_MISMATCH);
    }

    @Test
    void legsOfASpreadAreSkippedInALogOfFixt() {
        String spreadFill = formatReport(ORDER_ID, FILL_FIELDS + "|442=3").replace("FIX.4.4", "FIXT.1.1");

        assertThat(reconcileLog(spreadFill, formatReport(ORDER_ID, "17=L1|150=F|32=4|31=101|442=2")))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-20"})
    void priceThatIsNotPositiveIsCompared(String price) {
        assertThat(reconcileLog(FILL.replace("31=20", "31=" + price))).containsExactly(Kind.REPORT_MISMATCH);
        assertThat(reconcileCsv("FILLED,2,XYZ,BUY,4," + price + ",")).containsExactly(Kind.REPORT_MISMATCH);
    }

    @Test
    void constantAccountIsNoMismatch() {
        hasConstantAccount = true;

        assertThat(reconcileLog(formatReport(ORDER_ID, FILL_FIELDS + "|1=CLEARING7")))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "58=first\nsecond",
                "58=first\r\n\r\n32=9\n10=9",
                "212=44|213=<x>8=FIX.4.2|9=5|35=8|32=9|10=001|</x>"
            })
    void valueWithLineBreakOrMessageIsSkipped(String fields) {
        assertThat(reconcileLog(formatReport(ORDER_ID, fields + "|" + FILL_FIELDS)))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"8=FIX.4.4|9=0|35=8|17=", "8=FIX.4.4|9=0|35=8|", "8=FIX.4.4|9=0|35=8|58=text"})
    void truncatedMessageBeforeCompleteOnesIsRefused(String truncatedMessage) {
        assertThatThrownBy(() -> reconcileLog(ACCEPTANCE, truncatedMessage, FILL, BUST))
                .hasMessageContaining("line 2: the message is incomplete");
    }

    @Test
    void fillRepeatedUnderNewerClOrdIdIsOneExecution() {
        String[] log = {
            FILL, formatReport(REPLACE_ID, "17=3|150=5|41=" + ORDER_ID), formatReport(REPLACE_ID, "97=Y|" + FILL_FIELDS)
        };
        assertThat(reconcileLog(log)).isEmpty();
        assertThat(reconcileLog(
                        formatReport(ORDER_ID, "37=O-1|" + FILL_FIELDS),
                        formatReport(REPLACE_ID, "37=O-1|" + FILL_FIELDS)))
                .isEmpty();

        venue.addExecution(LedgerRowType.FILLED, 2, 1, 4, FIRST_DAY);
        assertThat(reconcileLog(log)).containsExactly(Kind.REPORT_MISSING_AT_VENUE);
    }

    @Test
    void reusedExecutionIdIsAnotherFillInAnotherOrderOrIfItAdvancesItsOrder() {
        assertThat(reconcileLog(FILL, FILL.replace(ORDER_ID, FixOrderId.format(FIRST_DAY, 1, 7))))
                .containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
        assertThat(reconcileLog(FILL, FILL.replace("14=4", "14=8"))).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void fillUnderTheGatewaysCancelIdBelongsToItsDay() {
        String fill = formatReport(GATEWAY_CANCEL_ID, FILL_FIELDS);
        assertThat(reconcileLog(fill)).isEmpty();

        selectSecondDay();
        assertThat(reconcileLog(fill)).isEmpty();
    }

    @Test
    void chainOfCorrectionsEndingInZeroMatches() {
        venue.addExecution(LedgerRowType.BUSTED, 2, 1, 4, FIRST_DAY);
        venue.addExecution(LedgerRowType.FILLED, 50, 1, 3, FIRST_DAY);
        venue.addExecution(LedgerRowType.BUSTED, 50, 1, 3, FIRST_DAY);
        String correction = formatReport(GATEWAY_CANCEL_ID, "17=50|19=2|150=G|32=3|31=20");
        String correctionToZero = formatReport(ORDER_ID, "17=51|19=2|150=G|32=0|31=0");

        assertThat(reconcileLog(FILL, correction, correctionToZero, correction, correctionToZero))
                .isEmpty();
        assertThat(reconcileLog(FILL, correction)).containsExactly(Kind.REPORT_MISSING_AT_VENUE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"17=2|150=H", "17=B1|19=2|150=H"})
    void tradeCaptureReportCanBustFill(String fields) {
        String bust = formatReport(ORDER_ID, fields).replace("35=8", "35=AE");
        assertThat(reconcileLog(FILL, bust)).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);

        venue.addExecution(LedgerRowType.BUSTED, 2, 1, 4, FIRST_DAY);
        assertThat(reconcileLog(FILL, bust, BUST)).isEmpty();
    }

    /** The first run saves a checkpoint, from which the later ones start. */
    @Test
    void bustOfPreviousDayThatTheJournalLacksIsFound() {
        selectSecondDay();

        assertThat(reconcileLog(BUST)).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
        assertThat(reconcileLog(FILL, BUST)).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
        assertThat(reconcileCsv("BUSTED,2,XYZ,BUY,4,20," + ORDER_ID)).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void bustThatAnEarlierDayBookedIsNoBreakWithOrWithoutCheckpoint() {
        venue.addExecution(LedgerRowType.BUSTED, 2, 1, 4, FIRST_DAY);
        selectSecondDay();

        assertThat(reconcileLog(FILL, BUST)).isEmpty();
        assertThat(reconcileLog(FILL, BUST)).isEmpty();
    }

    @Test
    void bustThatLaterDayBookedIsNoBreak() {
        venue.startNextDay();
        venue.addExecution(LedgerRowType.BUSTED, 2, 1, 4, FIRST_DAY);

        assertThat(reconcileLog(FILL, BUST)).isEmpty();
    }

    @Test
    void undatedIdMatchesThePreviousDaysOrderThatTheSelectedDayHasBusted() {
        selectSecondDay();
        venue.addExecution(LedgerRowType.BUSTED, 2, 1, 4, FIRST_DAY);
        ExecutionStatement statement = createStatement().setUndatedIds(id -> FixOrderId.format(SECOND_DAY, 1, 1));

        assertThat(reconcileCsv(statement, "BUSTED,2,XYZ,BUY,4,20,00100000000001"))
                .isEmpty();
    }

    @Test
    void earlierDaysFillDoesNotMatchRowWithoutOrder() {
        selectSecondDay();

        assertThat(reconcileCsv("FILLED,2,XYZ,BUY,4,20,")).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void duplicatedUnknownAndMissingOrdersAreFound() {
        assertThat(reconcileLog(ACCEPTANCE, ACCEPTANCE, FILL)).isEmpty();
        assertThat(reconcileLog(ACCEPTANCE, ACCEPTANCE.replace("O-1", "O-2"), FILL))
                .containsExactly(Kind.REQUEST_REPEATED);
        for (String unknownId : List.of(FixOrderId.format(FIRST_DAY, 1, 7), "MANUAL")) {
            assertThat(reconcileLog(ACCEPTANCE, FILL, ACCEPTANCE.replace(ORDER_ID, unknownId)))
                    .containsExactly(Kind.REQUEST_MISSING_IN_JOURNAL);
        }

        venue.submitAcceptedOrder(4, 1);
        assertThat(reconcileLog(ACCEPTANCE, FILL)).containsExactly(Kind.REQUEST_MISSING_AT_VENUE);
    }

    @Test
    void duplicatedOrderInLedgerIsFound() {
        venue.rows.add(new LedgerRow().copyFrom(venue.rows.get(1)).setField(LedgerField.SEQUENCE, 99));
        venue.rows.add(
                0, new LedgerRow().setType(LedgerRowType.LOGON, Reason.NONE).setField(LedgerField.SESSION_ID, 1));

        assertThat(findBreakKinds(ExecutionStatement.readLedger(venue.writeLedger(directory))))
                .containsExactly(Kind.REQUEST_REPEATED);
    }

    @Test
    void correctionDoesNotRedirectTheBustOfAnotherOrdersEqualExecutionId() {
        venue.submitAcceptedOrder(4, 4);
        venue.addExecution(LedgerRowType.FILLED, 2, 4, 4, FIRST_DAY);
        venue.addExecution(LedgerRowType.BUSTED, 2, 1, 4, FIRST_DAY);
        venue.addExecution(LedgerRowType.FILLED, 50, 1, 3, FIRST_DAY);
        venue.addExecution(LedgerRowType.BUSTED, 2, 4, 4, FIRST_DAY);
        String otherId = FixOrderId.format(FIRST_DAY, 1, 4);

        assertThat(reconcileLog(
                        FILL,
                        formatReport(otherId, FILL_FIELDS),
                        formatReport(ORDER_ID, "17=50|19=2|150=G|32=3|31=20"),
                        formatReport(otherId, "17=B1|19=2|150=H")))
                .isEmpty();
    }

    @Test
    void otherOrderTermsAreABreak() {
        assertThat(reconcileLog(formatReport(ORDER_ID, "17=1|150=0|37=O-1|38=999|44=77"), FILL))
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"38=11", "44=20.01", "59=3", "1=OTHER"})
    void eachDifferentTermIsABreak(String field) {
        String terms = "38=10|44=20|59=0|1=" + JournalScript.ACCOUNT + "|17=1|150=0|37=O-1";

        assertThat(reconcileLog(formatReport(ORDER_ID, terms), FILL)).isEmpty();
        assertThat(reconcileLog(formatReport(ORDER_ID, field + "|" + terms), FILL))
                .containsExactly(Kind.REQUEST_MISMATCH);
    }

    @Test
    void replaceWithOtherTermsOrThatTheJournalLacksIsABreak() {
        String replace = formatReport(REPLACE_ID, "17=3|150=5|38=30|44=20|41=" + ORDER_ID);

        assertThat(reconcileLog(ACCEPTANCE, FILL, replace, replace)).isEmpty();
        assertThat(reconcileLog(ACCEPTANCE, FILL, replace.replace("38=30", "38=31")))
                .containsExactly(Kind.REQUEST_MISMATCH);
        assertThat(reconcileLog(ACCEPTANCE, FILL, replace.replace(REPLACE_ID, FixOrderId.format(FIRST_DAY, 1, 8))))
                .containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void orderThatHasEndedOnlyInTheJournalIsABreak() {
        String acceptance = formatReport(ORDER_ID, "17=1|150=0|39=0|37=O-1");
        String cancel = formatReport(GATEWAY_CANCEL_ID, "17=4|150=4|39=4|37=O-1");

        assertThat(reconcileLog(acceptance, FILL)).containsExactly(Kind.REPORT_MISSING_AT_VENUE);
        assertThat(reconcileLog(acceptance, FILL, cancel, acceptance)).isEmpty();
    }

    @Test
    void orderThatHasEndedOnlyAtTheVenueIsABreak() {
        venue.submitAcceptedOrder(4, 1);
        String otherId = FixOrderId.format(FIRST_DAY, 1, 4);
        String acceptance = formatReport(otherId, "17=5|150=0|39=0|37=O-4");

        assertThat(reconcileLog(ACCEPTANCE, FILL, acceptance)).isEmpty();
        assertThat(reconcileLog(ACCEPTANCE, FILL, acceptance, formatReport(otherId, "17=6|150=4|39=4")))
                .containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
    }

    @Test
    void orderWithoutItsCancelInTheLedgerIsABreak() {
        venue.rows.add(
                0, new LedgerRow().setType(LedgerRowType.LOGON, Reason.NONE).setField(LedgerField.SESSION_ID, 1));
        venue.rows.removeIf(row -> row.getType() == LedgerRowType.CANCELED);

        assertThat(findBreakKinds(ExecutionStatement.readLedger(venue.writeLedger(directory))))
                .containsExactly(Kind.REPORT_MISSING_AT_VENUE);
    }

    @Test
    void messagesOfAGroupThatIsNotReadAreSkipped() {
        String otherFill =
                formatReport(FixOrderId.format(FIRST_DAY, 2, 7), FILL_FIELDS).replace("56=FIRM", "56=FIRM2");
        assertThat(reconcileLog(FILL, otherFill)).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);

        otherGroupCompIds = Set.of("FIRM2");

        assertThat(reconcileLog(FILL, otherFill)).isEmpty();
    }

    @Test
    void csvRowsOfAGroupThatIsNotReadAreSkipped() {
        otherGroupCompIds = Set.of("FIRM2");
        otherPermissions = List.of(new Permission(2, "OTHER"));
        String otherRow = "FILLED,9,XYZ,BUY,4,20," + FixOrderId.format(FIRST_DAY, 2, 7);

        assertThat(reconcileCsv("FILLED,2,XYZ,BUY,4,20,\n" + otherRow)).isEmpty();
    }

    @Test
    void csvRowOfAStrategyOfSeveralGroupsIsAttributedByItsAccount() {
        otherPermissions = List.of(new Permission(1, "OTHER"));
        String orderId = FixOrderId.format(FIRST_DAY, 1, 7);

        assertThat(reconcileExtraRow(orderId, "OTHER")).isEmpty();
        assertThat(reconcileExtraRow("", "OTHER")).isEmpty();
        assertThat(reconcileExtraRow(orderId, JournalScript.ACCOUNT)).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
        assertThat(reconcileExtraRow("", "UNCONFIGURED")).containsExactly(Kind.REPORT_MISSING_IN_JOURNAL);
        assertThat(reconcileExtraRow(orderId, "")).containsExactly(Kind.REPORT_OF_UNKNOWN_GROUP);
        assertThat(reconcileExtraRow("", "")).containsExactly(Kind.REPORT_OF_UNKNOWN_GROUP);
    }

    @Test
    void csvRowOfAnAccountThatHasMovedSinceIsNotSkipped() {
        otherPermissions = selectedPermissions;
        selectedPermissions = List.of(new Permission(2, "OTHER"));

        assertThat(reconcileExtraRow(ORDER_ID, JournalScript.ACCOUNT)).containsExactly(Kind.REPORT_OF_UNKNOWN_GROUP);
        assertThat(reconcileExtraRow("", "OTHER")).containsExactly(Kind.REPORT_OF_UNKNOWN_GROUP);
    }

    @Test
    @ExpectedToFail(
            value = "a permission that is added after the close counts for that day",
            withExceptions = AssertionError.class)
    void csvRowOfAnAccountThatHasArrivedAfterTheCloseIsOfAnUnknownGroup() {
        selectedPermissions = List.of(new Permission(1, JournalScript.ACCOUNT), new Permission(1, "MOVED"));
        otherPermissions = List.of(new Permission(2, "OTHER"));
        venue.closeDay();
        journal.addCommand(new Command.ApplyTopology(new Topology(
                Topology.RULES_VERSION,
                Capacities.DEFAULTS,
                List.of(new Topology.Session(1, 1, "ALPHA")),
                List.of(new Topology.Route(JournalScript.ACCOUNT, 1), new Topology.Route("MOVED", 1)),
                List.of(new Topology.Strategy(1, List.of(JournalScript.ACCOUNT, "MOVED"))),
                Topology.Sharing.SINGLE_GROUP,
                List.of())));

        assertThat(reconcileExtraRow(FixOrderId.format(FIRST_DAY, 1, 7), "MOVED"))
                .containsExactly(Kind.REPORT_OF_UNKNOWN_GROUP);
    }

    /** The first run saves a checkpoint, from which the second one starts. */
    @Test
    void csvBustOfAnotherGroupsEarlierOrderIsSkipped() {
        otherPermissions = List.of(new Permission(2, "OTHER"));
        selectSecondDay();
        String bust = "BUSTED,9,XYZ,BUY,4,20," + FixOrderId.format(FIRST_DAY, 2, 7);

        assertThat(reconcileCsv(bust)).isEmpty();
        assertThat(reconcileCsv(bust)).isEmpty();
    }

    private List<Kind> reconcileExtraRow(String clOrdId, String account) {
        Path file = directory.resolve("executions.csv");
        TextFiles.write(
                file,
                "execution_id,symbol,side,quantity,price,cl_ord_id,account\n2,XYZ,BUY,4,20,,\n9,XYZ,BUY,4,20,%s,%s"
                        .formatted(clOrdId, account));
        return findBreakKinds(createStatement().addCsvFile(file));
    }

    private static String formatReport(String clOrdId, String fields) {
        return "8=FIX.4.4|9=0|35=8|56=FIRM|11=" + clOrdId + "|55=XYZ|54=1|" + fields + "|10=000|";
    }

    private void selectSecondDay() {
        venue.startNextDay();
        selectedDay = SECOND_DAY;
    }

    private List<Kind> reconcileLog(String... lines) {
        Path file = directory.resolve("venue.log");
        TextFiles.write(file, String.join("\n", lines));
        return findBreakKinds(createStatement().addFixLogs(List.of(file)));
    }

    private List<Kind> reconcileCsv(String row) {
        return reconcileCsv(createStatement(), row);
    }

    private List<Kind> reconcileCsv(ExecutionStatement statement, String row) {
        Path file = directory.resolve("executions.csv");
        TextFiles.write(file, "type,execution_id,symbol,side,quantity,price,cl_ord_id\n" + row);
        return findBreakKinds(statement.addCsvFile(file));
    }

    private ExecutionStatement createStatement() {
        return new ExecutionStatement("ALPHA", Map.of())
                .setOtherGroupCompIds(otherGroupCompIds)
                .setPermissions(selectedPermissions, otherPermissions);
    }

    private List<Kind> findBreakKinds(ExecutionStatement statement) {
        return Reconciliation.run(
                        journal.writeJournal(),
                        List.of(),
                        List.of(statement.setConstantAccount(hasConstantAccount)),
                        JournalScript.createOptions(selectedDay, checkpoints),
                        name -> true,
                        true)
                .getBreaks()
                .stream()
                .map(Break::kind)
                .toList();
    }
}
