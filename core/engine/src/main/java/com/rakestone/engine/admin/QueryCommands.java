package com.rakestone.engine.admin;

import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the commands that only read the state. A retry reads it again. */
final class QueryCommands {
    private final State state;
    private final Queries queries;
    private final HaltCommands halts;
    private final CutoffCommands cutoffs;

    QueryCommands(EngineServices services, Queries queries, HaltCommands halts) {
        state = services.state();
        cutoffs = new CutoffCommands(services);
        this.queries = queries;
        this.halts = halts;
    }

    /** Returns null if the command is not a query. */
    @Nullable
    ResultData answerQuery(CommandEntryDecoder entry) {
        return switch (entry.type()) {
            case QUERY_EXPOSURE -> answerPage(entry, false, queries::getExposures);
            case QUERY_POSITIONS -> answerPage(entry, true, queries::getExposures);
            case QUERY_LIMITS -> answerPage(entry, true, queries::getLimits);
            case QUERY_LIMIT_HISTORY -> queries.getLimitHistory(entry.targetName());
            case QUERY_ALLOCATIONS -> answerPage(entry, false, page -> queries.getAllocations(page, false));
            case QUERY_SYMBOL_ALLOCATIONS -> answerPage(entry, true, page -> queries.getAllocations(page, true));
            case QUERY_OPEN_ORDERS -> halts.findOpenOrders(entry);
            case QUERY_ORDERS ->
                new ListQueries(state)
                        .listOrders(entry.scope(), halts.resolveTargetId(entry), entry.minKeyGeneration());
            case QUERY_SYMBOLS -> new ListQueries(state).listSymbols(entry.targetName(), entry.targetId());
            case QUERY_TOPOLOGY -> new ResultData.CurrentTopology(queries.getTopology());
            case QUERY_ACCOUNT_COPY -> new ReleasedAccounts(state).describeCopy(entry.targetName());
            case QUERY_TRANSFERS -> queries.getTransfers(entry.targetId());
            case QUERY_BOOKED_TRANSFER ->
                new ResultData.BookedTransfer(
                        new TransferView(state)
                                .isTransferBooked(AccountMoveCommands.parseTransferId(entry.targetName())),
                        state.formerCommands.hasForgottenIds());
            case QUERY_GROUP_STATE -> queries.getGroupState();
            case QUERY_BOOKED_POSITIONS -> answerPage(entry, true, queries::getBookedPositions);
            case QUERY_LATER_EXECUTIONS -> cutoffs.listLaterExecutions(entry.targetName());
            default -> null;
        };
    }

    private ResultData answerPage(
            CommandEntryDecoder entry, boolean includesPositions, Function<AccountPage, ResultData> query) {
        AccountPage page = AccountPage.selectPage(state, entry.targetName(), includesPositions, entry.targetId());
        ResultData rows = query.apply(page);
        if (page.nextCursor() > 0) {
            // The next page starts at this row, which must not be reused for another account meanwhile.
            state.positions.retainPosition(page.nextCursor());
        }
        return page.nextCursor() == 0 ? rows : new ResultData.Page(rows, page.nextCursor());
    }
}
