package com.rakestone.transport.boringssl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Frame;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.Listener;
import com.rakestone.transport.Poller;
import com.rakestone.transport.Relay;
import com.rakestone.transport.Socket;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.boringssl.TlsFixture.Pair;
import com.rakestone.transport.tls.RecordCipher;
import com.rakestone.transport.tls.TlsClient;
import com.rakestone.transport.tls.TlsProvider;
import com.rakestone.transport.tls.TlsServer;
import com.rakestone.transport.tls.TlsServer.Requirement;
import com.rakestone.transport.tls.TrustedAuthorities;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsStreamTest {
    private static final int FRAME_TYPE = 9;
    private static final FrameHandler DISCARD = (type, buffer, offset, length) -> true;

    private TlsFixture fixture;

    /** Numbered frames of random lengths in one direction. */
    private static final class FrameStream implements FrameHandler {
        private final Random random = new Random(1);
        private final Connection sender;
        private final Connection receiver;
        private int sentCount;
        private int receivedCount;

        FrameStream(Connection sender, Connection receiver) {
            this.sender = sender;
            this.receiver = receiver;
        }

        void sendUntilBackPressured() {
            do {
                while (tryOfferFrame()) {}
            } while (sender.flush() > 0);
        }

        boolean tryOfferFrame() {
            int length = Integer.BYTES + random.nextInt(random.nextBoolean() ? 100 : 50_000);
            int offset = sender.claim(FRAME_TYPE, length);
            if (offset != Connection.BACK_PRESSURED) {
                sender.getSendBuffer().putInt(offset + length - Integer.BYTES, sentCount++);
            }
            return offset != Connection.BACK_PRESSURED;
        }

        /** Flushes only while bytes are unsent, as several owners do. */
        boolean isDelivered() {
            if (sender.getUnsentByteCount() > 0) {
                sender.flush();
            }
            receiver.poll(this);
            assertThat(receiver.getCloseReason()).isNull();
            return receivedCount == sentCount;
        }

        @Override
        public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
            assertThat(buffer.getInt(offset + length - Integer.BYTES)).isEqualTo(receivedCount);
            boolean isConsumed = random.nextInt(8) > 0;
            receivedCount += isConsumed ? 1 : 0;
            return isConsumed;
        }
    }

    /** Records the engines of another provider. */
    private static final class RecordingProvider implements TlsProvider {
        final List<SSLEngine> engines = new CopyOnWriteArrayList<>();
        final List<SSLEngine> releasedEngines = new CopyOnWriteArrayList<>();
        final Set<Thread> threads = ConcurrentHashMap.newKeySet();
        private final TlsProvider delegate;

        RecordingProvider(TlsProvider delegate) {
            this.delegate = delegate;
        }

        @Override
        public Function<String, SSLEngine> createClientFactory(
                X509ExtendedTrustManager trustManager, X509ExtendedKeyManager keyManager) {
            return delegate.createClientFactory(trustManager, keyManager).andThen(this::recordEngine);
        }

        @Override
        public Supplier<SSLEngine> createServerFactory(X509ExtendedKeyManager keyManager) {
            Supplier<SSLEngine> factory = delegate.createServerFactory(keyManager);
            return () -> recordEngine(factory.get());
        }

        @Override
        public RecordCipher createCipher(SSLEngine engine) {
            return delegate.createCipher(engine);
        }

        @Override
        public void releaseEngine(SSLEngine engine) {
            delegate.releaseEngine(engine);
            releasedEngines.add(engine);
        }

        private SSLEngine recordEngine(SSLEngine engine) {
            engines.add(engine);
            threads.add(Thread.currentThread());
            return engine;
        }
    }

    static List<TlsProvider> listProviders() {
        return List.of(TlsProvider.JDK, BoringSsl.PROVIDER);
    }

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new TlsFixture(directory);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void framesArriveInOrderAfterBothSocketsWereFull(TlsProvider clientProvider) {
        fixture.listen(BoringSsl.PROVIDER);
        assertDeliveryAfterBackPressure(fixture.connect(fixture.createClient(clientProvider)));
    }

    @Test
    void relayForwardsEveryFrameAfterItsSocketsWereFull() {
        InetSocketAddress relayAddress = TlsFixture.allocateAddress();
        TlsClient client = fixture.createClient(BoringSsl.PROVIDER);
        TransportContext context = new TlsServer(
                        fixture.loadCertificate(),
                        Map.of(relayAddress.getPort(), Requirement.REQUIRED),
                        BoringSsl.PROVIDER)
                .wrapContext(fixture.tcp, client);
        Relay relay = fixture.addResource(new Relay(context, principal -> fixture.address, 30_000, () -> {}));
        fixture.listen(context, relayAddress).setRelay(relay, TlsFixture.SECRET::deriveCredential);
        fixture.dutyCycles.add(relay::doWork);
        fixture.listen(BoringSsl.PROVIDER);

        Pair pair = fixture.connect(fixture.addResource(
                fixture.createDialer(client, fixture.address).createRelayDialer(relayAddress, 0)));
        FrameStream stream = new FrameStream(pair.initiated(), pair.accepted());
        fixture.pollUntil(() -> {
            stream.sendUntilBackPressured();
            return relay.doWork() == 0;
        });

        assertThat(pair.accepted().isRelayed()).isTrue();
        fixture.pollUntil(stream::isDelivered);
    }

    @Test
    void encryptedBytesThatTheSocketHasNotTakenCountAsUnsent() {
        fixture.listen(BoringSsl.PROVIDER);
        Pair pair = fixture.connect(fixture.createClient(BoringSsl.PROVIDER));
        int frameCount = 0;
        while (pair.initiated().getUnsentByteCount() == 0) {
            pair.initiated().claim(FRAME_TYPE, 10_000);
            assertThat(pair.initiated().flush()).isEqualTo(Frame.HEADER_LENGTH + 10_000);
            frameCount++;
        }

        assertThat(pair.initiated().getSendSpace()).isEqualTo(TlsFixture.BUFFER_SIZES.sendCapacity());
        int[] remainingCount = {frameCount};
        fixture.pollUntil(() -> {
            pair.initiated().flush();
            return (remainingCount[0] -= pair.accepted().poll(DISCARD)) == 0;
        });
        assertThat(pair.initiated().getUnsentByteCount()).isZero();
    }

    @Test
    void bytesThatDoNotFitTheReadersBufferKeepItsThreadAwake() {
        fixture.listen(BoringSsl.PROVIDER);
        Pair pair = fixture.connect(fixture.createClient(BoringSsl.PROVIDER));
        int capacity = TlsFixture.BUFFER_SIZES.receiveCapacity();
        // A frame header alone makes the reader wait for the rest of a frame that fills its buffer.
        UnsafeBuffer frames = new UnsafeBuffer(new byte[capacity + Frame.HEADER_LENGTH]);
        Frame.putHeader(frames, 0, FRAME_TYPE, capacity - Frame.HEADER_LENGTH);
        Frame.putHeader(frames, capacity, FRAME_TYPE, 0);
        pair.initiated().offerFrames(frames, 0, capacity - 1);
        fixture.pollUntil(() -> {
            pair.initiated().flush();
            pair.accepted().poll(DISCARD);
            return pair.accepted().getArrivedPosition() - pair.accepted().getConsumedPosition() == capacity - 1;
        });
        pair.initiated().offerFrames(frames, capacity - 1, 1 + Frame.HEADER_LENGTH);
        pair.initiated().flush();
        fixture.pollUntil(() -> pair.accepted().poll(DISCARD) == 1);

        assertThat(pair.accepted().isDrained()).isFalse();
        fixture.tcp.poller().await(TimeUnit.HOURS.toMillis(1));
        try (Poller otherPoller = fixture.tcp.network().createPoller()) {
            pair.accepted().detach();
            pair.accepted().attach(otherPoller);
            otherPoller.await(TimeUnit.HOURS.toMillis(1));
            assertThat(pair.accepted().poll(DISCARD)).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void streamSurvivesKeyUpdates(TlsProvider serverProvider) throws SSLException {
        RecordingProvider clientProvider = new RecordingProvider(TlsProvider.JDK);
        fixture.listen(serverProvider);
        Pair pair = fixture.connect(fixture.createClient(clientProvider));
        for (int updateCount = 0; updateCount < 2; updateCount++) {
            // After a TLS 1.3 handshake, this sends a KeyUpdate that the peer must answer.
            clientProvider.engines.get(0).beginHandshake();
            assertDeliveryAfterBackPressure(pair);
        }
    }

    @Test
    void handshakeUsesTls13OnOtherThreadsAndCloseReleasesTheNativeEngines() {
        RecordingProvider provider = new RecordingProvider(BoringSsl.PROVIDER);
        fixture.listen(provider);
        Pair pair = fixture.connect(fixture.createClient(provider));

        assertThat(provider.threads).isNotEmpty().doesNotContain(Thread.currentThread());
        assertThat(provider.engines).hasSize(2).allSatisfy(engine -> {
            assertThat(engine.getClass().getName()).contains("OpenSsl");
            assertThat(engine.getSession().getProtocol()).isEqualTo("TLSv1.3");
        });
        pair.initiated().close();
        fixture.pollUntil(
                () -> pair.accepted().poll(DISCARD) == 0 && !pair.accepted().isOpen());
        assertThat(provider.releasedEngines).containsExactlyInAnyOrderElementsOf(provider.engines);
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void corruptedRecordClosesOnlyItsConnection(TlsProvider provider) {
        fixture.listen(provider);
        CorruptingNetwork network = new CorruptingNetwork(fixture.tcp.network());
        TransportContext context = fixture.tcp.withNetwork(network);
        TlsClient client = fixture.createClient(BoringSsl.PROVIDER);
        // The type, the length and the content. TLS 1.3 ignores the version in bytes 1 and 2.
        for (int byteIndex : new int[] {0, 3, 4, 5, 30}) {
            Pair pair = fixture.connect(fixture.createDialer(client.wrapContext(context), fixture.address));
            network.corruptedByteIndex = byteIndex;
            pair.initiated().claim(FRAME_TYPE, 90_000);
            fixture.pollUntil(() -> {
                pair.initiated().flush();
                assertThat(pair.accepted().poll(DISCARD)).isZero();
                return !pair.accepted().isOpen();
            });
            assertThat(pair.accepted().getCloseReason()).startsWith("read failed: ");
        }
    }

    @Test
    void nativeEngineAllocatesNothingForARecord() {
        fixture.listen(BoringSsl.PROVIDER);
        Pair pair = fixture.connect(fixture.createClient(BoringSsl.PROVIDER));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int recordCount = 10_000;
        exchangeFrames(pair, 100);

        long startByteCount = threads.getCurrentThreadAllocatedBytes();
        exchangeFrames(pair, recordCount);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(recordCount);
    }

    @ParameterizedTest
    @MethodSource("listProviders")
    void closeNotifyEndsTheStreamAfterItsData(TlsProvider provider) throws IOException {
        TransportContext context =
                fixture.createServerContext(fixture.loadCertificate(), Requirement.REQUIRED, provider);
        Listener listener = fixture.addResource(context.network().listen(fixture.address, context.poller()));
        java.net.Socket client = fixture.addResource(new TrustedAuthorities(fixture.caFile, fixture.warnings::add)
                .createSslContext()
                .getSocketFactory()
                .createSocket(TlsFixture.HOST, fixture.address.getPort()));
        Future<?> sending = ForkJoinPool.commonPool().submit(() -> {
            client.getOutputStream().write(new byte[20_000]);
            client.shutdownOutput();
            return null;
        });
        context.poller().await(TimeUnit.MINUTES.toMillis(1));
        Socket socket = fixture.addResource(listener.accept());
        socket.attach(context.poller());
        ByteBuffer received = ByteBuffer.allocateDirect(30_000);

        while (!socket.isReadable() || socket.read(received) >= 0) {
            context.poller().await(1);
        }

        assertThat(sending).succeedsWithin(Duration.ofMinutes(1));
        assertThat(received.position()).isEqualTo(20_000);
    }

    @Test
    void payloadIsNotOnTheWire() {
        fixture.listen(BoringSsl.PROVIDER);
        CorruptingNetwork network = new CorruptingNetwork(fixture.tcp.network());
        TransportContext context = fixture.createClient(TlsProvider.JDK).wrapContext(fixture.tcp.withNetwork(network));
        Pair pair = fixture.connect(fixture.createDialer(context, fixture.address));
        byte[] payload = "BUY 100 SYM1".getBytes(ISO_8859_1);

        pair.initiated().offer(FRAME_TYPE, new UnsafeBuffer(payload), 0, payload.length);
        pair.initiated().flush();

        fixture.pollUntil(() -> pair.accepted().poll(DISCARD) == 1);
        assertThat(network.lastWrite).hasSizeGreaterThan(payload.length).doesNotContain("SYM1");
    }

    @Test
    void optionalPortServesTlsAndPlaintextClients() {
        fixture.listen(
                fixture.createServerContext(fixture.loadCertificate(), Requirement.OPTIONAL, BoringSsl.PROVIDER),
                fixture.address);
        assertDeliveryAfterBackPressure(fixture.connect(TlsClient.PLAINTEXT));
        assertDeliveryAfterBackPressure(fixture.connect(fixture.createClient(TlsProvider.JDK)));
    }

    private void exchangeFrames(Pair pair, int frameCount) {
        for (int index = 0; index < frameCount; index++) {
            pair.initiated().claim(FRAME_TYPE, 100);
            pair.initiated().flush();
            while (pair.accepted().poll(DISCARD) == 0 && pair.accepted().isOpen()) {
                fixture.tcp.poller().poll();
            }
        }
        assertThat(pair.accepted().getCloseReason()).isNull();
    }

    private void assertDeliveryAfterBackPressure(Pair pair) {
        FrameStream requests = new FrameStream(pair.initiated(), pair.accepted());
        FrameStream replies = new FrameStream(pair.accepted(), pair.initiated());
        requests.sendUntilBackPressured();
        replies.sendUntilBackPressured();
        fixture.pollUntil(
                () -> List.of(requests.isDelivered(), replies.isDelivered()).equals(List.of(true, true)));
    }
}
