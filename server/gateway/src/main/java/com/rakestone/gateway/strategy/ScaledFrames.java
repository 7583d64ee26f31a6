package com.rakestone.gateway.strategy;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.protocol.sbe.SymbolQueryDecoder;
import com.rakestone.protocol.sbe.SymbolRulesEncoder;
import java.util.List;
import org.agrona.DirectBuffer;

/** The frames that state a symbol's scale. */
final class ScaledFrames {
    static final String UPGRADE_ADVICE =
            "the strategy has orders in a symbol with its own price_decimals or quantity_decimals, or trades through FIX;"
                    + " upgrade the client";

    private ScaledFrames() {}

    /** Returns whether the frame is an order or a position of a state image, in another scale than the default. */
    static boolean hasScale(DirectBuffer buffer, int frameOffset) {
        int bodyOffset = frameOffset + Frame.HEADER_LENGTH;
        int bodyLength = Frame.getBodyLength(buffer, frameOffset);
        return switch (Frame.getType(buffer, frameOffset)) {
            case ImageOrderDecoder.TEMPLATE_ID ->
                !OrderInstructions.decodeSuffix(buffer, bodyOffset, bodyLength, ImageOrderDecoder.BLOCK_LENGTH)
                        .getScale()
                        .isDefault();
            case ImagePositionDecoder.TEMPLATE_ID -> bodyLength > ImagePositionDecoder.BLOCK_LENGTH;
            default -> false;
        };
    }

    /** Answers the SymbolQuery whose body is at {@code offset}. */
    static void sendRules(FrameOutbox outbox, ReferenceSnapshot referenceData, DirectBuffer buffer, int offset) {
        byte[] symbol = new byte[Names.LENGTH];
        buffer.getBytes(offset + SymbolQueryDecoder.symbolEncodingOffset(), symbol);
        TradingRules rules = referenceData
                .catalog()
                .findRules(referenceData.symbols().findId(symbol, 0))
                .orElse(new TradingRules(Scale.DEFAULT, 0, 0, List.of()));
        outbox.sendMessage(new SymbolRulesEncoder(), message -> {
            SymbolRulesEncoder.TickRangesEncoder ranges = message.putSymbol(symbol, 0)
                    .tickSize(rules.tickSize())
                    .lotSize(rules.lotSize())
                    .scale((short) rules.scale().getCode())
                    .tickRangesCount(rules.tickTable().size());
            rules.tickTable()
                    .forEach(range -> ranges.next().minPrice(range.minPrice()).tickSize(range.tickSize()));
        });
    }
}
