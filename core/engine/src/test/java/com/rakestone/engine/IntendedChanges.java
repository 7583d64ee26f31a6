package com.rakestone.engine;

import com.rakestone.legacy.v4.GoldenJournal.Step;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;

/** The reviewed differences between the outputs of version 4 and of the live engine. See {@link OracleTest}. */
final class IntendedChanges {
    /** Changes of the output alone. Each turns a line of version 4 into the line that the live engine must give. */
    private static final List<UnaryOperator<String>> REWRITES = List.of(
            // The state of a group names its version.
            line -> line.replace(" .data.activeVersion=4 ", " .data.activeVersion=5 "));

    /**
     * Changes of the state. Each gets an entry with its recorded lines, and the live engine's lines. If it returns true,
     * those lines are not compared, and the live engine continues from the converted state after that entry.
     */
    private static final List<BiPredicate<Step, List<String>>> DIVERGENCES = List.of();

    private IntendedChanges() {}

    static List<String> rewriteLines(List<String> recordedLines) {
        List<String> lines = recordedLines;
        for (UnaryOperator<String> rewrite : REWRITES) {
            lines = lines.stream().map(rewrite).toList();
        }
        return lines;
    }

    static boolean isDivergence(Step step, List<String> liveLines) {
        return DIVERGENCES.stream().anyMatch(divergence -> divergence.test(step, liveLines));
    }
}
