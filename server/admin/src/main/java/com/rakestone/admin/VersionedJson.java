package com.rakestone.admin;

import com.fasterxml.jackson.annotation.Nulls;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.WireProtocol;
import com.rakestone.protocol.sbe.Reason;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/**
 * The JSON form of each admin protocol version. A released peer refuses an unknown key, so it is sent only the keys in
 * {@code version-N-keys.txt}, and the keys that it omits are read as empty values. A request whose new key must not be
 * dropped therefore needs a new record. It also refuses an unknown enum constant, so it is sent only those in
 * {@code version-N-values.txt}.
 */
public final class VersionedJson extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;
    private static final Map<Integer, JsonMapper> MAPPERS_BY_VERSION = new ConcurrentHashMap<>();

    /** The properties of a released reply whose enums have gained constants. */
    private static final Set<Map.Entry<Class<?>, String>> CONSTANT_PROPERTIES = Set.of(
            Map.entry(EngineSummary.Counters.class, "denied_counts"),
            Map.entry(ResultData.LimitChanges.class, "changes"),
            Map.entry(ReplicationStatus.class, "peers"),
            Map.entry(Alarm.class, "kind"));

    /** Each line of the file has a record's name, then its keys. */
    private final Properties keysByRecord = new Properties();

    /** Each line of the file has an enum's name, then its constants. Version 1 has no file, and uses that of version 2. */
    private final Properties constantsByEnum = new Properties();

    private VersionedJson(int version) {
        loadFile("version-" + version + "-keys.txt", keysByRecord);
        loadFile("version-" + Math.max(2, version) + "-values.txt", constantsByEnum);
    }

    private static void loadFile(String name, Properties properties) {
        try (InputStream input = VersionedJson.class.getResourceAsStream(name)) {
            properties.load(input);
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
        Class<?> type = description.getBeanClass();
        String keys = keysByRecord.getProperty(getUnqualifiedName(type));
        if (keys != null) {
            List<String> knownKeys = List.of(keys.split(" ", -1));
            properties.removeIf(property -> !knownKeys.contains(property.getName()));
        }
        properties.stream()
                .filter(property -> CONSTANT_PROPERTIES.contains(Map.entry(type, property.getName())))
                .forEach(property -> property.assignSerializer(new ValueSerializer<>() {
                    @Override
                    public void serialize(Object value, JsonGenerator generator, SerializationContext context) {
                        context.writeValue(generator, removeUnknownConstants(value));
                    }
                }));
        return properties;
    }

    /** An alarm of a later kind keeps its detail, under the kind whose next step is a reconciliation. */
    private Object removeUnknownConstants(Object value) {
        if (value instanceof Map<?, ?> countsByReason) {
            Map<Object, Object> knownCounts = new LinkedHashMap<>(countsByReason);
            knownCounts.keySet().removeIf(reason -> !isKnown((Reason) reason));
            return knownCounts;
        } else if (value instanceof List<?> rows) {
            return rows.stream()
                    .filter(row -> row instanceof ReplicationStatus.Peer peer
                            ? peer.role() != ReplicaStatus.Role.LEARNER || isKnown(peer.role())
                            : isKnown(((ResultData.LimitChange) row).type()))
                    .toList();
        }
        return isKnown((Alarm.Kind) value) ? value : Alarm.Kind.MALFORMED_ENTRY;
    }

    private boolean isKnown(Enum<?> constant) {
        String names = constantsByEnum.getProperty(getUnqualifiedName(constant.getDeclaringClass()), "");
        return List.of(names.split(" ", -1)).contains(constant.name());
    }

    private static String getUnqualifiedName(Class<?> type) {
        return type.getName().substring(type.getName().lastIndexOf('.') + 1);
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
