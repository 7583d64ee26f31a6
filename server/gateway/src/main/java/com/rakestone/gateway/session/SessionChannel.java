package com.rakestone.gateway.session;

import com.rakestone.engine.api.ReferenceSnapshot;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the engine stage and the venue stage exchange about one session, apart from tasks. */
final class SessionChannel {
    // Written by the engine stage, before the messages and the request records that depend on them. They are not
    // current while the session has an outboundStream.
    final AtomicLong lastRequestNumber = new AtomicLong();
    final AtomicLong lastReportSequence = new AtomicLong();
    volatile ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    volatile boolean mayConnect;
    volatile boolean isStandingBy;
    volatile boolean isInputPaused;

    /** Is current only while {@link #isInputPaused}. */
    volatile boolean hasUnansweredCancel;

    /** Unlike the other values, it is also current on a standby. */
    volatile boolean isDownDuringDay;

    /** Set by the venue stage. The engine stage fills it. */
    volatile @Nullable RequestStream stream;

    /** As {@link #stream}, for a {@link SequencedSession}. */
    volatile @Nullable OutboundStream outboundStream;

    /** Set by the venue stage while it needs a wakeup for each change of {@link #lastReportSequence}. */
    volatile boolean isReportWindowFull;
}
