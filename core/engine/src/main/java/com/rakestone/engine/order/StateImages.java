package com.rakestone.engine.order;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.ImageSource;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.ArrayList;
import java.util.List;

/**
 * The unfinished state images. An order or position is emitted early if it is about to change, so an image still shows
 * the state at its logon. See journal/state-images.md.
 */
public final class StateImages implements ImageSource {
    /** An image holds at most one bit for each order row and position row. */
    private static final int MAX_IMAGE_COUNT = 256;

    /** From this count, only trading logons start an image. */
    private static final int MAX_IMAGE_COUNT_FOR_OBSERVERS = MAX_IMAGE_COUNT / 2;

    private final State state;
    private final EngineOutput output;
    private final StateImageWriter writer;
    private final List<ImageCursor> images = new ArrayList<>();
    private boolean isEnabled;

    StateImages(State state, EngineOutput output) {
        this.state = state;
        this.output = output;
        writer = new StateImageWriter(state, output);
    }

    @Override
    public void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
        discardImages();
    }

    public void startImage(int strategyId, long connectionToken, boolean isObserver, boolean hasReplaces) {
        if (images.size() >= (isObserver ? MAX_IMAGE_COUNT_FOR_OBSERVERS : MAX_IMAGE_COUNT)) {
            requestNewLogon(connectionToken, strategyId, images.size() + " state images are in progress");
        } else if (isEnabled) {
            images.add(new ImageCursor(state, writer, strategyId, connectionToken, hasReplaces));
        }
    }

    @Override
    public boolean continueImage(long connectionToken) {
        for (int index = 0; index < images.size(); index++) {
            if (images.get(index).connectionToken == connectionToken
                    && images.get(index).writePart()) {
                return true;
            }
        }
        discardImage(connectionToken);
        return false;
    }

    @Override
    public void discardImage(long connectionToken) {
        images.removeIf(image -> image.connectionToken == connectionToken);
    }

    public void discardImages() {
        images.clear();
    }

    /** Must accompany a change of permissions, and a change of positions that {@link #preservePosition} does not see. */
    public void abortImages(String detail) {
        images.forEach(image -> requestNewLogon(image.connectionToken, image.strategyId, detail));
        discardImages();
    }

    /** Must follow the admission of a new order. */
    public void excludeOrder(int order) {
        for (int index = 0; index < images.size(); index++) {
            images.get(index).excludeOrder(order);
        }
    }

    /** Must precede the end of an open order, and every change of a field that an image has. */
    public void preserveOrder(int order) {
        for (int index = 0; index < images.size(); index++) {
            images.get(index).preserveOrder(order);
        }
    }

    /** Must precede a change of the position's net quantity. */
    public void preservePosition(int position) {
        for (int index = 0; index < images.size(); index++) {
            images.get(index).preservePosition(position);
        }
    }

    /** Must precede the deletion of a position row. */
    public void skipPosition(int position) {
        for (int index = 0; index < images.size(); index++) {
            images.get(index).skipPosition(position);
        }
    }

    /** A client logs on again only after NOT_PRIMARY. The gateway journals the end of this logon. */
    private void requestNewLogon(long connectionToken, int strategyId, String detail) {
        output.onLogout(connectionToken, strategyId, LogoutReason.NOT_PRIMARY, detail);
    }
}
