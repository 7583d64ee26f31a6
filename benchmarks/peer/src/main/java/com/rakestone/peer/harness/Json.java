package com.rakestone.peer.harness;

import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** The encoding of results, and of the messages between a command and its child processes. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build();

    private Json() {}

    public static String formatValue(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    public static <T> T parseValue(String text, Class<T> type) {
        return MAPPER.readValue(text, type);
    }
}
