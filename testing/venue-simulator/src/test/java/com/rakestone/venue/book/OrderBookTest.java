package com.rakestone.venue.book;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class OrderBookTest {
    private record ModelOrder(int index, long orderId, int symbolId, Side side, long quantity, long price) {}

    private final RandomGenerator random = new SplittableRandom(5);
    private final OrderBook book = new OrderBook(16);

    /** The open orders in time priority. */
    private final List<ModelOrder> model = new ArrayList<>();

    @Test
    void agreesWithListModelUnderRandomOrdersCancelsAndReplaces() {
        for (int orderId = 1; orderId <= 5000; orderId++) {
            int action = model.isEmpty() ? 0 : random.nextInt(4);
            if (action < 2) {
                addOrder(orderId);
            } else if (action == 2) {
                cancelOrder(model.get(random.nextInt(model.size())));
            } else {
                replaceOrder(random.nextInt(model.size()));
            }
            // The next order is unranked half of the time, so both ways into a price level are compared.
            book.setTradableRange((symbolId, isBuy, price) -> true);
            assertBestOrder(random.nextInt(3), drawSide());
            boolean ranksAtOnce = orderId % 2 == 0;
            book.setTradableRange((symbolId, isBuy, price) -> ranksAtOnce);
        }
        while (!model.isEmpty()) {
            assertBestOrder(random.nextInt(3), drawSide()).ifPresent(this::cancelOrder);
        }
        assertThat(book.getOrders().size()).isZero();
    }

    private Optional<ModelOrder> assertBestOrder(int symbolId, Side side) {
        boolean isBuy = side == Side.BUY;
        Optional<ModelOrder> expected = model.stream()
                .filter(order -> order.symbolId() == symbolId && order.side() == side)
                .sorted(Comparator.comparingLong(order -> isBuy ? -order.price() : order.price()))
                .findFirst();
        assertThat(book.findBestOrder(symbolId, isBuy, isBuy ? 0 : Long.MAX_VALUE))
                .isEqualTo(expected.map(ModelOrder::index).orElse(OrderTable.NO_ORDER));
        return expected;
    }

    private void addOrder(long orderId) {
        ModelOrder order = new ModelOrder(0, orderId, random.nextInt(3), drawSide(), 5, random.nextInt(1, 80));
        book.applyRow(createRow(LedgerRowType.NEW, order));
        model.add(new ModelOrder(book.getNewestOrder(), orderId, order.symbolId(), order.side(), 5, order.price()));
    }

    private void cancelOrder(ModelOrder order) {
        LedgerRow row = createRow(LedgerRowType.CANCELED, order);
        assertThat(book.getOrders().findOrder(row)).isEqualTo(order.index());
        book.applyRow(row);
        assertThat(book.getOrders().findOrder(row)).isEqualTo(OrderTable.NO_ORDER);
        model.remove(order);
    }

    private void replaceOrder(int modelIndex) {
        ModelOrder old = model.remove(modelIndex);
        ModelOrder order = new ModelOrder(
                old.index(),
                old.orderId(),
                old.symbolId(),
                old.side(),
                random.nextInt(1, 10),
                old.price() + random.nextInt(2));
        book.applyRow(createRow(LedgerRowType.REPLACED, order));
        boolean keepsPriority = order.price() == old.price() && order.quantity() <= old.quantity();
        model.add(keepsPriority ? modelIndex : model.size(), order);
    }

    private Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private static LedgerRow createRow(LedgerRowType type, ModelOrder order) {
        return new LedgerRow()
                .setType(type, Reason.NONE)
                .setField(LedgerField.ORDER_INDEX, order.index())
                .setField(LedgerField.ORDER_ID, order.orderId())
                .setField(LedgerField.SYMBOL_ID, order.symbolId())
                .setField(LedgerField.SIDE, order.side().value())
                .setField(LedgerField.QUANTITY, order.quantity())
                .setField(LedgerField.PRICE, order.price());
    }
}
