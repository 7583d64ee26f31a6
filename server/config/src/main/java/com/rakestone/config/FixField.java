package com.rakestone.config;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A constant field of a FIX message, written {@code TAG=VALUE}. */
public record FixField(int tag, String value) {
    public static final int MAX_VALUE_LENGTH = 256;
    static final int MAX_TAG = 999_999;

    private static final Pattern SYNTAX = Pattern.compile("([1-9]\\d{0,5})=(.*)", Pattern.DOTALL);

    /** The adapter writes these itself, and a repeated tag makes a message invalid. */
    private static final Set<Integer> RESERVED_TAGS = Set.of(
            7, 8, 9, 10, 11, 16, 18, 34, 35, 36, 38, 40, 41, 43, 44, 49, 52, 54, 55, 56, 59, 60, 98, 108, 112, 122, 123,
            141);

    /** Throws {@link IllegalArgumentException}, whose message omits the value because it may be a password. */
    public static FixField parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "a field must have the format TAG=VALUE, with a TAG from 1 to " + MAX_TAG);
        }
        int tag = Integer.parseInt(matcher.group(1));
        requireUnreservedTag(tag);
        requireValidValue("the value of tag " + tag, matcher.group(2));
        return new FixField(tag, matcher.group(2));
    }

    /** Returns the fields as they appear in a message, each with its separator. */
    public static byte[] encodeFields(Stream<FixField> fields) {
        return fields.map(field -> field.tag() + "=" + field.value() + '\1')
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.US_ASCII);
    }

    static void requireUnreservedTag(int tag) {
        if (RESERVED_TAGS.contains(tag)) {
            throw new IllegalArgumentException("tag " + tag + " is set by the gateway");
        }
    }

    static void requireValidValue(String description, String value) {
        if (value.isEmpty()
                || value.length() > MAX_VALUE_LENGTH
                || !value.chars().allMatch(character -> character >= ' ' && character <= '~')) {
            throw new IllegalArgumentException(
                    description + " must have 1 to " + MAX_VALUE_LENGTH + " printable ASCII characters");
        }
    }

    @Override
    public String toString() {
        return "FixField[tag=" + tag + "]";
    }
}
