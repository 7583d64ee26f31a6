package com.rakestone.simulation;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one seed.
 *
 * @param hash equal in every run of this seed, layout and build
 * @param failure the broken invariant, or null if the run was clean
 */
public record SeedResult(
        long seed,
        long hash,
        long simulatedTimeNs,
        Map<String, Long> pathCounts,
        @Nullable Throwable failure) {}
