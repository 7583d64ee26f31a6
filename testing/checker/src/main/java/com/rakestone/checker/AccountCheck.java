package com.rakestone.checker;

import com.rakestone.checker.ExposureCheck.Scope;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.reference.ExposureAmounts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;

/** Runs the checks of one account that span strategies, venues and groups. */
final class AccountCheck {
    private final RunContext run;
    private final String account;
    private final JoinOutput.AccountStreams streams;

    AccountCheck(RunContext run, String account, JoinOutput.AccountStreams streams) {
        this.run = run;
        this.account = account;
        this.streams = streams;
    }

    /** Returns tasks that may run concurrently. */
    List<Runnable> createTasks(LongAdder falseDenialCount) {
        List<Runnable> tasks = new ArrayList<>();
        boolean spansGroups = streams.journalsByGroup().size() > 1;
        Scope scope = spansGroups ? Scope.ONE_OF_SEVERAL_JOURNALS : Scope.ONLY_JOURNAL;
        for (List<StrategyStream> journal : streams.journalsByGroup().values()) {
            tasks.add(() -> new ExposureCheck(run, account, scope).checkStreams(journal));
            if (run.hasSelfTradePrevention) {
                tasks.add(() -> new SelfTradeCheck(run, account).checkJournal(journal));
            }
            tasks.add(() -> mergeAcks(
                    journal, ExposureChange.ORDERING_KEY_COLUMN, new RateCheck(run, account)::checkJournalTime));
        }
        if (spansGroups && run.metadata.commonClock()) {
            List<StrategyStream> journals = streams.listJournals();
            tasks.add(() -> mergeAcks(
                    journals, ExposureChange.LATEST_TIME_COLUMN, new RateCheck(run, account)::checkCommonTime));
        }
        if (run.metadata.commonClock() && !streams.denials().isEmpty()) {
            tasks.add(() -> falseDenialCount.add(
                    new FalseDenialCounter(run, account).countFalseDenials(streams.denials(), streams.listJournals())));
        }
        if (run.hasLedgers) {
            tasks.add(this::checkLedgers);
        }
        return tasks;
    }

    private static void mergeAcks(List<StrategyStream> journals, int keyColumn, ObjIntConsumer<Admission> consumer) {
        ExposureChange.mergeChanges(journals, keyColumn, (change, strategyId) -> {
            if (change.isAdmission()) {
                consumer.accept(change.admission, strategyId);
            }
        });
    }

    private void checkLedgers() {
        Scope scope = run.hasArrivalTimes ? Scope.LEDGERS : Scope.LEDGER_ENDS;
        ExposureTotals ledgers = new ExposureCheck(run, account, scope).checkStreams(streams.ledgers());
        List<ExposureAmounts> reported = run.metadata.gatewayExposure();
        if (reported != null) {
            compareTotals(sumReportedExposure(reported), ledgers);
        }
    }

    private ExposureTotals sumReportedExposure(List<ExposureAmounts> reported) {
        ExposureTotals totals = new ExposureTotals();
        for (ExposureAmounts exposure : reported) {
            if (exposure.account().equals(account)) {
                totals.workingNotional += exposure.workingNotional();
                totals.filledNotional += exposure.filledNotional();
                exposure.symbols()
                        .forEach(symbol -> totals.getQuantities(run.names.internName(symbol.symbol()))
                                .addAmounts(symbol.position(), symbol.workingBuys(), symbol.workingSells()));
            }
        }
        return totals;
    }

    private void compareTotals(ExposureTotals gateway, ExposureTotals ledgers) {
        compareAmounts(
                "working notional",
                Prices.toDecimal(gateway.workingNotional),
                Prices.toDecimal(ledgers.workingNotional));
        compareAmounts(
                "filled notional", Prices.toDecimal(gateway.filledNotional), Prices.toDecimal(ledgers.filledNotional));
        Set<Integer> symbolIds = new HashSet<>(gateway.quantitiesBySymbolId.keySet());
        symbolIds.addAll(ledgers.quantitiesBySymbolId.keySet());
        for (int symbolId : symbolIds) {
            String symbol = run.names.getName(symbolId);
            ExposureTotals.Quantities reported = gateway.getQuantities(symbolId);
            ExposureTotals.Quantities expected = ledgers.getQuantities(symbolId);
            compareAmounts(symbol + " position", reported.position, expected.position);
            compareAmounts(symbol + " working buys", reported.workingBuys, expected.workingBuys);
            compareAmounts(symbol + " working sells", reported.workingSells, expected.workingSells);
        }
    }

    private void compareAmounts(String name, Number gateway, Number ledgers) {
        if (!gateway.equals(ledgers)) {
            run.violations.addViolation(
                    Check.EXPOSURE_MISMATCH,
                    0,
                    0,
                    "account " + account + ": " + name + " is " + gateway + " at the gateway, but " + ledgers
                            + " in the ledgers");
        }
    }
}
