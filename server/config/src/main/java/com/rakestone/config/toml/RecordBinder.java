package com.rakestone.config.toml;

import com.rakestone.config.Address;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Converts a TOML tree to records. Jackson's own binding has no defaults for record components, and its messages name
 * Java types instead of keys.
 */
final class RecordBinder {
    private static final Pattern UPPER_CASE_LETTER = Pattern.compile("[A-Z]");

    private final Path baseDirectory;
    private final Map<String, JsonNode> parsedDefaults = new HashMap<>();
    private final Map<Class<?>, RecordComponent[]> componentsByType = new HashMap<>();

    /** Creates a binder that resolves relative paths against {@code baseDirectory}. */
    RecordBinder(Path baseDirectory) {
        this.baseDirectory = baseDirectory;
    }

    static String getKey(RecordComponent component) {
        return UPPER_CASE_LETTER.matcher(component.getName()).replaceAll("_$0").toLowerCase(Locale.ROOT);
    }

    static String formatEnum(Object constant) {
        return ((Enum<?>) constant).name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    <T> T bindRecord(JsonNode table, Class<T> type) {
        requireType(table.isObject(), table, "a table");
        RecordComponent[] components = componentsByType.computeIfAbsent(type, Class::getRecordComponents);
        List<String> keys = Stream.of(components).map(RecordBinder::getKey).toList();
        for (String key : table.propertyNames()) {
            if (!keys.contains(key)) {
                throw new InvalidSettingException(key, "unknown key; expected one of " + String.join(", ", keys));
            }
        }
        Object[] arguments = new Object[components.length];
        Arrays.setAll(
                arguments,
                index ->
                        bindAtKey(keys.get(index), () -> bindComponent(table.get(keys.get(index)), components[index])));
        return constructRecord(type, components, arguments);
    }

    /** Returns the value of {@code component}, which is its default if {@code node} is null. */
    Object bindComponent(@Nullable JsonNode node, RecordComponent component) {
        Range range = component.getAnnotation(Range.class);
        if (node != null) {
            return bindValue(node, component.getGenericType(), range);
        }
        Default defaultValue = component.getAnnotation(Default.class);
        if (defaultValue != null) {
            JsonNode defaultNode = parsedDefaults.computeIfAbsent(
                    defaultValue.value(),
                    text -> Toml.parseTree("value = " + text).path("value"));
            return bindValue(defaultNode, component.getGenericType(), range);
        }
        if (component.getType() == Optional.class) {
            return Optional.empty();
        }
        throw new IllegalArgumentException("required key is missing");
    }

    private Object bindValue(JsonNode node, Type type, @Nullable Range range) {
        if (type instanceof ParameterizedType container) {
            Type elementType = container.getActualTypeArguments()[0];
            if (container.getRawType() == Optional.class) {
                return Optional.of(bindValue(node, elementType, range));
            }
            requireType(node.isArray(), node, "an array");
            return IntStream.range(0, node.size())
                    .mapToObj(
                            index -> bindAtKey("[" + index + "]", () -> bindValue(node.get(index), elementType, range)))
                    .toList();
        }
        Class<?> valueType = (Class<?>) type;
        if (valueType == boolean.class) {
            requireType(node.isBoolean(), node, "true or false");
            return node.booleanValue();
        }
        if (valueType.isPrimitive() || Number.class.isAssignableFrom(valueType)) {
            return bindNumber(node, valueType, range);
        }
        return valueType.isRecord() && valueType != Address.class
                ? bindRecord(node, valueType)
                : bindString(node, valueType);
    }

    private static Object bindNumber(JsonNode node, Class<?> type, @Nullable Range range) {
        boolean isInt = type == int.class || type == Integer.class;
        long min = range == null ? 0 : range.min();
        long max = Math.min(range == null ? Long.MAX_VALUE : range.max(), isInt ? Integer.MAX_VALUE : Long.MAX_VALUE);
        String bounds = " from " + min + " to " + max;
        if (type == double.class) {
            requireType(
                    node.isNumber() && node.doubleValue() >= (double) min && node.doubleValue() <= (double) max,
                    node,
                    "a number" + bounds);
            return node.doubleValue();
        }
        boolean isLong = node.isIntegralNumber() && node.canConvertToLong();
        requireType(isLong && node.longValue() >= min && node.longValue() <= max, node, "an integer" + bounds);
        return isInt ? (Object) node.intValue() : (Object) node.longValue();
    }

    private Object bindString(JsonNode node, Class<?> type) {
        requireType(node.isString() && !node.stringValue().isEmpty(), node, "a non-empty string");
        String text = node.stringValue();
        if (type.isEnum()) {
            List<String> names = Stream.of(type.getEnumConstants())
                    .map(RecordBinder::formatEnum)
                    .toList();
            int index = names.indexOf(text.toLowerCase(Locale.ROOT));
            requireType(index >= 0, node, "one of " + String.join(", ", names));
            return type.getEnumConstants()[index];
        }
        if (type == Path.class) {
            return baseDirectory.resolve(text).normalize();
        }
        return type == Address.class ? Address.parse(text) : text;
    }

    private static Object bindAtKey(String key, Supplier<Object> binding) {
        try {
            return binding.get();
        } catch (InvalidSettingException cause) {
            throw cause.prependPath(key);
        } catch (IllegalArgumentException cause) {
            throw new InvalidSettingException(key, String.valueOf(cause.getMessage()));
        }
    }

    private static void requireType(boolean isValid, JsonNode node, String expected) {
        if (!isValid) {
            throw new IllegalArgumentException(node + " is not " + expected);
        }
    }

    private static <T> T constructRecord(Class<T> type, RecordComponent[] components, Object[] arguments) {
        try {
            Class<?>[] parameterTypes =
                    Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            return type.getConstructor(parameterTypes).newInstance(arguments);
        } catch (ReflectiveOperationException failure) {
            if (failure instanceof InvocationTargetException && failure.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw new IllegalStateException("cannot construct " + type.getName(), failure);
        }
    }
}
