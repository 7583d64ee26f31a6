package com.rakestone.fixvenue;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SymbolsFile;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Side;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.agrona.IoUtil;
import quickfix.ConfigError;
import quickfix.NoopStoreFactory;
import quickfix.SessionID;
import quickfix.field.ClOrdID;

/** Compiles an acceptor's request and resend paths, by trading with a temporary venue before the real one starts. */
public final class FixWarmUp {
    private static final int ROUNDS_PER_BATCH = 50;
    private static final int REQUESTS_PER_ROUND = 4;
    private static final int REQUESTS_PER_RESEND = 20_000;
    private static final int RESENT_REPORT_COUNT = 5000;
    private static final int STORE_CAPACITY = 4 << 20;

    private FixWarmUp() {}

    /** The temporary venue has its own port and its own ledger, which is deleted afterwards. */
    public static void run(ClusterConfiguration configuration, FixVenueOptions options, Duration duration) {
        String venueName = options.getVenueName();
        List<SymbolDefinition> symbols = SymbolsFile.read(configuration.symbolsFile()).stream()
                .filter(symbol -> symbol.getScale().isDefault())
                .limit(1)
                .toList();
        if (duration.isZero() || options.sessions().isEmpty() || symbols.isEmpty()) {
            return;
        }
        Path directory = configuration.getVenue(venueName).getDataDirectory().resolve("warm-up");
        IoUtil.delete(directory.toFile(), true);
        FixVenueOptions reducedOptions = options.reduceForWarmUp();
        AcceptorResources resources = new AcceptorResources(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                directory,
                configuration.symbolsFile(),
                STORE_CAPACITY,
                0);
        try (FixVenueProcess venue = FixVenueProcess.start(reducedOptions, resources)) {
            SessionID sessionId = reducedOptions.sessions().values().iterator().next();
            tradeUntil(
                    System.nanoTime() + duration.toNanos(),
                    Address.ofLoopback(venue.getPort()),
                    sessionId,
                    symbols.get(0));
        } catch (ConfigError | InterruptedException cause) {
            throw new IllegalStateException("the warm-up of venue " + venueName + " failed", cause);
        } finally {
            IoUtil.delete(directory.toFile(), true);
        }
    }

    private static void tradeUntil(long endTimeNs, Address address, SessionID sessionId, SymbolDefinition symbol)
            throws ConfigError, InterruptedException {
        try (FixInitiator initiator = new FixInitiator(sessionId, address, symbol.symbol(), new NoopStoreFactory())) {
            long firstId = 1;
            while (System.nanoTime() - endTimeNs < 0) {
                firstId = tradeBatch(initiator, symbol, firstId);
                if (firstId % REQUESTS_PER_RESEND == 1) {
                    initiator.requestResend(RESENT_REPORT_COUNT);
                }
            }
        }
    }

    /** Returns the next unused ID, once the last request has an answer. */
    private static long tradeBatch(FixInitiator initiator, SymbolDefinition symbol, long firstId)
            throws InterruptedException {
        long endId = firstId + ROUNDS_PER_BATCH * REQUESTS_PER_ROUND;
        long quantity = symbol.lotSize();
        long price = symbol.referencePrice() / symbol.tickSize() * symbol.tickSize();
        for (long id = firstId; id < endId; id += REQUESTS_PER_ROUND) {
            initiator.sendMessage(initiator.createOrder(id, Side.BUY, quantity, price - 9 * symbol.tickSize()));
            initiator.sendMessage(initiator.createReplace(id + 1, id, Side.BUY, quantity, price - symbol.tickSize()));
            initiator.sendMessage(initiator.createCancel(id + 2, id + 1, Side.BUY));
            initiator.sendMessage(initiator.createOrder(id + 3, Side.SELL, quantity, price));
        }
        String answeredId;
        do {
            answeredId =
                    initiator.receiveMessage().getOptionalString(ClOrdID.FIELD).orElse("");
        } while (!answeredId.isEmpty() && !answeredId.equals(FixInitiator.formatId(endId - 1)));
        return endId;
    }
}
