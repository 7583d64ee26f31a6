package com.rakestone.eventstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexRunTest {
    private static final long MAX_SEQUENCE = (1L << 40) - 1;
    private static final List<Long> HASHES = List.of(0L, 1L, IdHash.MAX_VALUE / 2, IdHash.MAX_VALUE);

    /** A small page holds 20 entries, so some hashes start at a page boundary and the others within a page. */
    private static final int ENTRIES_PER_HASH = 50;

    private final StoreResources resources = new StoreResources(new StoreFixture(1).createContext());

    @ParameterizedTest
    @ValueSource(ints = {FilterBlock.UNKNOWN_INDEX, 0, 100, 200})
    void equalHashesAreFoundAcrossPagesWithTheLargestSequences(int firstEntryIndex) {
        IndexRun run = writeRun();
        PageLog log = new PageLog(resources.options);
        PageLoader loader =
                new PageLoader(resources, log, new PageLogFiles(resources, log), PageLoader.Mode.READ_AND_CACHE);
        LongArrayList sequences = new LongArrayList();

        HASHES.forEach(hash -> run.collectSequences(hash, firstEntryIndex, loader, resources.createPage(), sequences));

        assertThat(sequences.toLongArray())
                .isEqualTo(LongStream.range(0, run.layout.entryCount())
                        .map(index -> MAX_SEQUENCE - index)
                        .toArray());
    }

    private IndexRun writeRun() {
        IndexCursor source = new IndexCursor() {
            private int entryIndex;

            @Override
            boolean advance() {
                hash = HASHES.get(entryIndex / ENTRIES_PER_HASH);
                sequence = MAX_SEQUENCE - entryIndex++;
                return true;
            }
        };
        RunLayout layout = new RunLayout(0, HASHES.size() * ENTRIES_PER_HASH, resources.options.pageLength());
        RunWriter writer = new RunWriter(resources, new RunWriter.Buffers(resources), layout, source);
        return Stream.generate(writer::runStep)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }
}
