package com.rakestone.ouchvenue;

import com.rakestone.venue.Throttle;
import com.rakestone.venue.book.OrderBook;
import com.rakestone.venue.ledger.Ledger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The state that OUCH adds to the book: accounts, UserRefNums and report sequences. It follows from the reports alone. A
 * report is stored in the ledger and then applied, and a restart applies the stored reports with the same code.
 */
final class SessionState {
    /** An Order Reference Number is a counter above the order's index in the book, so a report restores the link. */
    private static final int BOOK_INDEX_BITS = Integer.bitCount(OrderBook.MAX_ORDER_COUNT);

    final OrderDirectory directory;

    private final Int2ObjectHashMap<OuchAccount> accounts = new Int2ObjectHashMap<>();
    private final List<OuchAccount> accountList = new ArrayList<>();
    private final List<OuchAccount> uncommittedAccounts = new ArrayList<>();
    private final Appendage options = new Appendage();
    private final OuchVenueOptions venueOptions;
    private final Ledger ledger;
    private final long startTimeNs;
    private long reportCount;

    SessionState(OuchVenueOptions venueOptions, Ledger ledger, long startTimeNs) {
        this.venueOptions = venueOptions;
        this.ledger = ledger;
        this.startTimeNs = startTimeNs;
        directory = new OrderDirectory(venueOptions.sizes());
    }

    /** An account exists from its first use, because the ledger can have one that the options no longer have. */
    OuchAccount getAccount(int sessionId) {
        OuchAccount account = accounts.get(sessionId);
        if (account == null) {
            account = new OuchAccount(
                    sessionId,
                    new Throttle(venueOptions.venueSwitches().maxRequestsPerSecond(), startTimeNs),
                    venueOptions.sizes().historyCapacity());
            accounts.put(sessionId, account);
            accountList.add(account);
        }
        return account;
    }

    List<OuchAccount> getAccounts() {
        return accountList;
    }

    /** Returns a number for the next report that no other report has. */
    long createOrderReference(int bookIndex) {
        return ((reportCount + 1) << BOOK_INDEX_BITS) | bookIndex;
    }

    void recordReport(int sessionId, ByteBuffer report) {
        ledger.appendMessage(sessionId, report);
        applyReport(sessionId, report, ledger.getBlockOffset());
    }

    /** {@code report} starts at index 0. */
    void applyReport(int sessionId, ByteBuffer report, long blockOffset) {
        OuchAccount account = getAccount(sessionId);
        account.log.addReport(report, blockOffset);
        reportCount++;
        if (!account.hasUncommittedReports) {
            account.hasUncommittedReports = true;
            uncommittedAccounts.add(account);
        }
        switch (report.get(0)) {
            case 'A' -> applyAccepted(account, report);
            case 'U' -> applyReplaced(account, report);
            case 'J', 'X' -> account.consumeUserRefNum(Request.getUnsignedInt(report, 9));
            case 'C', 'D', 'E' -> applyDecrement(getOrder(account, report), report);
            case 'M' -> {
                OuchOrder order = getOrder(account, report);
                order.side = report.get(13);
                setOpenQuantity(order, report.getInt(14));
            }
            case 'P' -> getOrder(account, report).isCancelPending = true;
            case 'I' -> getOrder(account, report).hasCancelReject = true;
            default -> {}
        }
    }

    /** Writes the ledger, and only then lets the logins read the new reports. Returns whether anything was written. */
    boolean commitReports() {
        boolean isWritten = ledger.commit();
        for (int index = 0; index < uncommittedAccounts.size(); index++) {
            OuchAccount account = uncommittedAccounts.get(index);
            account.hasUncommittedReports = false;
            account.log.commitReports();
            account.notifyLogins();
        }
        uncommittedAccounts.clear();
        return isWritten;
    }

    private void applyAccepted(OuchAccount account, ByteBuffer report) {
        OuchOrder order = addOrder(account, report, 9, 48);
        order.side = report.get(13);
        order.symbol = report.getLong(18);
        order.capacity = report.get(44);
        order.crossType = report.get(46);
        try {
            options.decode(report, 62, Appendage.ALL_TAGS);
        } catch (MalformedInputException cause) {
            throw new IllegalStateException("the ledger has an invalid Order Accepted message", cause);
        }
        order.firm = (int) options.getValue(Appendage.FIRM, Appendage.DEFAULT_FIRM);
        order.groupId = (char) options.getValue(Appendage.GROUP_ID, 0);
        startOrder(order, report.getLong(36), report.getInt(14), report.get(47));
    }

    private void applyReplaced(OuchAccount account, ByteBuffer report) {
        OuchOrder previous = getOrder(account, report);
        OuchOrder order = addOrder(account, report, 13, 52);
        order.copyChainFrom(previous);
        directory.endOrder(previous);
        startOrder(order, report.getLong(40), report.getInt(18), report.get(51));
    }

    private void applyDecrement(OuchOrder order, ByteBuffer report) {
        int decrement = report.getInt(13);
        order.preventedQuantity += report.get(0) == 'D' ? decrement : 0;
        setOpenQuantity(order, order.openQuantity - decrement);
    }

    private OuchOrder addOrder(OuchAccount account, ByteBuffer report, int userRefNumOffset, int clOrdIdOffset) {
        long userRefNum = Request.getUnsignedInt(report, userRefNumOffset);
        account.consumeUserRefNum(userRefNum);
        OuchOrder order = directory.addOrder(account.sessionId, userRefNum);
        order.clOrdId.decode(report, clOrdIdOffset, userRefNum);
        return order;
    }

    private void startOrder(OuchOrder order, long orderReference, int quantity, byte orderState) {
        directory.bindOrder(order, (int) orderReference & OrderBook.MAX_ORDER_COUNT);
        setOpenQuantity(order, orderState == ReportWriter.ORDER_DEAD ? 0 : quantity);
    }

    private void setOpenQuantity(OuchOrder order, int openQuantity) {
        order.openQuantity = openQuantity;
        if (openQuantity == 0) {
            directory.endOrder(order);
        }
    }

    private OuchOrder getOrder(OuchAccount account, ByteBuffer report) {
        return Objects.requireNonNull(directory.findOrder(account.sessionId, Request.getUnsignedInt(report, 9)));
    }
}
