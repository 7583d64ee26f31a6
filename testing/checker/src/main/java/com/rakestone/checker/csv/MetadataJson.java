package com.rakestone.checker.csv;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.rakestone.checker.history.Exemption;
import com.rakestone.checker.history.RunMetadata;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads and writes history.json, which holds a {@link RunMetadata} and a format version. */
final class MetadataJson {
    static final String FILE_NAME = "history.json";
    private static final String REPORT_FILE_NAME = "report.json";
    private static final String VERSION_KEY = "version";
    private static final String START_TIME_KEY = "start_time_ns";
    private static final String STRATEGY_ID_KEY = "strategy_id";
    private static final int VERSION = 1;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .changeDefaultNullHandling(handling -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .build();

    private MetadataJson() {}

    static void writeMetadata(Path directory, RunMetadata metadata) {
        ObjectNode root = MAPPER.createObjectNode().put(VERSION_KEY, VERSION);
        root.setAll(MAPPER.<ObjectNode>valueToTree(metadata));
        TextFiles.write(directory.resolve(FILE_NAME), root.toPrettyString() + "\n");
    }

    /** Reads history.json or, if there is none, the start time in report.json. */
    static RunMetadata readMetadata(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        Path reportFile = directory.resolve(REPORT_FILE_NAME);
        if (!Files.exists(file) && Files.exists(reportFile)) {
            return parseFile(reportFile, root -> createDefaults(reportFile, root));
        }
        return parseFile(file, root -> {
            long version = getInteger(file, root, VERSION_KEY);
            if (version != VERSION) {
                throw new InvalidInputException(
                        file + ": version " + version + " is not supported; expected " + VERSION);
            }
            ObjectNode merged = MAPPER.valueToTree(createDefaults(file, root));
            merged.setAll((ObjectNode) root).remove(VERSION_KEY);
            for (JsonNode exemption : merged.path("exemptions")) {
                if (exemption instanceof ObjectNode fields && !fields.has(STRATEGY_ID_KEY)) {
                    fields.put(STRATEGY_ID_KEY, Exemption.EVERY_STRATEGY);
                }
            }
            return MAPPER.treeToValue(merged, RunMetadata.class);
        });
    }

    private static RunMetadata parseFile(Path file, Function<JsonNode, RunMetadata> converter) {
        try {
            return converter.apply(MAPPER.readTree(TextFiles.read(file)));
        } catch (JacksonException cause) {
            throw new InvalidInputException(file + ": " + cause.getMessage());
        }
    }

    private static RunMetadata createDefaults(Path file, JsonNode root) {
        return RunMetadata.builder(getInteger(file, root, START_TIME_KEY)).build();
    }

    private static long getInteger(Path file, JsonNode root, String key) {
        JsonNode value = root.path(key);
        if (!value.isIntegralNumber()) {
            throw new InvalidInputException(file + ": " + key + " '" + value + "' is not an integer");
        }
        return value.longValue();
    }
}
