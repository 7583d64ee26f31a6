package com.rakestone.acceptor;

import com.rakestone.config.FixClientSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Properties;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The tags that one version of the specification permits in the messages that the port reads. It never changes. */
final class Dictionary {
    private static final Dictionary FIX_42 = new Dictionary(FixClientSettings.FIX_42);
    private static final Dictionary FIX_44 = new Dictionary(FixClientSettings.FIX_44);

    final BitSet definedTags;
    final BitSet headerTags;
    final BitSet trailerTags;

    private final Int2ObjectHashMap<BitSet> bodyTagsByType = new Int2ObjectHashMap<>();
    private final int[][] membersByCountTag;

    private Dictionary(String beginString) {
        Properties lists = new Properties();
        try (InputStream input = Dictionary.class.getResourceAsStream(beginString + ".properties")) {
            lists.load(input);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
        definedTags = parseSet(lists.getProperty("defined"));
        headerTags = parseSet(lists.getProperty("header"));
        trailerTags = parseSet(lists.getProperty("trailer"));
        membersByCountTag = new int[definedTags.length()][];
        for (String key : lists.stringPropertyNames()) {
            String name = key.substring(key.indexOf('.') + 1);
            if (key.startsWith("message.")) {
                bodyTagsByType.put(name.charAt(0), parseSet(lists.getProperty(key)));
            } else if (key.startsWith("group.")) {
                membersByCountTag[Integer.parseInt(name)] =
                        parseList(lists.getProperty(key)).toArray();
            }
        }
    }

    static Dictionary getDictionary(String beginString) {
        return beginString.equals(FixClientSettings.FIX_42) ? FIX_42 : FIX_44;
    }

    BitSet getBodyTags(char messageType) {
        return Objects.requireNonNull(bodyTagsByType.get(messageType));
    }

    /** Returns null unless {@code tag} counts the entries of a repeating group. */
    int @Nullable [] findGroupMembers(int tag) {
        return tag < membersByCountTag.length ? membersByCountTag[tag] : null;
    }

    private static BitSet parseSet(String text) {
        return parseList(text).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** {@code text} has tags and ranges of tags, as in "1 11-13". */
    private static IntStream parseList(String text) {
        return Arrays.stream(text.split(" ", -1))
                .map(range -> range.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])));
    }
}
