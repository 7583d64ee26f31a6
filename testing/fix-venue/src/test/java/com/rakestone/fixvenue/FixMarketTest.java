package com.rakestone.fixvenue;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.VenueSwitches;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.Ledger;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OrigClOrdID;
import quickfix.field.Side;
import quickfix.field.Symbol;

class FixMarketTest {
    private final Thread sessionThread = Thread.currentThread();
    private final Semaphore takenRequests = new Semaphore(0);
    private final AtomicInteger marketClockReadCount = new AtomicInteger();
    private volatile boolean hasReturned;
    private volatile boolean hasReturnedBeforeRow;

    /** QuickFIX/J stores a request's number when {@code fromApp} returns. */
    @Test
    void requestThatTheMarketThreadTakesHasItsRowBeforeItsCallbackReturns() throws Exception {
        AtomicInteger lastPort = new AtomicInteger();
        FixVenueOptions options = FixVenueOptions.create(
                new ClusterBuilder()
                        .venueSwitches(VenueSwitches.DEFAULTS.withOverrides(List.of("report_latency_us=1000")))
                        .fixVenues(name -> true, List.of())
                        .build(1, Path.of("/unused"), () -> Address.ofLoopback(lastPort.incrementAndGet())),
                "ALPHA");
        Ledger ledger = new Ledger(new MemoryDisk(), options.ledgerHeader(), VenueSizes.MINIMAL.bufferCapacity());
        FixMarket market =
                new FixMarket(options, ledger, VenueSizes.MINIMAL, this::readClock, new SplittableRandom(1), id -> {
                    throw new AssertionError("no report is due while the clock stands still");
                });
        Thread marketThread = new Thread(market::advanceTime);
        market.setQueueProbe(id -> {
            if (Thread.currentThread().equals(sessionThread)) {
                marketThread.start();
                takenRequests.acquireUninterruptibly();
            }
            return false;
        });

        market.fromApp(createCancel(), options.sessions().get(1));
        hasReturned = true;
        marketThread.join();

        assertThat(hasReturnedBeforeRow).isFalse();
    }

    /** The market thread's second read follows its poll of the request, and precedes the row. */
    private long readClock() {
        if (!Thread.currentThread().equals(sessionThread) && marketClockReadCount.incrementAndGet() == 2) {
            takenRequests.release();
            while (!hasReturned && sessionThread.getState() != Thread.State.BLOCKED) {
                LockSupport.parkNanos(100_000);
            }
            hasReturnedBeforeRow = hasReturned;
        }
        return 0;
    }

    private static Message createCancel() {
        Message cancel = new Message();
        cancel.getHeader().setString(MsgType.FIELD, MsgType.ORDER_CANCEL_REQUEST);
        cancel.getHeader().setInt(MsgSeqNum.FIELD, 2);
        cancel.setString(ClOrdID.FIELD, FixInitiator.formatId(2));
        cancel.setString(OrigClOrdID.FIELD, FixInitiator.formatId(1));
        cancel.setString(Symbol.FIELD, "ACME");
        cancel.setChar(Side.FIELD, Side.BUY);
        return cancel;
    }
}
