package com.rakestone.gateway.adapters.fix;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what the answer to one of the venue's latest messages needs and its slot omits, until that answer is sent: the
 * TestReqID of a Heartbeat, or the Text of a Reject.
 */
final class AnswerTexts {
    private static final int CAPACITY = 64;

    private final Map<Long, String> textsByNumber = new LinkedHashMap<>();

    void putText(long sequenceNumber, CharSequence text) {
        textsByNumber.put(sequenceNumber, text.toString());
        if (textsByNumber.size() > CAPACITY) {
            textsByNumber.remove(textsByNumber.keySet().iterator().next());
        }
    }

    @Nullable
    String removeText(long sequenceNumber) {
        return textsByNumber.remove(sequenceNumber);
    }
}
