package com.rakestone.engine.state;

import static com.rakestone.engine.state.SessionTable.BACKLOG_COUNT;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.KeyedTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.engine.table.SmallTable;
import com.rakestone.engine.table.TableSet;
import org.agrona.collections.LongLongConsumer;

/**
 * The requests that wait for their session's throttle, before they get a number in the {@link RequestTable}. Each strategy
 * has a queue at the session, and the queues take turns. A queue has two lists: the strategy's own cancels, and then its
 * other requests in their order. The cancels of a cancel-all are among those, so no later order overtakes them.
 */
public final class SessionBacklogs {
    /** A session's queues, plus its orders with a waiting NEW or REPLACE. */
    private static final int MAX_INDEX_ROWS_PER_SESSION = 4096;

    /** The {@link #KIND} of a request that has left the middle of its list. */
    private static final int REMOVED = 0;

    private static final RowLayout REQUEST_LAYOUT = SlotTable.createSlotLayout();
    private static final Column KIND = REQUEST_LAYOUT.addBits("kind", 4);
    private static final Column ORDER = REQUEST_LAYOUT.addRowNumber("order");
    private static final Column NEXT_ROW = REQUEST_LAYOUT.addRowNumber("next_row");

    /** CANCEL: the client order ID. Otherwise the order's next row in the high half, and a replace's alias in the low. */
    private static final Column ARGUMENT = REQUEST_LAYOUT.addLong("argument");

    // Keyed by the session ID and the strategy ID.
    private static final RowLayout QUEUE_LAYOUT = KeyedTable.createKeyedLayout();
    private static final Column NEXT_QUEUE = QUEUE_LAYOUT.addRowNumber("next_queue");
    private static final Column LENGTH = QUEUE_LAYOUT.addBits("length", Integer.SIZE);
    private static final Column ADMISSION_COUNT = QUEUE_LAYOUT.addBits("admission_count", Integer.SIZE);

    // The rows that have entered and left CANCELS since the queue was added.
    private static final Column ADDED_CANCEL_COUNT = QUEUE_LAYOUT.addBits("added_cancel_count", Integer.SIZE);
    private static final Column SENT_CANCEL_COUNT = QUEUE_LAYOUT.addBits("sent_cancel_count", Integer.SIZE);

    private static final RowList CANCELS =
            new RowList(QUEUE_LAYOUT.addRowNumber("first_cancel"), QUEUE_LAYOUT.addRowNumber("last_cancel"));
    private static final RowList OTHERS =
            new RowList(QUEUE_LAYOUT.addRowNumber("first_row"), QUEUE_LAYOUT.addRowNumber("last_row"));

    // Keyed by the order's row: its NEW and REPLACE requests in OTHERS.
    private static final RowLayout CHAIN_LAYOUT = KeyedTable.createKeyedLayout();
    private static final Column FIRST_OF_ORDER = CHAIN_LAYOUT.addRowNumber("first_row");
    private static final Column LAST_OF_ORDER = CHAIN_LAYOUT.addRowNumber("last_row");
    private static final Column NEW_ARGUMENT = CHAIN_LAYOUT.addLong("new_argument");

    /** The journal times of the chain's first and last request. A later first request takes the time of the last. */
    private static final Column FIRST_TIME_NS = CHAIN_LAYOUT.addLong("first_time_ns");

    private static final Column LAST_TIME_NS = CHAIN_LAYOUT.addLong("last_time_ns");

    /** The queue's ADDED_CANCEL_COUNT at the chain's last request, which must not overtake those cancels. */
    private static final Column EARLIER_CANCEL_COUNT = CHAIN_LAYOUT.addBits("earlier_cancel_count", Integer.SIZE);

    // By session ID.
    private static final RowLayout SESSION_LAYOUT = new RowLayout();

    /** The queues form a circular list, in which the one after this has the next turn. */
    private static final Column LAST_QUEUE = SESSION_LAYOUT.addRowNumber("last_queue");

    private static final Column QUEUE_COUNT = SESSION_LAYOUT.addBits("queue_count", Integer.SIZE);
    private static final Column CHAIN_COUNT = SESSION_LAYOUT.addBits("chain_count", Integer.SIZE);

    /** The journal time from which the throttle has room for the next request. */
    private static final Column RELEASE_TIME_NS = SESSION_LAYOUT.addLong("release_time_ns");

    private record RowList(Column first, Column last) {}

    /** The arguments are the columns of the {@link RequestTable}. */
    @FunctionalInterface
    public interface RequestPredicate {
        boolean test(int kind, int order, long argument);
    }

    private static final class RequestRows extends SlotTable {
        RequestRows() {
            super(REQUEST_LAYOUT, 0);
        }

        int insertRow() {
            return allocateRow();
        }

        void deleteRow(int row) {
            freeRow(row);
        }
    }

    private final RequestRows rows = new RequestRows();
    private final KeyedTable queues = new KeyedTable(QUEUE_LAYOUT, 0);
    private final KeyedTable chains = new KeyedTable(CHAIN_LAYOUT, 0);
    private final SmallTable backlogs = new SmallTable(SESSION_LAYOUT, 0);
    private final SessionTable sessions;
    private final RequestTable requests;
    private final GroupTable group;

    SessionBacklogs(SessionTable sessions, RequestTable requests, GroupTable group) {
        this.sessions = sessions;
        this.requests = requests;
        this.group = group;
    }

    void addTables(TableSet tables) {
        tables.addTable("backlog_requests", rows)
                .addTable("backlog_queues", queues)
                .addTable("backlog_orders", chains)
                .addTable("backlog_sessions", backlogs);
    }

    long computeMaxBytes(int maxOpenOrders, int sessionCount) {
        return computeMaxRowCount(maxOpenOrders) * rows.getBytesPerRow()
                + (long) sessionCount
                        * MAX_INDEX_ROWS_PER_SESSION
                        * Math.max(queues.getBytesPerRow(), chains.getBytesPerRow());
    }

    private static long computeMaxRowCount(long maxOpenOrders) {
        return MAX_INDEX_ROWS_PER_SESSION + maxOpenOrders / 2;
    }

    public boolean hasRequests(int sessionId) {
        return sessions.isSet(sessionId, BACKLOG_COUNT);
    }

    /** Returns 0 before the session's first backlog. */
    public long getReleaseTimeNs(int sessionId) {
        return sessionId < backlogs.getRowLimit() ? backlogs.get(sessionId, RELEASE_TIME_NS) : 0;
    }

    public void setReleaseTimeNs(int sessionId, long timeNs) {
        backlogs.ensureRow(sessionId);
        backlogs.set(sessionId, RELEASE_TIME_NS, timeNs);
    }

    /** Returns at most how many of the waiting requests would precede the strategy's next order. */
    public long countPrecedingRequests(int sessionId, int strategyId) {
        if (!hasRequests(sessionId)) {
            return 0;
        }
        long ownCount = queues.get(queues.findRow(sessionId, strategyId), LENGTH);
        return Math.min(sessions.get(sessionId, BACKLOG_COUNT), (ownCount + 1) * backlogs.get(sessionId, QUEUE_COUNT));
    }

    /** Returns the length of the strategy's queue if that has a new order or a replace; otherwise 0. */
    public long getLengthWithAdmission(int sessionId, int strategyId) {
        int queue = queues.findRow(sessionId, strategyId);
        return queues.isSet(queue, ADMISSION_COUNT) ? queues.get(queue, LENGTH) : 0;
    }

    /** Passes the order and the client order ID of each of the strategy's own cancels. */
    public void forEachOwnCancel(int sessionId, int strategyId, LongLongConsumer action) {
        int queue = queues.findRow(sessionId, strategyId);
        for (int row = queues.getInt(queue, CANCELS.first); row != NO_ROW; row = rows.getInt(row, NEXT_ROW)) {
            if (rows.get(row, KIND) == RequestTable.CANCEL) {
                action.accept(rows.get(row, ORDER), rows.get(row, ARGUMENT));
            }
        }
    }

    /** Counts the matching requests. The argument of a NEW or a REPLACE is undefined. */
    public long countRequests(int sessionId, RequestPredicate isCounted) {
        if (!hasRequests(sessionId)) {
            return 0;
        }
        long requestCount = 0;
        int queue = getNextQueue(sessionId);
        for (long count = backlogs.get(sessionId, QUEUE_COUNT); count > 0; count--) {
            requestCount += countRequests(queue, CANCELS, isCounted) + countRequests(queue, OTHERS, isCounted);
            queue = queues.getInt(queue, NEXT_QUEUE);
        }
        return requestCount;
    }

    private long countRequests(int queue, RowList list, RequestPredicate isCounted) {
        long count = 0;
        for (int row = queues.getInt(queue, list.first); row != NO_ROW; row = rows.getInt(row, NEXT_ROW)) {
            int kind = rows.getInt(row, KIND);
            count += kind != REMOVED && isCounted.test(kind, rows.getInt(row, ORDER), rows.get(row, ARGUMENT)) ? 1 : 0;
        }
        return count;
    }

    /** If the tables are full, the strategy's oldest requests get their numbers out of turn. */
    public void addRequest(int sessionId, int strategyId, int kind, int order, long argument, long timeNs) {
        backlogs.ensureRow(sessionId);
        int queue = queues.findRow(sessionId, strategyId);
        int chain = chains.findRow(0, order);
        if (kind == RequestTable.CANCEL && rows.get(chains.getInt(chain, FIRST_OF_ORDER), KIND) == RequestTable.NEW) {
            // The order ends unsent once it has a number, and uses no throttle.
            numberChain(queue, chain);
            requests.enqueueRequest(sessionId, kind, order, argument);
        } else if (queue == NO_ROW && isFull(sessionId)) {
            requests.enqueueRequest(sessionId, kind, order, argument);
        } else {
            queue = queue == NO_ROW ? addQueue(sessionId, strategyId) : queue;
            if (kind == RequestTable.CANCEL) {
                appendCancel(queue, chain, order, argument);
            } else {
                appendToChain(queue, chain, kind, order, argument, timeNs);
            }
            while (isFull(sessionId) && queues.isSet(queue, LENGTH)) {
                numberFirstRequest(queue, selectList(queue));
            }
        }
        deleteQueuesIfEmpty(sessionId);
    }

    /**
     * Numbers the first request of the queue whose turn it is. The session must have a backlog. A queue keeps its turn
     * while it starts with an order or a replace from before {@code overdueTimeNs}, which then also precedes the
     * strategy's later cancels.
     */
    public void numberNextRequest(int sessionId, long overdueTimeNs) {
        int queue = getNextQueue(sessionId);
        for (; !queues.isSet(queue, LENGTH); queue = getNextQueue(sessionId)) {
            deleteNextQueue(sessionId);
        }
        numberFirstRequest(queue, passesCancels(queue, overdueTimeNs) ? OTHERS : selectList(queue));
        if (!queues.isSet(queue, LENGTH)) {
            deleteNextQueue(sessionId);
        } else if (!queues.isSet(queue, ADMISSION_COUNT) || !isOverdue(queue, overdueTimeNs)) {
            backlogs.set(sessionId, LAST_QUEUE, queue);
        }
        deleteQueuesIfEmpty(sessionId);
    }

    private RowList selectList(int queue) {
        return queues.isSet(queue, CANCELS.first) ? CANCELS : OTHERS;
    }

    private boolean passesCancels(int queue, long overdueTimeNs) {
        if (!queues.isSet(queue, ADMISSION_COUNT) || !isOverdue(queue, overdueTimeNs)) {
            return false;
        }
        int chain = chains.findRow(0, rows.get(findFirstRow(queue, OTHERS), ORDER));
        // The difference is right after either count has wrapped around.
        return queues.getInt(queue, SENT_CANCEL_COUNT) - chains.getInt(chain, EARLIER_CANCEL_COUNT) >= 0;
    }

    private boolean isOverdue(int queue, long overdueTimeNs) {
        int row = findFirstRow(queue, OTHERS);
        return rows.get(row, KIND) != RequestTable.CANCEL
                && chains.get(chains.findRow(0, rows.get(row, ORDER)), FIRST_TIME_NS) < overdueTimeNs;
    }

    /** Precedes the procedures that must find every request of a session in the {@link RequestTable}. */
    public void numberAllRequests(int sessionId) {
        while (hasRequests(sessionId)) {
            numberNextRequest(sessionId, 0);
        }
    }

    /**
     * Numbers, out of turn, each order's oldest NEW or REPLACE that {@code isSelected} matches. A NEW takes its order's
     * replaces with it.
     */
    public void numberSelectedRequests(int sessionId, RequestPredicate isSelected) {
        if (!hasRequests(sessionId)) {
            return;
        }
        int queue = getNextQueue(sessionId);
        for (long count = backlogs.get(sessionId, QUEUE_COUNT); count > 0; count--) {
            for (int row = queues.getInt(queue, OTHERS.first);
                    row != NO_ROW && queues.isSet(queue, ADMISSION_COUNT);
                    row = rows.getInt(row, NEXT_ROW)) {
                int kind = rows.getInt(row, KIND);
                int order = rows.getInt(row, ORDER);
                int chain =
                        kind == RequestTable.NEW || kind == RequestTable.REPLACE ? chains.findRow(0, order) : NO_ROW;
                if (chains.get(chain, FIRST_OF_ORDER) != row
                        || !isSelected.test(kind, order, getChainArgument(chain))) {
                    continue;
                }
                if (kind == RequestTable.NEW) {
                    numberChain(queue, chain);
                } else {
                    numberFirstOfChain(queue, chain);
                }
            }
            queue = queues.getInt(queue, NEXT_QUEUE);
        }
        deleteQueuesIfEmpty(sessionId);
    }

    private boolean isFull(int sessionId) {
        return rows.size() >= computeMaxRowCount(group.get(GroupTable.MAX_OPEN_ORDERS))
                || backlogs.get(sessionId, QUEUE_COUNT) + backlogs.get(sessionId, CHAIN_COUNT)
                        >= MAX_INDEX_ROWS_PER_SESSION;
    }

    private void appendCancel(int queue, int chain, int order, long clientOrderId) {
        if (clientOrderId == 0) {
            appendRow(queue, OTHERS, RequestTable.CANCEL, order, 0);
        } else {
            // The cancel names the order's latest replace, so the waiting ones go first too.
            while (chains.isAllocated(chain)) {
                appendRow(queue, CANCELS, RequestTable.REPLACE, order, getChainArgument(chain));
                removeFirstOfChain(queue, chain);
            }
            appendRow(queue, CANCELS, RequestTable.CANCEL, order, clientOrderId);
        }
    }

    private void appendToChain(int queue, int existingChain, int kind, int order, long argument, long timeNs) {
        int row = appendRow(queue, OTHERS, kind, order, kind == RequestTable.NEW ? 0 : argument);
        queues.add(queue, ADMISSION_COUNT, 1);
        int chain = existingChain;
        if (chain == NO_ROW) {
            chain = chains.insertRow(0, order);
            backlogs.add(getSessionId(queue), CHAIN_COUNT, 1);
            chains.set(chain, FIRST_OF_ORDER, row);
            chains.set(chain, NEW_ARGUMENT, argument);
            chains.set(chain, FIRST_TIME_NS, timeNs);
        } else {
            rows.add(chains.getInt(chain, LAST_OF_ORDER), ARGUMENT, (long) row << Integer.SIZE);
        }
        chains.set(chain, LAST_OF_ORDER, row);
        chains.set(chain, LAST_TIME_NS, timeNs);
        chains.set(chain, EARLIER_CANCEL_COUNT, queues.get(queue, ADDED_CANCEL_COUNT));
    }

    private int appendRow(int queue, RowList list, int kind, int order, long argument) {
        int row = rows.insertRow();
        rows.set(row, KIND, kind);
        rows.set(row, ORDER, order);
        rows.set(row, ARGUMENT, argument);
        if (queues.isSet(queue, list.first)) {
            rows.set(queues.getInt(queue, list.last), NEXT_ROW, row);
        } else {
            queues.set(queue, list.first, row);
        }
        queues.set(queue, list.last, row);
        queues.add(queue, ADDED_CANCEL_COUNT, list.equals(CANCELS) ? 1 : 0);
        countRequest(queue, 1);
        return row;
    }

    private void numberFirstRequest(int queue, RowList list) {
        int row = findFirstRow(queue, list);
        int kind = rows.getInt(row, KIND);
        if (kind == RequestTable.CANCEL || list.equals(CANCELS)) {
            requests.enqueueRequest(getSessionId(queue), kind, rows.getInt(row, ORDER), rows.get(row, ARGUMENT));
            countRequest(queue, -1);
        } else {
            numberFirstOfChain(queue, chains.findRow(0, rows.get(row, ORDER)));
        }
        deleteFirstRow(queue, list);
    }

    /** The list must have a request. */
    private int findFirstRow(int queue, RowList list) {
        while (rows.get(queues.getInt(queue, list.first), KIND) == REMOVED) {
            deleteFirstRow(queue, list);
        }
        return queues.getInt(queue, list.first);
    }

    private void numberChain(int queue, int chain) {
        while (chains.isAllocated(chain)) {
            numberFirstOfChain(queue, chain);
        }
    }

    private void numberFirstOfChain(int queue, int chain) {
        int row = chains.getInt(chain, FIRST_OF_ORDER);
        requests.enqueueRequest(
                getSessionId(queue), rows.getInt(row, KIND), rows.getInt(row, ORDER), getChainArgument(chain));
        removeFirstOfChain(queue, chain);
    }

    /** Returns the {@link RequestTable#ARGUMENT} of the chain's first request. */
    private long getChainArgument(int chain) {
        int row = chains.getInt(chain, FIRST_OF_ORDER);
        return rows.get(row, KIND) == RequestTable.NEW ? chains.get(chain, NEW_ARGUMENT) : rows.getInt(row, ARGUMENT);
    }

    private void removeFirstOfChain(int queue, int chain) {
        int row = chains.getInt(chain, FIRST_OF_ORDER);
        long nextRow = rows.get(row, ARGUMENT) >>> Integer.SIZE;
        rows.set(row, KIND, REMOVED);
        queues.add(queue, ADMISSION_COUNT, -1);
        countRequest(queue, -1);
        if (nextRow == NO_ROW) {
            chains.deleteRow(chain);
            backlogs.add(getSessionId(queue), CHAIN_COUNT, -1);
        } else {
            chains.set(chain, FIRST_OF_ORDER, nextRow);
            chains.set(chain, FIRST_TIME_NS, chains.get(chain, LAST_TIME_NS));
        }
    }

    private void deleteFirstRow(int queue, RowList list) {
        int row = queues.getInt(queue, list.first);
        queues.set(queue, list.first, rows.get(row, NEXT_ROW));
        queues.add(queue, SENT_CANCEL_COUNT, list.equals(CANCELS) ? 1 : 0);
        rows.deleteRow(row);
    }

    private void countRequest(int queue, int increment) {
        queues.add(queue, LENGTH, increment);
        sessions.add(getSessionId(queue), BACKLOG_COUNT, increment);
    }

    /** A new queue has the last turn. */
    private int addQueue(int sessionId, int strategyId) {
        int queue = queues.insertRow(sessionId, strategyId);
        int lastQueue = backlogs.isSet(sessionId, QUEUE_COUNT) ? backlogs.getInt(sessionId, LAST_QUEUE) : queue;
        queues.set(queue, NEXT_QUEUE, queues.get(lastQueue, NEXT_QUEUE));
        queues.set(lastQueue, NEXT_QUEUE, queue);
        backlogs.set(sessionId, LAST_QUEUE, queue);
        backlogs.add(sessionId, QUEUE_COUNT, 1);
        return queue;
    }

    private int getNextQueue(int sessionId) {
        return queues.getInt(backlogs.getInt(sessionId, LAST_QUEUE), NEXT_QUEUE);
    }

    /** That queue must have only removed requests. */
    private void deleteNextQueue(int sessionId) {
        int queue = getNextQueue(sessionId);
        while (queues.isSet(queue, OTHERS.first)) {
            deleteFirstRow(queue, OTHERS);
        }
        queues.set(backlogs.getInt(sessionId, LAST_QUEUE), NEXT_QUEUE, queues.get(queue, NEXT_QUEUE));
        queues.deleteRow(queue);
        backlogs.add(sessionId, QUEUE_COUNT, -1);
    }

    private void deleteQueuesIfEmpty(int sessionId) {
        while (!hasRequests(sessionId) && backlogs.isSet(sessionId, QUEUE_COUNT)) {
            deleteNextQueue(sessionId);
        }
    }

    private int getSessionId(int queue) {
        return queues.getInt(queue, KeyedTable.OWNER);
    }
}
