package com.rakestone.admin;

import com.fasterxml.jackson.annotation.Nulls;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.WireProtocol;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * The JSON form of each admin protocol version. A released peer refuses an unknown key, so it is sent only the keys in
 * {@code version-N-keys.txt}, and the keys that it omits are read as empty values. A request whose new key must not be
 * dropped therefore needs a new record.
 */
public final class VersionedJson extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;
    private static final Map<Integer, JsonMapper> MAPPERS_BY_VERSION = new ConcurrentHashMap<>();

    /** Each line of the file has a record's name, then its keys. */
    private final Properties keysByRecord = new Properties();

    private VersionedJson(int version) {
        try (InputStream input = VersionedJson.class.getResourceAsStream("version-" + version + "-keys.txt")) {
            keysByRecord.load(input);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** Returns a reader for the output of another release: it ignores unknown keys and reads missing ones as empty. */
    public static ObjectReader createTolerantReader(Class<?> type) {
        return createMapper(2).readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }

    /** A request keeps all its keys, so that a released peer refuses a new one. Only empty optional limits are dropped. */
    static byte[] encodeRequest(AdminRequest request, int protocolVersion) {
        boolean setsOnlyRequiredLimits = request instanceof AdminRequest.Execute execute
                && execute.command() instanceof Command.SetLimits set
                && set.limits().optionalLimits().isEmpty();
        return (setsOnlyRequiredLimits ? getMapper(protocolVersion) : AdminJson.MAPPER).writeValueAsBytes(request);
    }

    static JsonMapper getMapper(int protocolVersion) {
        return protocolVersion == WireProtocol.ADMIN.getMaxVersion()
                ? AdminJson.MAPPER
                : MAPPERS_BY_VERSION.computeIfAbsent(protocolVersion, VersionedJson::createMapper);
    }

    @Override
    public List<BeanPropertyWriter> changeProperties(
            SerializationConfig config, BeanDescription.Supplier description, List<BeanPropertyWriter> properties) {
        String className = description.getBeanClass().getName();
        String keys = keysByRecord.getProperty(className.substring(className.lastIndexOf('.') + 1));
        if (keys != null) {
            List<String> knownKeys = List.of(keys.split(" ", -1));
            properties.removeIf(property -> !knownKeys.contains(property.getName()));
        }
        return properties;
    }

    private static JsonMapper createMapper(int protocolVersion) {
        JsonMapper.Builder builder = AdminJson.MAPPER
                .rebuild()
                .addModule(new SimpleModule().setSerializerModifier(new VersionedJson(protocolVersion)));
        if (protocolVersion > 1) {
            builder.changeDefaultNullHandling(nulls -> nulls.withValueNulls(Nulls.AS_EMPTY, Nulls.FAIL))
                    .disable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES);
        }
        return builder.build();
    }
}
