package com.rakestone.acceptor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HashIndexTest {
    private static final int NEXT = 0;
    private static final int HASH = 4;

    @Test
    void splitsKeepEveryEntryNewestFirstInAShortChain() {
        Arena arena = new Arena();
        HashIndex index = new HashIndex(arena, NEXT, entry -> arena.getInt(entry, HASH));
        SplittableRandom random = new SplittableRandom(1);
        int[] hashes = random.ints(20_000).toArray();
        Map<Integer, List<Integer>> expectedEntries = new HashMap<>();
        for (int count = 0; count < hashes.length; count++) {
            int hash = hashes[random.nextInt(hashes.length)];
            int entry = arena.allocate(Long.BYTES);
            arena.putInt(entry, HASH, hash);
            index.addEntry(entry);
            expectedEntries.computeIfAbsent(hash, key -> new ArrayList<>()).add(0, entry);
        }

        expectedEntries.forEach((hash, expected) -> {
            List<Integer> chain = new ArrayList<>();
            for (int entry = index.getFirstEntry(hash); entry != Arena.NONE; entry = index.getNextEntry(entry)) {
                chain.add(entry);
            }
            assertThat(chain).hasSizeLessThan(30).containsSubsequence(expected);
        });
    }
}
