package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.RequestRecord;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestStreamTest {
    private static final int CAPACITY = 256;
    private static final long REQUEST_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 100, CAPACITY})
    void recordsAndInstructionsArriveInOrderAcrossTheEndOfTheRing(int consumedPerFill) {
        RequestStream stream = new RequestStream(0, CAPACITY, () -> {});
        VenueQueue queue = createQueue();
        long[] words = stream.getWords();
        for (long head = 0; head < REQUEST_COUNT; head = stream.getHead()) {
            stream.fillFrom(queue);

            assertThat(stream.getTail()).isEqualTo(Math.min(REQUEST_COUNT, head + CAPACITY));
            long newHead = Math.min(stream.getTail(), head + consumedPerFill);
            for (long position = head; position < newHead; position++) {
                int offset = stream.getOffset(position);
                long number = position + 1;
                assertThat(RequestRecord.getNumber(words, offset)).isEqualTo(number);
                if (hasInstructions(number)) {
                    int start = RequestRecord.getInstructionsOffset(words, offset);
                    assertThat(Arrays.copyOfRange(words, start, start + OrderInstructions.WORD_COUNT))
                            .containsOnly(-number);
                }
            }
            stream.setHead(newHead);
        }
    }

    private static boolean hasInstructions(long number) {
        return number % 3 == 0;
    }

    private static VenueQueue createQueue() {
        return (VenueQueue) Proxy.newProxyInstance(
                VenueQueue.class.getClassLoader(),
                new Class<?>[] {VenueQueue.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getLastRequestNumber", "getLastSendableNumber" -> REQUEST_COUNT;
                    case "findNextRequestNumber" ->
                        (long) arguments[0] < REQUEST_COUNT ? (long) arguments[0] + 1 : VenueQueue.NO_REQUEST;
                    case "copyRequest" -> {
                        writeRequest((long) arguments[0], (long[]) arguments[1], (int) arguments[2]);
                        yield null;
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static void writeRequest(long number, long[] words, int offset) {
        long attributes = hasInstructions(number) ? -1 : 0;
        RequestRecord.putHeader(words, offset, number, RequestRecord.NEW, 1, 1);
        RequestRecord.putTerms(words, offset, 1, 1, attributes);
        if (OrderTerms.hasInstructions(attributes)) {
            int start = RequestRecord.getInstructionsOffset(words, offset);
            Arrays.fill(words, start, start + OrderInstructions.WORD_COUNT, -number);
        }
    }
}
