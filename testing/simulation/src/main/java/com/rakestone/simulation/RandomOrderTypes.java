package com.rakestone.simulation;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.PegType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.fault.Choices;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** Turns a limit order into any order whose terms do not conflict. */
final class RandomOrderTypes {
    static final List<Integer> EXTRA_TAGS = List.of(58, 9001);

    private RandomOrderTypes() {}

    /** A simulated venue denies them. The tags ascend, as in a FIX venue's ledger. */
    static void drawExtraFields(RandomGenerator random, TraceRow order) {
        ExtraFields fields = new ExtraFields();
        for (int tag : EXTRA_TAGS.subList(random.nextInt(EXTRA_TAGS.size()), EXTRA_TAGS.size())) {
            fields.addField(tag, Long.toHexString(random.nextLong()).repeat(random.nextInt(1, 8)));
        }
        order.instructions = Objects.requireNonNullElse(order.instructions, OrderInstructions.NONE)
                .withExtraFields(fields);
    }

    /** A venue that does not allow an unprotected order denies it. */
    static void drawType(RandomGenerator random, TraceRow order, long referencePrice) {
        boolean isAuction = OrderTerms.isAuction(order.timeInForce);
        OrderType type = Choices.pickElement(
                random, isAuction ? List.of(OrderType.LIMIT, OrderType.MARKET) : List.of(OrderType.values()));
        OrderInstructions instructions = Objects.requireNonNullElse(order.instructions, OrderInstructions.NONE)
                .withOrderType(type);
        if (type.hasStopPrice()) {
            instructions = instructions.withStopPrice(referencePrice + drawOffset(random, 7));
        } else if (type == OrderType.LIMIT && !isAuction) {
            PegType pegType = Choices.pickElement(random, List.of(PegType.values()));
            instructions = instructions.withPeg(pegType, pegType == PegType.NONE ? 0 : drawOffset(random, 2));
        }
        if (!type.hasLimitPrice()) {
            order.price = 0;
            instructions = instructions
                    .withFlag(OrderInstructions.Field.POST_ONLY, false)
                    .withUnprotected(random.nextInt(3) == 0);
        }
        order.instructions = random.nextInt(3) == 0
                ? instructions.withDisplayQuantity(random.nextLong(1, order.quantity + 1))
                : instructions;
    }

    private static long drawOffset(RandomGenerator random, int maxTickCount) {
        return random.nextInt(-maxTickCount, maxTickCount + 1) * ClusterOptions.TICK_SIZE;
    }
}
