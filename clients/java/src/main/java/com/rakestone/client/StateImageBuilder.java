package com.rakestone.client;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.ScaleSuffix;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.protocol.sbe.ImageReplaceDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the frames of a state image, so that the listener never sees one that a failover interrupted. */
final class StateImageBuilder {
    record Replace(long orderId, long clientOrderId, boolean isPending, long quantity) {}

    final List<Replace> replaces = new ArrayList<>();

    private final Map<Integer, String> venueNames = new HashMap<>();
    private final List<StateImage.OpenOrder> openOrders = new ArrayList<>();
    private final List<StateImage.Position> positions = new ArrayList<>();

    StateImageBuilder(GroupRoute route) {
        route.venueIds().forEach((name, id) -> venueNames.put(id, name));
    }

    void addOrder(ImageOrderDecoder order, int bodyLength) {
        openOrders.add(new StateImage.OpenOrder(
                order.orderId(),
                order.clientOrderId(),
                venueNames.computeIfAbsent(order.venueId(), StateImage::formatUnknownVenue),
                order.account(),
                order.symbol(),
                order.side(),
                order.quantity(),
                order.filledQuantity(),
                order.price(),
                order.timeInForce(),
                OrderInstructions.decodeSuffix(
                        order.buffer(), order.offset(), bodyLength, ImageOrderDecoder.BLOCK_LENGTH)));
    }

    void addReplace(ImageReplaceDecoder replace) {
        replaces.add(
                new Replace(replace.orderId(), replace.clientOrderId(), replace.isPending() != 0, replace.quantity()));
    }

    void addPosition(ImagePositionDecoder position, int bodyLength) {
        int scaleCode = ScaleSuffix.getCode(
                position.buffer(), position.offset(), bodyLength, ImagePositionDecoder.BLOCK_LENGTH);
        positions.add(new StateImage.Position(
                position.account(), position.symbol(), position.position(), Scale.ofCode(scaleCode)));
    }

    StateImage build(ResumePoint resumePoint) {
        return new StateImage(resumePoint, List.copyOf(openOrders), List.copyOf(positions));
    }
}
