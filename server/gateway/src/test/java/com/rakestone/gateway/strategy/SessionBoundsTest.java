package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.Notification;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.ImageOrderEncoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import com.rakestone.protocol.sbe.LogoutEncoder;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionBoundsTest {
    private final StrategyFixture fixture = new StrategyFixture();

    @Test
    void nextImagePartIsRequestedOnlyAfterTheClientReads() {
        long token = stallImage();
        assertThat(drainImageRequests()).containsExactly(token);

        fixture.isClientReading = true;
        fixture.runCycles(200);
        assertThat(drainImageRequests()).containsExactly(token);
    }

    @Test
    void stalledImageDelaysNoOtherLogon() {
        stallImage();
        assertTradingLogonIsJournaled();
    }

    @Test
    void stalledImageIsDiscardedAlthoughItsClientSendsHeartbeats() {
        long token = stallImage();
        fixture.runCycles(6_000);
        assertThat(drainImageRequests()).containsExactly(token, -token);
    }

    @Test
    void backlogOfChangedOrdersIsBounded() {
        long token = stallImage();
        for (long byteCount = 0; byteCount < StrategyAgent.MAX_BACKLOG_BYTES_PER_STAGE * 9 / 8; byteCount += 90_000) {
            publishImageOrders(token, 1000);
            fixture.deliverNotifications();
        }
        fixture.runCycles(50);
        assertThat(drainImageRequests()).containsExactly(token, -token);
    }

    @Test
    void abortedImageEndsItsLogonInTheJournal() {
        long token = fixture.logOn(0, true);
        fixture.publishFrame(token, LogoutEncoder.TEMPLATE_ID, LogoutEncoder.BLOCK_LENGTH);
        fixture.runCycles(5);
        assertThat(fixture.countEntries(DisconnectEntryEncoder.TEMPLATE_ID)).isEqualTo(1);
    }

    @Test
    void observersCannotTakeEveryConnection() {
        fixture.isObserver = true;
        for (int count = 0; count < ObserverPermits.MAX_PER_STRATEGY; count++) {
            fixture.logOn(0);
            fixture.connectClient();
        }
        fixture.sendLogon(0, false);
        assertThat(fixture.logoutReasons).containsExactly(LogoutReason.PROTOCOL_ERROR);

        for (int count = 0; count < 10; count++) {
            fixture.connectClient();
            fixture.runCycles(1);
        }
        assertTradingLogonIsJournaled();
    }

    private long stallImage() {
        fixture.isObserver = true;
        long token = fixture.logOn(0, true);
        fixture.isClientReading = false;
        publishImageOrders(token, 500);
        fixture.publishFrame(token, Notification.IMAGE_PART_END, 0);
        fixture.runCycles(200);
        return token;
    }

    private void publishImageOrders(long token, int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            fixture.publishFrame(token, ImageOrderEncoder.TEMPLATE_ID, ImageOrderEncoder.BLOCK_LENGTH);
        }
    }

    private void assertTradingLogonIsJournaled() {
        fixture.isObserver = false;
        fixture.connectClient();
        fixture.sendLogon(0, true);
        assertThat(fixture.countEntries(LogonEntryEncoder.TEMPLATE_ID)).isEqualTo(1);
    }

    private List<Long> drainImageRequests() {
        List<Long> requests = new ArrayList<>();
        fixture.channel.imageRequests.poll(
                (epoch, buffer, startOffset, endOffset) -> {
                    for (int offset = startOffset; offset < endOffset; offset += Long.BYTES) {
                        requests.add(buffer.getLong(offset));
                    }
                    return endOffset;
                },
                Integer.MAX_VALUE);
        return requests;
    }
}
