package com.rakestone.storage.disk;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** File names with a zero-padded number, which sort in numeric order. */
public final class NumberedFiles {
    private NumberedFiles() {}

    public static String getName(String prefix, long number, String suffix) {
        return prefix + String.format(Locale.ROOT, "%012d", number) + suffix;
    }

    /** Returns the numbers of the files with this prefix and suffix, ascending. */
    public static List<Long> listNumbers(Disk disk, String prefix, String suffix) {
        Pattern pattern = Pattern.compile(Pattern.quote(prefix) + "(\\d{12})" + Pattern.quote(suffix));
        return disk.list(prefix).stream()
                .map(pattern::matcher)
                .filter(Matcher::matches)
                .map(matcher -> Long.parseLong(matcher.group(1)))
                .toList();
    }
}
