package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.RecordingOutput.Logout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImageSource;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.ImageEndDecoder;
import com.rakestone.protocol.sbe.ImageOrderDecoder;
import com.rakestone.protocol.sbe.ImagePositionDecoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateImageTest {
    private static final int ORDER_COUNT = 2000;
    private static final long TOKEN = 1000;

    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);
    private final ImageSource images = fixture.engine.getImageSource();
    private final List<UnsafeBuffer> frames = fixture.output.imageFrames;

    @BeforeEach
    void enableImages() {
        images.setEnabled(true);
    }

    @Test
    void boundedPartsShowOrdersAndPositionsAsTheyWereAtTheLogon() {
        fixture.applyCommand(new Command.ApplySymbols(LongStream.rangeClosed(1, ORDER_COUNT + 100)
                .mapToObj(id -> new SymbolDefinition("S" + id, 20, 1, 1, 5000))
                .toList()));
        LongStream.rangeClosed(1, ORDER_COUNT)
                .forEach(id -> venue.fillOrder(fixture.openOrder(createOrder(id)), 1, 20));
        requestImage(TOKEN, true);
        assertThat(frames).isEmpty();

        boolean hasNextPart = true;
        for (int part = 1; hasNextPart; part++) {
            venue.fillOrder(createOrder(part), 2, 20);
            venue.fillOrder(createOrder(ORDER_COUNT - part), 2, 20);
            venue.cancelUnsolicited(createOrder(ORDER_COUNT - 100 - part), Reason.VENUE_UNSOLICITED);
            fixture.replaceOrder(sell(ORDER_COUNT + 2L * part, 12, 21), ORDER_COUNT - 200 - part);
            venue.fillOrder(fixture.openOrder(createOrder(ORDER_COUNT + 2L * part + 1)), 3, 20);

            int previousCount = frames.size();
            hasNextPart = images.continueImage(TOKEN);
            assertThat(frames.size() - previousCount).isLessThan(600);
        }

        assertThat(Frame.getType(frames.get(frames.size() - 1), 0)).isEqualTo(ImageEndDecoder.TEMPLATE_ID);
        assertThat(streamFrames(ImageOrderDecoder.TEMPLATE_ID)
                        .map(frame -> new ImageOrderDecoder().wrap(frame, Frame.HEADER_LENGTH, 0, 0)))
                .allMatch(order -> order.quantity() == 10 && order.filledQuantity() == 1)
                .map(ImageOrderDecoder::clientOrderId)
                .doesNotHaveDuplicates()
                .hasSize(ORDER_COUNT);
        assertThat(streamFrames(ImagePositionDecoder.TEMPLATE_ID)
                        .map(frame -> new ImagePositionDecoder().wrap(frame, Frame.HEADER_LENGTH, 0, 0)))
                .allMatch(position -> position.position() == -1)
                .map(position -> position.symbol())
                .doesNotHaveDuplicates()
                .hasSize(ORDER_COUNT);
    }

    @Test
    void positionLoadAbortsUnfinishedImage() {
        requestImage(TOKEN, true);
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 5))));

        assertThat(fixture.output.logouts).containsExactly(new Logout(TOKEN, LogoutReason.NOT_PRIMARY));
        assertThat(images.continueImage(TOKEN)).isFalse();
        assertThat(frames).isEmpty();
    }

    @Test
    void unfinishedImagesOfObserversLeaveRoomForTradingLogon() {
        LongStream.rangeClosed(0, 128).forEach(index -> requestImage(TOKEN + index, true));
        requestImage(1, false);
        assertThat(fixture.output.logouts).containsExactly(new Logout(TOKEN + 128, LogoutReason.NOT_PRIMARY));

        images.continueImage(1);
        assertThat(streamFrames(ImageEndDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void standbyAndDiscardedImageEmitNothing() {
        TestOrder order = fixture.openOrder(sell(1, 10, 20));
        requestImage(TOKEN, true);
        images.discardImage(TOKEN);
        venue.fillOrder(order, 1, 20);

        images.setEnabled(false);
        requestImage(TOKEN + 1, true);
        venue.fillOrder(order, 1, 20);
        assertThat(frames).isEmpty();
    }

    private void requestImage(long token, boolean isObserver) {
        LogonEntryEncoder logon = fixture.prepareLogon(1).connectionToken(token);
        logon.flags().observer(isObserver).stateImage(true);
        fixture.applyEntry(logon);
    }

    private Stream<UnsafeBuffer> streamFrames(int type) {
        return frames.stream().filter(frame -> Frame.getType(frame, 0) == type);
    }

    private static TestOrder createOrder(long id) {
        return sell(id, 10, 20).withNames("MAIN", "S" + id);
    }
}
