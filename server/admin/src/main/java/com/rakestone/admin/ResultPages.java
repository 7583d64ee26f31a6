package com.rakestone.admin;

import com.rakestone.engine.api.ResultData;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Joins the pages of a query's answer. */
final class ResultPages {
    private ResultPages() {}

    /** {@code pages} has at least one element, and all have the same type. */
    static ResultData joinPages(List<ResultData> pages) {
        ResultData lastPage = pages.get(pages.size() - 1);
        if (lastPage instanceof ResultData.LimitRows) {
            return new ResultData.LimitRows(joinRows(pages, page -> ((ResultData.LimitRows) page).rows()));
        } else if (lastPage instanceof ResultData.BookedPositions) {
            return new ResultData.BookedPositions(joinRows(pages, page -> ((ResultData.BookedPositions) page).rows()));
        } else if (lastPage instanceof ResultData.OrderRows) {
            return new ResultData.OrderRows(joinRows(pages, page -> ((ResultData.OrderRows) page).rows()));
        } else if (lastPage instanceof ResultData.SymbolRows) {
            return new ResultData.SymbolRows(joinRows(pages, page -> ((ResultData.SymbolRows) page).rows()));
        } else if (lastPage instanceof ResultData.Allocations allocations) {
            return new ResultData.Allocations(
                    joinRows(pages, page -> ((ResultData.Allocations) page).rows()), allocations.summary());
        }
        return new ResultData.Exposures(joinRows(pages, page -> ((ResultData.Exposures) page).accounts()).stream()
                .collect(Collectors.groupingBy(
                        ResultData.AccountExposure::account, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(ResultPages::joinAccount)
                .toList());
    }

    private static ResultData.AccountExposure joinAccount(List<ResultData.AccountExposure> parts) {
        ResultData.AccountExposure first = parts.get(0);
        return new ResultData.AccountExposure(
                first.account(),
                first.workingNotional(),
                first.filledNotional(),
                first.maxGrossNotional(),
                first.ordersInLastSecond(),
                first.maxOrdersPerSecond(),
                first.isOverLimit(),
                joinRows(parts, ResultData.AccountExposure::positions),
                first.openNotional());
    }

    private static <P, R> List<R> joinRows(List<P> parts, Function<P, List<R>> getRows) {
        return parts.stream().map(getRows).flatMap(List::stream).toList();
    }
}
