package com.rakestone.audit.trail;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongArrayList;

/**
 * One immutable file of an index, with consecutive records. They are stored by strategy, account and symbol, so that a
 * filter reads few blocks. After the record {@link Blocks} follow the buckets of a hash table: sorted words, each with one
 * of the {@link IndexKeys} and the offset of a block that has a record with that key.
 */
record IndexPart(long minTimeNs, long maxTimeNs, List<Integer> bucketOffsets) {
    private static final int BLOCK_RECORD_COUNT = 128;
    private static final int BUCKET_BITS = 7;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;

    record Encoded(IndexPart part, ByteBuffer contents) {}

    private record Cluster(int strategyId, String account, String symbol) {
        static final Comparator<Cluster> ORDER = Comparator.comparingInt(Cluster::strategyId)
                .thenComparing(Cluster::account)
                .thenComparing(Cluster::symbol);
    }

    /** {@code records} are in journal order, and not empty. */
    static Encoded encodePart(List<TrailRecord> records) {
        List<TrailRecord> clustered = clusterRecords(records);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        List<LongArrayList> buckets =
                Stream.generate(LongArrayList::new).limit(BUCKET_COUNT).toList();
        List<Integer> bucketOffsets = new ArrayList<>();
        IntHashSet keys = new IntHashSet();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        for (int start = 0; start < clustered.size(); start += BLOCK_RECORD_COUNT) {
            List<TrailRecord> block = clustered.subList(start, Math.min(clustered.size(), start + BLOCK_RECORD_COUNT));
            keys.clear();
            block.forEach(record -> IndexKeys.listKeys(record, keys::add));
            int blockOffset = file.size();
            keys.forEachInt(key -> buckets.get(getBucket(key)).addLong((long) key << Integer.SIZE | blockOffset));
            Blocks.appendBlock(RecordCodec.encodeRecords(block), deflater, file);
        }
        for (LongArrayList bucket : buckets) {
            ByteBuffer words = ByteBuffer.allocate(bucket.size() * Long.BYTES);
            bucket.longStream().sorted().forEach(words::putLong);
            bucketOffsets.add(file.size());
            Blocks.appendBlock(words.array(), deflater, file);
        }
        deflater.end();
        LongSummaryStatistics times =
                records.stream().mapToLong(record -> record.wallClockNs).summaryStatistics();
        return new Encoded(
                new IndexPart(times.getMin(), times.getMax(), bucketOffsets), ByteBuffer.wrap(file.toByteArray()));
    }

    static IndexPart readFrom(DataInputStream input) throws IOException {
        List<Integer> bucketOffsets = new ArrayList<>();
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            bucketOffsets.add(input.readInt());
        }
        return new IndexPart(input.readLong(), input.readLong(), bucketOffsets);
    }

    void writeTo(DataOutputStream output) throws IOException {
        for (int offset : bucketOffsets) {
            output.writeInt(offset);
        }
        output.writeLong(minTimeNs);
        output.writeLong(maxTimeNs);
    }

    /** Returns the offsets of the blocks that may have a record with any of {@code keys}. */
    Set<Integer> findBlocks(Blocks.Reader file, Set<Integer> keys) {
        Set<Integer> blockOffsets = new TreeSet<>();
        for (int bucket :
                keys.stream().mapToInt(IndexPart::getBucket).distinct().toArray()) {
            ByteBuffer words = ByteBuffer.wrap(file.readBlock(bucketOffsets.get(bucket)));
            while (words.hasRemaining()) {
                int key = words.getInt();
                int blockOffset = words.getInt();
                if (keys.contains(key)) {
                    blockOffsets.add(blockOffset);
                }
            }
        }
        return blockOffsets;
    }

    void readAllBlocks(Blocks.Reader file, Consumer<byte[]> consumer) {
        for (int offset = 0; offset < bucketOffsets.get(0); offset = file.getNextOffset()) {
            consumer.accept(file.readBlock(offset));
        }
    }

    private static int getBucket(int key) {
        return key >>> (Integer.SIZE - BUCKET_BITS);
    }

    private static List<TrailRecord> clusterRecords(List<TrailRecord> records) {
        Map<Cluster, List<TrailRecord>> clusters = new HashMap<>();
        int ordinal = 0;
        for (TrailRecord record : records) {
            record.ordinal = ordinal++;
            clusters.computeIfAbsent(
                            new Cluster(record.strategyId, record.account, record.symbol), key -> new ArrayList<>())
                    .add(record);
        }
        return clusters.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Cluster.ORDER))
                .flatMap(cluster -> cluster.getValue().stream())
                .toList();
    }
}
