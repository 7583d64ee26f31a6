import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.protocol.FixOrderId;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/**
 * Measures a QuickFIX/J initiator's CPU time and allocation for each request and its report, as the baseline of the FIX
 * adapter. It uses the sessions of a local cluster whose venues run without gateways. It has no dictionary, log or file
 * store, and the time of the JIT compiler and the garbage collector is not counted.
 *
 * <pre>java -cp 'server/cli/target/lib/*' tools/fix/QuickFixInitiatorCost.java CLUSTER_TOML REQUESTS_PER_SECOND SECONDS</pre>
 */
public final class QuickFixInitiatorCost extends ApplicationAdapter {
    private static final int TRADING_DAY = 2027_01_11;
    private static final int BATCHES_PER_SECOND = 1000;
    private static final long REPORT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final AtomicLong reportCount = new AtomicLong();
    private final long firstOrderId = System.currentTimeMillis() * 1_000_000;
    private long requestCount;

    public static void main(String[] arguments) throws ConfigError {
        SessionSettings settings = createSettings(ClusterConfiguration.read(Path.of(arguments[0])));
        int requestsPerSecond = Integer.parseInt(arguments[1]);
        int durationSeconds = Integer.parseInt(arguments[2]);
        QuickFixInitiatorCost application = new QuickFixInitiatorCost();
        SocketInitiator initiator = new SocketInitiator(
                application,
                new MemoryStoreFactory(),
                settings,
                new SLF4JLogFactory(settings),
                new DefaultMessageFactory());
        initiator.start();
        List<Session> sessions = initiator.getManagedSessions();
        while (!sessions.stream().allMatch(Session::isLoggedOn)) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }

        application.sendRequests(sessions, requestsPerSecond, durationSeconds);
        long startCpuTimeNs = sumCpuTimeNs();
        long startByteCount = sumAllocatedBytes();
        long measuredCount = application.sendRequests(sessions, requestsPerSecond, durationSeconds);
        System.out.printf(
                "%.2f us of CPU time and %d bytes for each request%n",
                (sumCpuTimeNs() - startCpuTimeNs) / 1e3 / measuredCount,
                (sumAllocatedBytes() - startByteCount) / measuredCount);
        initiator.stop(true);
    }

    @Override
    public void fromApp(Message report, SessionID sessionId) throws FieldNotFound {
        if (new FixOrderId().tryParse(report.getString(11))) {
            reportCount.incrementAndGet();
        }
    }

    /** Returns the number of requests, once each has a report. */
    private long sendRequests(List<Session> sessions, int requestsPerSecond, int durationSeconds) {
        long startCount = requestCount;
        long startTimeNs = System.nanoTime();
        for (long batch = 1; batch <= (long) durationSeconds * BATCHES_PER_SECOND; batch++) {
            while (requestCount - startCount < batch * requestsPerSecond / BATCHES_PER_SECOND) {
                sessions.get((int) (requestCount / 2 % sessions.size())).send(createRequest(requestCount++));
            }
            LockSupport.parkNanos(startTimeNs + TimeUnit.SECONDS.toNanos(batch) / BATCHES_PER_SECOND - System.nanoTime());
        }
        long deadlineNs = System.nanoTime() + REPORT_TIMEOUT_NS;
        while (reportCount.get() < requestCount) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException("only " + reportCount + " of " + requestCount + " requests have a report");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        return requestCount - startCount;
    }

    /** An even index is a resting order, and the next one cancels it. */
    private Message createRequest(long index) {
        Message request = new Message();
        request.getHeader().setString(35, index % 2 == 0 ? "D" : "F");
        request.setString(11, FixOrderId.format(TRADING_DAY, 1, firstOrderId + index));
        request.setString(1, "ACCOUNT1");
        request.setString(55, "SYM1");
        request.setChar(54, '1');
        request.setUtcTimeStamp(60, LocalDateTime.now(ZoneOffset.UTC), true);
        request.setInt(38, 10);
        if (index % 2 == 0) {
            request.setChar(21, '1');
            request.setChar(40, '2');
            request.setString(44, "95");
            request.setChar(59, '0');
        } else {
            request.setString(41, FixOrderId.format(TRADING_DAY, 1, firstOrderId + index - 1));
        }
        return request;
    }

    private static SessionSettings createSettings(ClusterConfiguration configuration) {
        SessionSettings settings = new SessionSettings();
        settings.setString("ConnectionType", "initiator");
        settings.setLong("HeartBtInt", 30);
        settings.setBool("NonStopSession", true);
        settings.setBool("ResetOnLogon", true);
        settings.setBool("SocketTcpNoDelay", true);
        settings.setBool("UseDataDictionary", false);
        for (SessionConfiguration session : configuration.sessions()) {
            VenueConfiguration venue = configuration.getVenue(session.venue());
            SessionID id = new SessionID(
                    venue.getFix().getBeginString(),
                    session.getFix().senderCompId(),
                    venue.getFix().targetCompId());
            settings.setString(id, "SocketConnectHost", venue.address().host());
            settings.setLong(id, "SocketConnectPort", venue.address().port());
        }
        return settings;
    }

    private static long sumCpuTimeNs() {
        return LongStream.of(THREADS.getThreadCpuTime(THREADS.getAllThreadIds())).sum();
    }

    private static long sumAllocatedBytes() {
        return LongStream.of(THREADS.getThreadAllocatedBytes(THREADS.getAllThreadIds())).sum();
    }
}
