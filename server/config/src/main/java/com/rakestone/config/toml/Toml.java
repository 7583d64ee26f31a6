package com.rakestone.config.toml;

import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Maps TOML documents to records, strictly: an unknown key, a missing key or a value of another type is an error.
 *
 * <p>A key is its record component's name in snake case. It is required unless the component has a {@link Default} or
 * is an {@link Optional}. A component is a boolean, int, long, double, string, enum, path, {@link Address}, record or list.
 */
public final class Toml {
    private static final TomlMapper MAPPER = new TomlMapper();
    private static final Pattern ASSIGNMENT = Pattern.compile("\\s*([\\w.]+)\\s*=\\s*(\\S.*)");
    private static final Pattern TOML_LITERAL = Pattern.compile("true|false|[-+]?[\\d_.]+|[\"'\\[{].*");
    private static final Path WORKING_DIRECTORY = Path.of("").toAbsolutePath();

    private Toml() {}

    /** Reads {@code file}. Relative paths in it are resolved against its directory. */
    public static <T extends Record> T read(Path file, Class<T> type) {
        String document = TextFiles.read(file);
        try {
            return new RecordBinder(getDirectory(file)).bindRecord(parseTree(document), type);
        } catch (JacksonException cause) {
            int lineNumber =
                    cause.getLocation() == null ? 1 : cause.getLocation().getLineNr();
            throw new InvalidInputException(file, lineNumber, "invalid TOML: " + cause.getOriginalMessage());
        } catch (InvalidSettingException cause) {
            throw new InvalidInputException(
                    file,
                    KeyLocator.findLineNumber(document, cause.toJsonPointer()),
                    String.valueOf(cause.getMessage()));
        }
    }

    public static void write(Path file, Record root) {
        TextFiles.write(file, format(root, getDirectory(file)));
    }

    /** Returns the text of a file in {@code directory}, to which its paths are relative. */
    public static String format(Record root, Path directory) {
        return RecordFormatter.format(root, directory.toAbsolutePath().normalize());
    }

    /** Sets {@code key} in the section at {@code jsonPointer}, and keeps the file's other lines and comments. */
    public static void updateKey(Path file, String jsonPointer, String key, int value) {
        String document = TextFiles.read(file);

        List<String> lines = new ArrayList<>(document.lines().toList());
        int lineNumber = KeyLocator.findLineNumber(document, jsonPointer + "/" + key);
        if (!lines.get(KeyLocator.findLineNumber(document, jsonPointer) - 1)
                .strip()
                .startsWith("[")) {
            throw new InvalidInputException(
                    file, lineNumber, "cannot edit an inline table; set " + key + " = " + value);
        }
        if (parseTree(document).at(jsonPointer).has(key)) {
            lines.set(lineNumber - 1, lines.get(lineNumber - 1).replaceFirst("=\\s*\\w+", "= " + value));
        } else {
            lines.add(lineNumber, key + " = " + value);
        }
        TextFiles.write(file, String.join("\n", lines) + "\n");
    }

    /** Returns an instance of {@code type}, all of whose keys must be optional. */
    public static <T extends Record> T createDefaults(Class<T> type) {
        return createDefaults(type, Map.of());
    }

    /** Returns an instance of {@code type} that has {@code requiredValues}, and defaults for its other keys. */
    public static <T extends Record> T createDefaults(Class<T> type, Map<String, String> requiredValues) {
        return new RecordBinder(WORKING_DIRECTORY).bindRecord(MAPPER.valueToTree(requiredValues), type);
    }

    /** Returns a copy of {@code settings} with each {@code key=value} assignment applied. Strings need no quotes. */
    public static <T extends Record> T applyOverrides(T settings, Class<T> type, List<String> assignments) {
        JsonNode tree = parseTree(RecordFormatter.format(settings, WORKING_DIRECTORY));
        for (String assignment : assignments) {
            tree = MAPPER.readerForUpdating(tree).readValue(parseAssignment(assignment));
        }
        return new RecordBinder(WORKING_DIRECTORY).bindRecord(tree, type);
    }

    static JsonNode parseTree(String document) {
        return MAPPER.readTree(document);
    }

    /** Returns a TOML basic string, whose escapes are those of JSON. */
    static String quoteString(String text) {
        return StringNode.valueOf(text).toString();
    }

    private static JsonNode parseAssignment(String assignment) {
        Matcher matcher = ASSIGNMENT.matcher(assignment);
        if (!matcher.matches()) {
            throw new InvalidInputException("setting '" + assignment + "' is not in the format key=value");
        }
        String value = matcher.group(2);
        try {
            return parseTree(
                    matcher.group(1) + " = " + (TOML_LITERAL.matcher(value).matches() ? value : quoteString(value)));
        } catch (JacksonException cause) {
            throw new InvalidInputException("setting '" + assignment + "': " + cause.getOriginalMessage());
        }
    }

    private static Path getDirectory(Path file) {
        return file.toAbsolutePath().normalize().resolveSibling("");
    }
}
