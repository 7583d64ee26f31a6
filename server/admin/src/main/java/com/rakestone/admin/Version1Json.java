package com.rakestone.admin;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Writes replies with only the keys of admin protocol version 1, whose clients refuse any other key. */
final class Version1Json extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    /** Each line of the file has a record's name, then its keys. */
    private static final Properties KEYS_BY_RECORD = readKeys();

    static final JsonMapper MAPPER = AdminJson.MAPPER
            .rebuild()
            .addModule(new SimpleModule().setSerializerModifier(new Version1Json()))
            .build();

    private Version1Json() {}

    @Override
    public List<BeanPropertyWriter> changeProperties(
            SerializationConfig config, BeanDescription.Supplier description, List<BeanPropertyWriter> properties) {
        String className = description.getBeanClass().getName();
        String recordName = className.substring(className.lastIndexOf('.') + 1);
        List<String> keys = List.of(KEYS_BY_RECORD.getProperty(recordName, "").split(" ", -1));
        properties.removeIf(property -> !keys.contains(property.getName()));
        return properties;
    }

    private static Properties readKeys() {
        try (InputStream input = Version1Json.class.getResourceAsStream("version-1-keys.txt")) {
            Properties keys = new Properties();
            keys.load(input);
            return keys;
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
