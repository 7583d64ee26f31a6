package com.rakestone.gateway.adapters.fix.log;

import com.rakestone.config.FixField;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the log must not show of one session's messages. */
public final class Credentials {
    private static final String MASK = "***";

    /** Signature, SecureData, RawData, Password, NewPassword, and the encrypted forms of the last two. */
    private static final List<Integer> SECRET_TAGS = List.of(89, 91, 96, 554, 925, 1402, 1404);

    /** BodyLength, the lengths of raw data and CheckSum would reveal a secret's length and the sum of its bytes. */
    private static final Pattern DERIVED_FIELD = compileFieldPattern(Stream.of(9, 10, 90, 93, 95, 1401, 1403));

    private static final Pattern TEXT_FIELD = compileFieldPattern(Stream.of(58, 355));

    /** A shorter value, such as a flag, would mask parts of ordinary words. */
    private static final int MIN_QUOTED_LENGTH = 4;

    private final List<FixField> fields;
    private final List<Integer> otherTags;
    private final Pattern secretField;
    private final List<String> quotableValues;

    /** {@code fields} are those of the credentials file. {@code otherTags} are secret too, such as a signature's. */
    public Credentials(List<FixField> fields, List<Integer> otherTags) {
        this.fields = fields;
        this.otherTags = otherTags;
        secretField = compileFieldPattern(Stream.of(
                        SECRET_TAGS,
                        otherTags,
                        fields.stream().map(FixField::tag).toList())
                .flatMap(List::stream));
        quotableValues = fields.stream()
                .map(FixField::value)
                .filter(value -> value.length() >= MIN_QUOTED_LENGTH)
                .sorted(Comparator.comparing(String::length).reversed())
                .toList();
    }

    /** The queue can still have messages with a session's former credentials. */
    Credentials merge(Credentials other) {
        return new Credentials(
                Stream.concat(fields.stream(), other.fields.stream()).distinct().toList(),
                Stream.concat(otherTags.stream(), other.otherTags.stream())
                        .distinct()
                        .toList());
    }

    /** Masks the secret fields, and each credential that a venue quotes in a text. */
    String maskSecrets(String message) {
        String masked = TEXT_FIELD
                .matcher(secretField.matcher(message).replaceAll("$1" + MASK))
                .replaceAll(field -> Matcher.quoteReplacement(field.group(1) + maskQuotedValues(field.group(2))));
        return masked.equals(message) ? message : DERIVED_FIELD.matcher(masked).replaceAll("$1" + MASK);
    }

    private String maskQuotedValues(String text) {
        return quotableValues.stream().reduce(text, (masked, value) -> masked.replace(value, MASK));
    }

    /** The groups are the separator with the tag, and the value. */
    private static Pattern compileFieldPattern(Stream<Integer> tags) {
        return Pattern.compile(
                tags.map(String::valueOf).collect(Collectors.joining("|", "(\\x01(?:", ")=)([^\\x01]*)")));
    }
}
