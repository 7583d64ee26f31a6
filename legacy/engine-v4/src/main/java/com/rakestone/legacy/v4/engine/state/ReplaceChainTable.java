package com.rakestone.legacy.v4.engine.state;

import com.rakestone.legacy.v4.engine.table.Column;
import com.rakestone.legacy.v4.engine.table.KeyedTable;
import com.rakestone.legacy.v4.engine.table.RowLayout;

/**
 * The IDs of an order's replaces, keyed by (strategy ID, client order ID). A pending alias is a version that the venue
 * has not answered. A settled one was confirmed, rejected or denied, and only remains a valid target.
 * {@link ReplaceChainIndex} writes this table.
 */
public final class ReplaceChainTable extends KeyedTable {
    private static final RowLayout LAYOUT = createKeyedLayout();

    static final Column STRATEGY_ID = OWNER;
    public static final Column CLIENT_ORDER_ID = KEY;
    public static final Column ORDER = LAYOUT.addRowNumber("order");
    public static final Column QUANTITY = LAYOUT.addLong("quantity");
    public static final Column PRICE = LAYOUT.addLong("price");
    public static final Column NEXT_ALIAS = LAYOUT.addRowNumber("next_alias");

    /** With NEXT_ALIAS: the links of the order's list of settled aliases. */
    static final Column PREVIOUS_ALIAS = LAYOUT.addRowNumber("previous_alias");

    static final Column IS_EVICTABLE = LAYOUT.addFlag("is_evictable");

    /** Replaces the quantity in an evictable alias, which may outlive the row of its order. */
    static final Column ORDER_ID = QUANTITY;

    /** Two rows of this table, for {@link PendingAliases} at first and then for {@link EvictableAliases}. */
    static final Column FIRST_LINK = LAYOUT.addRowNumber("first_link");

    static final Column SECOND_LINK = LAYOUT.addRowNumber("second_link");

    /** Of a pending alias, as Unix time; 0 for none. */
    public static final Column SEND_DEADLINE_NS = LAYOUT.addLong("send_deadline_ns");

    /** The alias only lowers the quantity of each version that was pending at its admission. */
    public static final Column IS_REDUCING = LAYOUT.addFlag("is_reducing");

    ReplaceChainTable(int initialCapacity) {
        super(LAYOUT, initialCapacity);
    }

    int insertAlias(int strategyId, long clientOrderId, int order, long quantity, long price) {
        int alias = insertRow(strategyId, clientOrderId);
        long offset = beginWrite(alias);
        long[] words = getWords();
        endWrite(
                alias,
                ORDER.set(words, offset, order)
                        + QUANTITY.set(words, offset, quantity)
                        + PRICE.set(words, offset, price));
        return alias;
    }

    void deleteAlias(int alias) {
        long offset = beginWrite(alias);
        long[] words = getWords();
        endWrite(
                alias,
                ORDER.set(words, offset, 0)
                        + QUANTITY.set(words, offset, 0)
                        + PRICE.set(words, offset, 0)
                        + NEXT_ALIAS.set(words, offset, 0)
                        + PREVIOUS_ALIAS.set(words, offset, 0)
                        + IS_EVICTABLE.set(words, offset, 0)
                        + SEND_DEADLINE_NS.set(words, offset, 0)
                        + IS_REDUCING.set(words, offset, 0)
                        + FIRST_LINK.set(words, offset, 0)
                        + SECOND_LINK.set(words, offset, 0));
        deleteRow(alias);
    }

    public void setSendCondition(int alias, long sendDeadlineNs, boolean isReducing) {
        long offset = beginWrite(alias);
        long[] words = getWords();
        endWrite(
                alias,
                SEND_DEADLINE_NS.set(words, offset, sendDeadlineNs)
                        + IS_REDUCING.set(words, offset, isReducing ? 1 : 0));
    }

    void setLinks(int alias, int nextAlias, int firstLink, int secondLink) {
        long offset = beginWrite(alias);
        long[] words = getWords();
        endWrite(
                alias,
                NEXT_ALIAS.set(words, offset, nextAlias)
                        + FIRST_LINK.set(words, offset, firstLink)
                        + SECOND_LINK.set(words, offset, secondLink));
    }
}
