package com.rakestone.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashSeedTest {
    private static final int KEY_COUNT = 1000;

    @AfterEach
    void restoreSeed() {
        KeyedTable.setHashSeed(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keysThatCollideInOneProcessDoNotInAnother(long randomSeed) {
        KeyedTable known = createTable();
        long[] collidingKeys = LongStream.iterate(1, key -> key + 1)
                .filter(key -> (known.computeHash(1, key) & 0xFFFFFF) == 0)
                .limit(KEY_COUNT)
                .toArray();
        assertThat(countLinksOfLongestChain(known, collidingKeys)).isEqualTo(KEY_COUNT);

        KeyedTable.setHashSeed(new SplittableRandom(randomSeed).nextLong());

        assertThat(countLinksOfLongestChain(createTable(), collidingKeys)).isLessThan(10);
    }

    private static KeyedTable createTable() {
        return new KeyedTable(KeyedTable.createKeyedLayout(), KEY_COUNT);
    }

    /** A search or a deletion visits at most this many links. */
    private static int countLinksOfLongestChain(KeyedTable table, long[] keys) {
        LongStream.of(keys).forEach(key -> table.insertRow(1, key));
        return LongStream.of(keys)
                .mapToInt(key -> (int) IntStream.iterate(
                                table.getFirstLink(table.computeHash(1, key)), link -> link != 0, table::getNextLink)
                        .count())
                .max()
                .orElseThrow();
    }
}
