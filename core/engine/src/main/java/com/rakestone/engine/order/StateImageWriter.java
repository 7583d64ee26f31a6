package com.rakestone.engine.order;

import static com.rakestone.protocol.Frame.HEADER_LENGTH;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.ReplaceChainTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.ScaleSuffix;
import com.rakestone.protocol.sbe.ImageEndEncoder;
import com.rakestone.protocol.sbe.ImageOrderEncoder;
import com.rakestone.protocol.sbe.ImagePositionEncoder;
import com.rakestone.protocol.sbe.ImageReplaceEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Emits a strategy's open orders and its accounts' positions as wire frames. */
final class StateImageWriter {
    private final State state;
    private final EngineOutput output;
    private final UnsafeBuffer frame =
            new UnsafeBuffer(new byte[HEADER_LENGTH + ImageOrderEncoder.BLOCK_LENGTH + OrderInstructions.LENGTH]);
    private final ImageOrderEncoder orderEncoder = new ImageOrderEncoder().wrap(frame, HEADER_LENGTH);
    private final ImagePositionEncoder positionEncoder = new ImagePositionEncoder().wrap(frame, HEADER_LENGTH);

    private final ImageReplaceEncoder replaceEncoder = new ImageReplaceEncoder().wrap(frame, HEADER_LENGTH);

    StateImageWriter(State state, EngineOutput output) {
        this.state = state;
        this.output = output;
    }

    void writeEnd(long connectionToken) {
        emitFrame(connectionToken, ImageEndEncoder.TEMPLATE_ID, ImageEndEncoder.BLOCK_LENGTH);
    }

    void writeOrder(int order, long connectionToken) {
        OrderTable orders = state.orders;
        orderEncoder
                .orderId(orders.get(order, OrderTable.ORDER_ID))
                .clientOrderId(orders.getCurrentId(order))
                .quantity(orders.get(order, OrderTable.QUANTITY))
                .filledQuantity(orders.getFilledQuantity(order))
                .price(orders.get(order, OrderTable.PRICE));
        LittleEndian.putInt(frame.byteArray(), HEADER_LENGTH + ImageOrderEncoder.venueIdEncodingOffset(), (int)
                OrderTerms.removeSymbolId(OrderTerms.removeInstructionsFlag(orders.getAttributes(order))));
        state.putNames(
                orders.getInt(order, OrderTable.POSITION),
                frame.byteArray(),
                HEADER_LENGTH + ImageOrderEncoder.accountEncodingOffset());
        int length = ImageOrderEncoder.BLOCK_LENGTH;
        if (OrderTerms.hasInstructions(orders.getAttributes(order))) {
            orders.instructions.copyInstructions(order, frame.byteArray(), HEADER_LENGTH + length);
            length += OrderInstructions.LENGTH;
        }
        emitFrame(connectionToken, ImageOrderEncoder.TEMPLATE_ID, length);
    }

    /** Emits the pending replaces and the newest settled ones, as they are now. Returns their number. */
    int writeReplaces(int order, long maxSettledCount, long connectionToken) {
        return writeAliases(order, OrderExtensionTable.PENDING_ALIASES, Long.MAX_VALUE, connectionToken)
                + writeAliases(order, OrderExtensionTable.OLDER_PENDING_ALIASES, Long.MAX_VALUE, connectionToken)
                + writeAliases(order, OrderExtensionTable.SETTLED_ALIASES, maxSettledCount, connectionToken);
    }

    private int writeAliases(int order, Column listHead, long maxCount, long connectionToken) {
        int count = 0;
        for (int alias = state.orders.extensions.getInt(order, listHead);
                alias != SlotTable.NO_ROW && count < maxCount;
                alias = state.replaceChains.getInt(alias, ReplaceChainTable.NEXT_ALIAS)) {
            boolean isPending = !listHead.equals(OrderExtensionTable.SETTLED_ALIASES);
            writeAmendment(
                    order,
                    state.replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID),
                    isPending,
                    isPending ? state.replaceChains.get(alias, ReplaceChainTable.QUANTITY) : 0,
                    connectionToken);
            count++;
        }
        return count;
    }

    void writeAmendment(int order, long clientOrderId, boolean isPending, long quantity, long connectionToken) {
        replaceEncoder
                .orderId(state.orders.get(order, OrderTable.ORDER_ID))
                .clientOrderId(clientOrderId)
                .isPending((short) (isPending ? 1 : 0))
                .quantity(quantity);
        emitFrame(connectionToken, ImageReplaceEncoder.TEMPLATE_ID, ImageReplaceEncoder.BLOCK_LENGTH);
    }

    void writePosition(int position, long connectionToken) {
        positionEncoder.position(state.positions.get(position, PositionTable.NET_QUANTITY));
        state.putNames(position, frame.byteArray(), HEADER_LENGTH + ImagePositionEncoder.accountEncodingOffset());
        int scaleCode = state.symbols.getScaleCode(state.positions.getInt(position, PositionTable.SYMBOL_ID));
        ScaleSuffix.putCode(frame.byteArray(), HEADER_LENGTH + ImagePositionEncoder.BLOCK_LENGTH, scaleCode);
        emitFrame(
                connectionToken,
                ImagePositionEncoder.TEMPLATE_ID,
                ImagePositionEncoder.BLOCK_LENGTH + ScaleSuffix.getLength(scaleCode));
    }

    private void emitFrame(long connectionToken, int type, int bodyLength) {
        Frame.putHeader(frame, 0, type, bodyLength);
        output.onImageFrame(connectionToken, frame, 0, HEADER_LENGTH + bodyLength);
    }
}
