package com.rakestone.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The tags that a decoder reads, each with a dense index. It is immutable, so that sessions share its cache lines. */
public final class TagSet {
    /** The index of every tag outside the set. */
    static final int OTHER_INDEX = 0;

    /** The index of the tags of raw data, and of the invalid tag 0. Only a {@link BodyFilter} can parse such a field. */
    static final int SPECIAL_INDEX = 1;

    /** The fields of FIX 4.2 to 5.0 SP2 that may contain the separator. The field before each has its length. */
    private static final BitSet DATA_TAGS = IntStream.of(
                    89, 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622, 1185, 1278, 1281, 1283,
                    1398, 1402, 1404, 1469)
            .collect(BitSet::new, BitSet::set, BitSet::or);

    /** The last element stands for all higher tags. */
    private final char[] indexes;

    private final int indexCount;

    public TagSet(int... tags) {
        indexes = new char[Math.max(DATA_TAGS.length(), IntStream.of(tags).max().orElse(0)) + 2];
        IntStream.concat(IntStream.of(0), DATA_TAGS.stream()).forEach(tag -> indexes[tag] = SPECIAL_INDEX);
        int nextIndex = SPECIAL_INDEX + 1;
        for (int tag : tags) {
            if (indexes[tag] != OTHER_INDEX) {
                throw new IllegalArgumentException("tag " + tag + " is repeated, or is that of raw data");
            }
            indexes[tag] = (char) nextIndex++;
        }
        indexCount = nextIndex;
    }

    int getIndex(int tag) {
        return indexes[Math.min(tag, indexes.length - 1)];
    }

    int getIndexCount() {
        return indexCount;
    }

    public static boolean isDataTag(int tag) {
        return DATA_TAGS.get(tag);
    }

    public static boolean isDataLengthTag(int tag) {
        return tag == FIX42Tags.SignatureLength || (DATA_TAGS.get(tag + 1) && tag + 1 != FIX42Tags.Signature);
    }
}
