package com.rakestone.fixvenue;

import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SymbolsFile;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.storage.disk.FileSystemDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.agrona.IoUtil;
import quickfix.ConfigError;
import quickfix.NoopStoreFactory;

/** Compiles QuickFIX/J's request path, by trading with a temporary venue before the real one starts. */
public final class FixWarmUp {
    private static final int ROUNDS_PER_BATCH = 50;
    private static final int REQUESTS_PER_ROUND = 4;
    private static final int MAX_REQUEST_COUNT = 200_000;

    private FixWarmUp() {}

    /** The temporary venue has its own port and its own ledger, which is deleted afterwards. */
    public static void run(ClusterConfiguration configuration, String venueName, Duration maxDuration) {
        FixVenueOptions options = FixVenueOptions.create(configuration, venueName);
        List<SymbolDefinition> symbols = SymbolsFile.read(configuration.symbolsFile());
        if (maxDuration.isZero() || options.sessions().isEmpty() || symbols.isEmpty()) {
            return;
        }
        Path directory = configuration.getVenue(venueName).getDataDirectory().resolve("warm-up");
        IoUtil.delete(directory.toFile(), true);
        try (FixVenueProcess venue = FixVenueProcess.startTemporary(
                        options.withDefaultSwitches(), FileSystemDisk.create(directory), configuration.symbolsFile());
                FixInitiator initiator = new FixInitiator(
                        options.sessions().values().iterator().next(),
                        venue.getAddress(),
                        symbols.get(0).symbol(),
                        new NoopStoreFactory())) {
            long endTimeNs = System.nanoTime() + maxDuration.toNanos();
            long firstId = 1;
            while (firstId < MAX_REQUEST_COUNT && System.nanoTime() < endTimeNs) {
                firstId = tradeBatch(initiator, symbols.get(0), firstId);
            }
        } catch (ConfigError | InterruptedException cause) {
            throw new IllegalStateException("the warm-up of venue " + venueName + " failed", cause);
        } finally {
            IoUtil.delete(directory.toFile(), true);
        }
    }

    /** Returns the next unused ID. Each request has at least one report. */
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
        for (long id = firstId; id < endId; id++) {
            initiator.receiveMessage();
        }
        return endId;
    }
}
