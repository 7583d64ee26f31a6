package com.rakestone.engine.order;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Emits state images in bounded steps. An order is emitted early if it is about to change, so an image still shows the
 * state at its logon. An unfinished image is output in progress and not replicated state: it ends with its epoch.
 */
public final class StateImages {
    private static final int MAX_ORDERS_PER_STEP = 4096;

    private final State state;
    private final StateImageWriter writer;
    private final List<Image> unfinishedImages = new ArrayList<>();

    private record Image(int strategyId, long connectionToken, BitSet remainingOrders) {}

    StateImages(State state, EngineOutput output) {
        this.state = state;
        writer = new StateImageWriter(state, output);
    }

    /** The gateway requests one image of a strategy at a time, so the connection of an earlier one is gone. */
    public void startImage(int strategyId, long connectionToken) {
        unfinishedImages.removeIf(image -> image.strategyId() == strategyId);
        BitSet orders = state.strategies.isSet(strategyId, StrategyTable.OPEN_ORDER_COUNT)
                ? state.orderScopes.findOpenOrders(HaltScope.STRATEGY, strategyId)
                : new BitSet();
        Image image = new Image(strategyId, connectionToken, orders);
        writeOrders(image);
        writer.writePositions(strategyId, connectionToken);
        finishStep(image);
    }

    public boolean isPending() {
        return !unfinishedImages.isEmpty();
    }

    public void continueImages() {
        if (isPending()) {
            Image image = unfinishedImages.remove(0);
            writeOrders(image);
            finishStep(image);
        }
    }

    /** Must precede the end of an open order, and every change of a field that an image has. */
    public void preserveOrder(int order) {
        for (int index = 0; index < unfinishedImages.size(); index++) {
            Image image = unfinishedImages.get(index);
            if (image.remainingOrders().get(order)) {
                writeOrder(image, order);
            }
        }
    }

    public void discardImages() {
        unfinishedImages.clear();
    }

    private void writeOrders(Image image) {
        int order = image.remainingOrders().nextSetBit(0);
        for (int count = 0; count < MAX_ORDERS_PER_STEP && order >= 0; count++) {
            writeOrder(image, order);
            order = image.remainingOrders().nextSetBit(order);
        }
    }

    private void writeOrder(Image image, int order) {
        image.remainingOrders().clear(order);
        writer.writeOrder(order, image.connectionToken());
    }

    private void finishStep(Image image) {
        if (image.remainingOrders().isEmpty()) {
            writer.writeEnd(image.connectionToken());
        } else {
            unfinishedImages.add(image);
        }
    }
}
