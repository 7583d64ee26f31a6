package com.rakestone.gateway.adapters.ouch;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.engine.api.LoginState;
import com.rakestone.gateway.session.OuchAdapterFixture;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.OuchRunWriter;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** A venue's bytes always become valid journal entries, which do not depend on the reads. */
class OuchAdapterFuzzTest {
    private static final int MAX_STREAM_LENGTH = 2048;

    static Stream<byte[]> createMessages() {
        return Packets.MESSAGES.stream().map(Packets::toBytes);
    }

    static Stream<byte[]> createStreams() {
        return Packets.MESSAGES.stream()
                .map(message -> "001F 'A' '      DAY1' '                   1' 0003 '+hi' 0001 'H' %04X 'S' %s 0001 'Z'"
                        .formatted(1 + Packets.toBytes(message).length, message))
                .map(Packets::toBytes);
    }

    /** The array has only the message, so a read beyond it throws. */
    @MethodSource("createMessages")
    @FuzzTest
    void decodedMessageIsAValidRecord(byte[] data) {
        ReportDecoder decoder = new ReportDecoder(ZoneOffset.UTC);
        if (decoder.tryDecodeMessage(data, 0, data.length)) {
            OuchRunWriter writer = new OuchRunWriter(1);
            OuchRunReader reader = new OuchRunReader();
            assertThat(writer.tryAppendReport(1, decoder.report, decoder.details))
                    .isTrue();
            reader.startRun(writer.getBytes(), 0, writer.getLength());

            assertThat(reader.readReport(writer.getBytes()) && reader.isAtEnd()).isTrue();
            assertThat(reader.report)
                    .usingRecursiveComparison()
                    .ignoringFields("detailsOffset")
                    .isEqualTo(decoder.report);
        }
    }

    @MethodSource("createStreams")
    @FuzzTest
    void readLengthChangesNoEntry(byte[] data) throws IOException {
        byte[] stream = Arrays.copyOf(data, Math.min(data.length, MAX_STREAM_LENGTH));

        assertThat(journalStream(stream, 1 + stream.length / 24)).isEqualTo(journalStream(stream, MAX_STREAM_LENGTH));
    }

    /** Returns the entries of the first connection. */
    private static List<String> journalStream(byte[] stream, int readLength) throws IOException {
        OuchAdapterFixture fixture = new OuchAdapterFixture();
        fixture.setPhase(LoginState.Phase.LOGIN_DUE, 1);
        for (int offset = 0;
                offset < stream.length && !fixture.listEntries().contains("DISCONNECT");
                offset += readLength) {
            fixture.writeBytes(Arrays.copyOfRange(stream, offset, Math.min(stream.length, offset + readLength)));
            fixture.runCycles(2);
        }
        fixture.runCycles(5);
        return fixture.listEntries().stream()
                .takeWhile(entry -> !entry.equals("DISCONNECT"))
                .toList();
    }
}
