package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.DummySession;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.DefaultWriteRequest;
import org.apache.mina.core.write.WriteRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportCoalescingFilterTest {
    private final DummySession session = new DummySession();
    private final List<String> socketWrites = new ArrayList<>();

    @BeforeEach
    void installFilters() {
        session.getFilterChain().addLast("socket", new IoFilterAdapter() {
            @Override
            public void filterWrite(NextFilter nextFilter, IoSession ignored, WriteRequest request) {
                socketWrites.add(
                        US_ASCII.decode(((IoBuffer) request.getMessage()).buf()).toString());
            }
        });
        session.getFilterChain().addLast("coalescing", new ReportCoalescingFilter());
    }

    @Test
    void reportsDuringAWriteShareTheNextOne() {
        String firstWrite = sendMessage('8', 1);
        String secondWrite = sendMessage('9', 2) + sendMessage('8', 3);
        assertThat(socketWrites).containsExactly(firstWrite);

        completeWrite();
        completeWrite();
        String thirdWrite = sendMessage('8', 4);

        assertThat(socketWrites).containsExactly(firstWrite, secondWrite, thirdWrite);
    }

    @Test
    void logoutIsWrittenAtOnceAfterTheBufferedReports() {
        String firstWrite = sendMessage('8', 1);
        String secondWrite = sendMessage('8', 2) + sendMessage('5', 3);

        assertThat(socketWrites).containsExactly(firstWrite, secondWrite);
    }

    private String sendMessage(char type, int sequenceNumber) {
        String message = ("8=FIX.4.4|9=10|35=" + type + "|34=" + sequenceNumber + "|10=000|").replace('|', '\u0001');
        session.write(IoBuffer.wrap(message.getBytes(US_ASCII)));
        return message;
    }

    private void completeWrite() {
        session.getFilterChain().fireMessageSent(new DefaultWriteRequest(IoBuffer.allocate(0)));
    }
}
