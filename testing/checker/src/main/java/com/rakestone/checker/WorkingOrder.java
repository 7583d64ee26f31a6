package com.rakestone.checker;

import java.util.ArrayList;
import java.util.List;

/** The quantity and valuation of an open order: the largest remaining quantity at the highest price of its versions. */
final class WorkingOrder {
    private final List<Request> pendingReplaces = new ArrayList<>(0);
    private Request liveVersion;

    /** That of {@link #liveVersion}, unless the venue has lowered it. */
    private long liveQuantity;

    private long filledQuantity;
    private boolean isEnded;

    WorkingOrder(Request newRequest) {
        liveVersion = newRequest;
        liveQuantity = newRequest.quantity;
    }

    boolean isEnded() {
        return isEnded;
    }

    /** Returns whether {@code replace} only lowers the quantity of the newest version. */
    boolean isReducedBy(Request replace) {
        Request newest = pendingReplaces.isEmpty() ? liveVersion : pendingReplaces.get(pendingReplaces.size() - 1);
        return replace.price == newest.price && replace.quantity < newest.quantity;
    }

    void addReplace(Request replace) {
        pendingReplaces.add(replace);
    }

    /** Applies a report that carries the ID of {@code request}. A bust reopens no quantity. */
    void applyReport(Request request, Report report) {
        switch (report.type()) {
            case REJECTED, CANCELED -> isEnded = true;
            case FILLED -> filledQuantity += report.quantity();
            case REPLACE_REJECTED -> pendingReplaces.remove(request);
            case REPLACED -> {
                pendingReplaces.remove(request);
                liveVersion = request;
                liveQuantity = report.quantity() == 0 ? request.quantity : report.quantity();
            }
            default -> {}
        }
        isEnded |= filledQuantity >= liveQuantity;
    }

    long getOpenQuantity() {
        long quantity = liveQuantity;
        for (Request replace : pendingReplaces) {
            quantity = Math.max(quantity, replace.quantity);
        }
        return isEnded ? 0 : Math.max(0, quantity - filledQuantity);
    }

    long getHighestPrice() {
        long price = liveVersion.price;
        for (Request replace : pendingReplaces) {
            price = Math.max(price, replace.price);
        }
        return price;
    }

    long getLowestPrice() {
        return pendingReplaces.stream().mapToLong(replace -> replace.price).reduce(liveVersion.price, Math::min);
    }
}
