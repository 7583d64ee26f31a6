package com.rakestone.engine;

import static com.rakestone.engine.ModelVenue.PRICE;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the exposure with a {@link ModelVenue}'s own quantities. {@code -Dsequenced.seeds=N} runs more seeds. */
class OrderStatePropertyTest {
    private static final int STEP_COUNT = 600;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);
    private final Queue<OutboundMessage> requests = new ArrayDeque<>();
    private SplittableRandom random;
    private ModelVenue venue;
    private long lastId;

    static IntStream streamSeeds() {
        return SequencedPropertyTest.streamSeeds();
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void exposureCoversTheVenuesOrdersAndAKillEndsThem(int seed) {
        random = new SplittableRandom(seed);
        venue = new ModelVenue(random);
        venue.raisesQuantities = seed % 2 == 1;
        link.logOn();
        for (int step = 0; step < STEP_COUNT; step++) {
            takeRandomStep();
            if (venue.reports.isEmpty()) {
                assertThat(fixture.getExposure().workingNotional())
                        .as("seed %d, step %d", seed, step)
                        .isGreaterThanOrEqualTo(PRICE * venue.sumWorkingQuantity());
                assertThat(fixture.getExposure().filledNotional())
                        .as("seed %d, step %d", seed, step)
                        .isEqualTo(PRICE * venue.sumPosition());
            }
            assertThat(venue.raisesQuantities || fixture.getActiveAlarms().isEmpty())
                    .as("%s", fixture.output.alarms)
                    .isTrue();
        }

        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        venue.refusesCancels = false;
        for (int round = 0; round < 100; round++) {
            resynchronizeAfterBreak();
            exchangeMessages(Integer.MAX_VALUE, Integer.MAX_VALUE);
            link.fireTimer(500);
        }
        assertThat(venue.sumWorkingQuantity()).isZero();
        assertThat(fixture.getExposure().workingNotional()).isZero();
        assertThat(fixture.engine.getSummary().alarms()).isEmpty();
    }

    private void takeRandomStep() {
        int choice = random.nextInt(100);
        long targetId = Math.max(1, lastId - random.nextInt(6));
        if (choice < 12) {
            fixture.applyEntry(fixture.prepareOrder(buy(++lastId, random.nextInt(1, 10), PRICE)));
        } else if (choice < 22) {
            fixture.applyEntry(fixture.prepareReplace(buy(++lastId, random.nextInt(1, 10), PRICE), targetId));
        } else if (choice < 27) {
            fixture.applyEntry(
                    choice == 22
                            ? fixture.prepareCancelAll(1, ++lastId)
                            : fixture.prepareCancel(1, ++lastId, targetId));
        } else if (choice < 47) {
            venue.changeRandomOrder();
        } else if (choice < 57) {
            link.fireTimer(random.nextInt(1500));
            resynchronizeAfterBreak();
        } else {
            exchangeMessages(random.nextInt(6), random.nextInt(10));
        }
    }

    private void exchangeMessages(int maxRequestCount, int maxReportCount) {
        requests.addAll(link.takeOutput());
        for (int count = 0; count < maxRequestCount && !requests.isEmpty(); count++) {
            venue.processMessage(requests.remove());
        }
        for (int count = 0; count < maxReportCount && !venue.reports.isEmpty(); count++) {
            InboundMessage report = venue.reports.remove();
            report.sequenceNumber = link.nextInboundNumber++;
            link.applyMessage(report);
            if (report.isReport() && random.nextInt(8) == 0) {
                report.sequenceNumber = link.nextInboundNumber++;
                report.isPossibleResend = true;
                link.applyMessage(report);
            }
        }
    }

    private void resynchronizeAfterBreak() {
        if (fixture.getActiveAlarms().contains(Alarm.Kind.VENUE_BREAK)) {
            fixture.sendCommand(new Command.ResyncSessions(1));
        }
    }
}
