package com.rakestone.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentMessageStoreTest {
    @Test
    void returnsRecentMessagesAndRefusesOverwrittenOnes() throws IOException {
        RecentMessageStore store = new RecentMessageStore(350);
        for (int sequence = 1; sequence <= 5; sequence++) {
            store.set(sequence, createMessage(sequence));
        }
        List<String> messages = new ArrayList<>();

        store.get(3, 9, messages);

        assertThat(messages).containsExactly(createMessage(3), createMessage(4), createMessage(5));
        assertThatIOException().isThrownBy(() -> store.get(2, 5, messages)).withMessageContaining("message 2");
    }

    private static String createMessage(int sequence) {
        return Integer.toString(sequence).repeat(100);
    }
}
