package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.transport.Listener;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How often, and at which address, the adapter logs on after a failure. */
class LogonRetryTest extends FixAdapterFixture {
    private static final String BACKUP_SETTING = "backup_addresses=['server:2']";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusedLogonsBackOff(boolean hasLogout) throws IOException {
        openSession("");
        closeConnections();

        assertThat(refuseLogons(1_000, hasLogout)).isEqualTo(3);
        assertThat(refuseLogons(59_000, hasLogout)).isEqualTo(5);
    }

    @Test
    void maximumIntervalIsConfigurable() throws IOException {
        adapter = createAdapter(1, "max_logon_retry_interval_ms=2000");
        openSession("");
        closeConnections();
        refuseLogons(5_000, true);

        assertThat(refuseLogons(10_000, true)).isEqualTo(5);
    }

    @Test
    void takeoverRetriesQuicklyWhileTheVenueMayHoldTheOldLogon() throws IOException {
        adapter.setServingEpoch(EPOCH);

        assertThat(refuseLogons(1_000, false)).isBetween(15, 20);
        refuseLogons(4_000, false);
        assertThat(refuseLogons(1_000, false)).isGreaterThanOrEqualTo(2);
        refuseLogons(10_000, false);
        assertThat(refuseLogons(30_000, false)).isEqualTo(2);
    }

    @Test
    void takeoverThatIsRefusedWithLogoutsRetriesTwiceInAHeartbeatInterval() throws IOException {
        adapter.setServingEpoch(EPOCH);
        refuseLogons(2_200, true);

        assertThat(refuseLogons(3_000, true)).isEqualTo(6);
    }

    @Test
    void takeoverDuringALongOutageTriesOnce() throws IOException {
        channel.isDownDuringDay = true;
        refuseLogons(10_000, false);

        adapter.setServingEpoch(EPOCH);

        assertThat(refuseLogons(100, true)).isEqualTo(1);
        assertThat(refuseLogons(14_000, true)).isZero();
    }

    @Test
    void closedPortIsReplacedByTheBackupAddressAtOnce() {
        adapter = createAdapter(1, BACKUP_SETTING);
        Listener backup = listenOnBackup();
        listener.close();
        adapter.setServingEpoch(EPOCH);

        runCycles(adapter, 20);

        assertThat(backup.accept()).isNotNull();
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.REFUSED, SessionControlType.CONNECT);
    }

    @Test
    void refusedLogonIsRepeatedAtTheBackupAddress() throws IOException {
        adapter = createAdapter(1, BACKUP_SETTING);
        Listener backup = listenOnBackup();
        openSession("");
        closeConnections();

        assertThat(refuseLogons(500, true)).isEqualTo(1);

        assertThat(backup.accept()).isNotNull();
    }

    @Test
    void closedBackupNeitherEndsTheBackoffNorSuggestsACrash() throws IOException {
        adapter = createAdapter(1, BACKUP_SETTING);
        openSession("");
        closeConnections();

        assertThat(refuseLogons(60_000, true)).isEqualTo(8);
        assertThat(listConnectionEvents()).doesNotContain(SessionControlType.REFUSED);
    }

    @Test
    void standbyReachesAVenueAtItsBackupAddress() {
        adapter = createAdapter(1, BACKUP_SETTING);
        listenOnBackup();
        listener.close();

        runCycles(adapter, 2_500);

        assertThat(adapter.isDirectlyReachable()).isTrue();
    }

    private Listener listenOnBackup() {
        return environment
                .transport
                .network()
                .listen(InetSocketAddress.createUnresolved("server", 2), environment.transport.poller());
    }
}
