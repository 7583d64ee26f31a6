package com.rakestone.simulation.cluster;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Durability;
import com.rakestone.config.VenueSwitches;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.GatewayIdentity;
import com.rakestone.gateway.GatewayOptions;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.gateway.state.StateOptions;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.journal.Batch;
import com.rakestone.transport.BufferSizes;
import com.rakestone.venue.VenueSizes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a {@link SimulatedCluster} consists of. The defaults are two venues, two strategies and very small buffers. */
public final class ClusterOptions {
    public static final int FIRST_TRADING_DAY = 20_300_107;
    public static final long REFERENCE_PRICE = 1_000_000;
    public static final long TICK_SIZE = 100;
    public static final List<SymbolDefinition> SYMBOLS = Stream.of("AAA", "BBB")
            .map(name -> new SymbolDefinition(
                    name, REFERENCE_PRICE, TICK_SIZE, 1, SymbolDefinition.DEFAULT_PRICE_BAND_BASIS_POINTS))
            .toList();

    public static final VenueSwitches WITHOUT_BACKGROUND_ORDERS =
            VenueSwitches.DEFAULTS.withOverrides(List.of("background_orders_per_second=0"));

    public final ClusterBuilder builder = new ClusterBuilder()
            .venueNames(List.of("ALPHA", "BRAVO"))
            .venueSwitches(WITHOUT_BACKGROUND_ORDERS)
            .strategies(ClusterBuilder.createStrategies(2));

    /** {@link #SYMBOLS}, with any valuations. */
    public List<SymbolDefinition> symbols = SYMBOLS;

    /** Gives each account its initial limits. */
    public Function<String, AccountLimits> limits = ClusterOptions::createAmpleLimits;

    /** A power of two that multiplies every buffer and window. At 1, a few dozen orders cause back-pressure. */
    public int bufferScale = 1;

    /** The groups that start as if they had been added to a running cluster. */
    public Set<Integer> addedGroupIds = Set.of();

    /** What each gateway's first build supports. */
    public VersionRange versions = Versions.SUPPORTED;

    /** Whether a FIX venue refuses a Logon with ResetSeqNumFlag that a later connection's logon has overtaken. */
    public boolean refusesDelayedResets;

    /** The most messages that a FIX venue requests at once; 0 for a range without an end. */
    public int fixRequestChunkSize;

    /** Whether the FIX venues of a random run get {@code send_order_id}. */
    public boolean requiresFixOrderIds;

    /** A FIX venue rejects a ResendRequest for more messages than this; 0 for no limit. */
    public int maxFixResendCount;

    /** Whether a FIX venue varies its reports as other venues do. */
    public boolean variesFixReports;

    /** Whether such a venue also reports some fills after their order's cancel. */
    public boolean delaysFixFills;

    /** Whether a FIX venue now refuses some of the gateway's own cancels, once for each order. That delays their end by seconds. */
    public boolean refusesFixCancels;

    public boolean refusesMassCancels;

    /** A FIX venue neither executes nor answers this share of its mass cancels. */
    public double ignoredMassCancelProbability;

    /** Whether a FIX venue with new numbers answers a Logon with a higher number by a Logout, not a ResendRequest. */
    public boolean requiresNumberOneAfterReset;

    /** Assignments to the switches of the OUCH venues, such as {@code ouch.second_login=evict}. */
    public List<String> ouchSwitches = List.of();

    /** Whether the operator changes a group of five replicas between three and five voters. */
    public boolean changesVoters;

    public int strategyStageCount = 1;
    public int venueStageCount = 1;
    public long snapshotIntervalEntries = 1_000_000;

    /** The simulated duration of a step in which some agent had work. */
    public long busyStepNs = TimeUnit.MICROSECONDS.toNanos(100);

    /** The probability that a gateway's thread does not run in a step, which varies the interleaving. */
    public double threadSkipProbability;

    public static AccountLimits createAmpleLimits(String account) {
        return new AccountLimits(account, 1L << 50, 1L << 30, 1L << 30, 1_000_000, 1L << 20, 1L << 40);
    }

    /** Sets each optional type to the value that disables it. */
    public static AccountLimits disableOptionalLimits(AccountLimits limits) {
        return AccountLimits.of(
                limits.account(), type -> type.isRequired() ? limits.getLimit(type) : type.getDisablingValue());
    }

    VenueSizes getVenueSizes() {
        return new VenueSizes(16 * bufferScale, 8 * bufferScale, VenueSizes.MINIMAL.bufferCapacity());
    }

    int getSocketCapacity() {
        return 4096 * bufferScale;
    }

    GatewayOptions createGatewayOptions(GatewayIdentity identity) {
        ReplicaOptions replica = new ReplicaOptions()
                .memoryDurability(identity.configuration().durability() == Durability.MEMORY)
                .primaryPriority(identity.getReplica().primaryPriority())
                .preferenceDelayNs(TimeUnit.SECONDS.toNanos(1))
                .maxUnappliedEntries(48L * bufferScale)
                .chunkLength(2048 * bufferScale);
        StorageOptions storage = StorageOptions.small();
        storage.maxBatchLength(Math.min(Batch.MAX_LENGTH, storage.getMaxBatchLength() * bufferScale))
                .tailLength(storage.getTailLength() * bufferScale)
                .segmentLength(storage.getSegmentLength() * bufferScale)
                .retentionIntervalNs(TimeUnit.MILLISECONDS.toNanos(20));
        StateOptions state = new StateOptions(
                HeapBudget.UNCHECKED,
                new EventStoreOptions(
                        256, 16 * bufferScale, 2 * bufferScale, 16 * bufferScale, 16 * bufferScale, 32 * bufferScale),
                32L * bufferScale,
                snapshotIntervalEntries,
                snapshotIntervalEntries
                        / identity.configuration().getGroup(identity.groupId()).countMembers()
                        * identity.replicaId());
        BufferSizes buffers = new BufferSizes(1024 * bufferScale, 1024 * bufferScale);
        return new GatewayOptions(
                strategyStageCount,
                venueStageCount,
                4096 * bufferScale,
                16 * bufferScale,
                buffers,
                buffers,
                storage,
                replica,
                state);
    }
}
