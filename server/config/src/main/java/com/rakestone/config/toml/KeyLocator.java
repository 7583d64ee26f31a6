package com.rakestone.config.toml;

import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;

/**
 * Finds the line that defines a key. Jackson's TOML tree has no locations, so this searches for the shortest prefix of
 * the document that contains the key.
 */
final class KeyLocator {
    private KeyLocator() {}

    /** Returns the line of the key at {@code jsonPointer}, or of its nearest enclosing table if it is missing. */
    static int findLineNumber(String document, String jsonPointer) {
        JsonNode tree = Toml.parseTree(document);
        JsonPointer pointer = JsonPointer.compile(jsonPointer);
        while (tree.at(pointer).isMissingNode()) {
            pointer = pointer.head();
        }
        List<String> lines = document.lines().toList();
        int low = 1;
        int high = lines.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (parsePrefix(lines, middle).at(pointer).isMissingNode()) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static JsonNode parsePrefix(List<String> lines, int minLineCount) {
        for (int lineCount = minLineCount; ; lineCount++) {
            try {
                return Toml.parseTree(String.join("\n", lines.subList(0, lineCount)));
            } catch (JacksonException ignored) {
                // The prefix ends inside a multi-line value, so it is extended to the end of that value.
            }
        }
    }
}
