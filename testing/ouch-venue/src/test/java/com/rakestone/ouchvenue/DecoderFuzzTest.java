package com.rakestone.ouchvenue;

import static com.rakestone.ouchvenue.Requests.encodeCancel;
import static com.rakestone.ouchvenue.Requests.encodeEnter;
import static com.rakestone.ouchvenue.Requests.encodeLogin;
import static com.rakestone.ouchvenue.Requests.encodeMassCancel;
import static com.rakestone.ouchvenue.Requests.encodeModify;
import static com.rakestone.ouchvenue.Requests.encodePacket;
import static com.rakestone.ouchvenue.Requests.encodeQuery;
import static com.rakestone.ouchvenue.Requests.encodeReplace;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class DecoderFuzzTest {
    private static final byte[] LOGIN = encodeLogin("U1", "secret", "", 1);

    /** A valid conversation, and copies of it with a few random bytes. */
    static Stream<byte[]> listSeeds() {
        ByteBuffer buffer = ByteBuffer.allocate(1024).put(LOGIN);
        Stream.of(
                        encodeEnter(1, 'B', 100, -1, '0', "05 02 4649524d 03 18 0001"),
                        encodeEnter(2, 'S', 40, -1, '3', "05 03 00000028"),
                        encodeReplace(1, 3, 90, -2, '0', "05 05 00000010"),
                        encodeModify(3, 'B', 80),
                        encodeCancel(3, 60),
                        encodeQuery(),
                        encodeMassCancel(4, "FIRM", "ABC", "03 18 0001"))
                .forEach(message -> buffer.put(encodePacket('U', message)));
        byte[] conversation = Arrays.copyOf(buffer.array(), buffer.position());
        RandomGenerator random = new SplittableRandom(1);
        return IntStream.range(0, 100).mapToObj(index -> {
            byte[] bytes = conversation.clone();
            random.ints(index % 5, 0, bytes.length).forEach(offset -> bytes[offset] = (byte) random.nextInt());
            return bytes;
        });
    }

    @MethodSource("listSeeds")
    @FuzzTest
    void anyInputYieldsValidReportsAndARecoverableLedger(byte[] input) {
        VenueFixture venue = new VenueFixture();
        venue.connect().sendBytes(input);
        MemoryClient observer = venue.logIn(1, 1);
        assertThat(observer.exchangeMessages(encodeQuery())).last().asString().startsWith("Q");
        // After the highest UserRefNum, the query's answer wraps to 0.
        observer.reports.stream().filter(report -> report.getType() != 'Q').forEach(new ReportModel()::applyReport);

        venue.restartVenue();

        assertThat(venue.logIn(1, 1).reports).isEqualTo(observer.reports);
    }
}
