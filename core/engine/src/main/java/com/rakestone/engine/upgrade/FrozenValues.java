package com.rakestone.engine.upgrade;

import com.rakestone.engine.api.SymbolCatalog;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.VenueReport;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;

/** Converts the frozen engine's results to the live types. Records, their components and enum constants go by name. */
final class FrozenValues {
    /** The value of each component that a frozen record lacks, by a key such as {@code OrderRow.priceScale}. */
    static final Map<String, Object> ADDED_COMPONENTS = Map.of(
            "BookedTransfer.hasForgottenIds",
            false,
            "ReferenceSnapshot.catalog",
            SymbolCatalog.EMPTY,
            "ReferenceSnapshot.isRestoredDay",
            false,
            "ReferenceSnapshot.isRestoreUnconfirmed",
            false,
            "OpenOrder.scaleCode",
            Scale.DEFAULT_CODE,
            "SymbolRow.terms",
            Optional.empty(),
            "Topology.poolMembers",
            List.of(),
            "Session.isVenueClosed",
            false,
            "Session.nextOutboundNumber",
            0L,
            "Session.nextInboundNumber",
            0L);

    private static final ClassValue<RecordComponent[]> COMPONENTS = new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
            return type.getRecordComponents();
        }
    };

    private FrozenValues() {}

    static <T> T convert(Record value, Class<T> liveType) {
        return liveType.cast(convertValue(value, liveType));
    }

    static <T> List<T> convertAll(List<? extends Record> values, Class<T> liveType) {
        return values.stream().map(value -> convert(value, liveType)).toList();
    }

    /** Of a FIX message, the result has only what the audit trail shows: the venue's IDs, text and time. */
    static VenueReport convertReport(com.rakestone.legacy.v4.protocol.VenueReport frozen) {
        VenueReport report = new VenueReport();
        report.sessionId = frozen.sessionId;
        report.sequence = frozen.sequence;
        report.tradingDay = frozen.tradingDay;
        report.strategyId = frozen.strategyId;
        report.orderId = frozen.orderId;
        report.typeCode = frozen.typeCode;
        report.isExecution = frozen.isExecution;
        report.requestNumber = frozen.requestNumber;
        report.reasonCode = frozen.reasonCode;
        report.hasOrderedAnswers = frozen.hasOrderedAnswers;
        report.clientOrderId = frozen.clientOrderId;
        report.executionId = frozen.executionId;
        report.quantity = frozen.quantity;
        report.price = frozen.price;
        report.sideCode = frozen.sideCode;
        report.accountId = frozen.accountId;
        report.symbolId = frozen.symbolId;
        report.unknownAccount = frozen.unknownAccount;
        report.unknownSymbol = frozen.unknownSymbol;
        report.isCorrection = frozen.isCorrection;
        report.correctedQuantity = frozen.correctedQuantity;
        if (frozen.message != null) {
            report.message = new InboundMessage();
            report.message.venueOrderId = frozen.message.venueOrderId;
            report.message.venueExecutionId = frozen.message.venueExecutionId;
            report.message.text = frozen.message.text;
            report.message.transactTimeNs = frozen.message.transactTimeNs;
        }
        return report;
    }

    private static Object convertValue(Object value, Type liveType) {
        if (value instanceof List<?> list) {
            return list.stream()
                    .map(element -> convertValue(element, getTypeArgument(liveType, 0)))
                    .toList();
        } else if (value instanceof Optional<?> optional) {
            return optional.map(element -> convertValue(element, getTypeArgument(liveType, 0)));
        } else if (value instanceof Map<?, ?> map) {
            Map<Object, Object> converted = new LinkedHashMap<>();
            map.forEach((key, element) -> converted.put(
                    convertValue(key, getTypeArgument(liveType, 0)),
                    convertValue(element, getTypeArgument(liveType, 1))));
            return converted;
        } else if (value instanceof Enum<?> constant) {
            return findByName(
                    ((Class<?>) liveType).getEnumConstants(), live -> ((Enum<?>) live).name(), constant.name());
        } else if (value instanceof com.rakestone.legacy.v4.protocol.NameTable names) {
            return convertNames(names);
        } else if (value instanceof Record) {
            return convertRecord(value, (Class<?>) liveType);
        }
        return value;
    }

    private static Object convertRecord(Object value, Class<?> declaredType) {
        String typeName = value.getClass().getSimpleName();
        Class<?> type = declaredType.isSealed()
                ? findByName(declaredType.getPermittedSubclasses(), Class::getSimpleName, typeName)
                : declaredType;
        RecordComponent[] components = COMPONENTS.get(type);
        Object[] arguments = new Object[components.length];
        try {
            for (int index = 0; index < components.length; index++) {
                String name = components[index].getName();
                Object addedValue = ADDED_COMPONENTS.get(typeName + "." + name);
                arguments[index] = addedValue != null
                        ? addedValue
                        : convertValue(
                                value.getClass().getMethod(name).invoke(value), components[index].getGenericType());
            }
            return type.getConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(arguments);
        } catch (ReflectiveOperationException cause) {
            throw new IllegalStateException("cannot convert the frozen " + typeName + "; see ADDED_COMPONENTS", cause);
        }
    }

    private static NameTable convertNames(com.rakestone.legacy.v4.protocol.NameTable frozen) {
        NameTable names = new NameTable();
        byte[] encodedName = new byte[com.rakestone.legacy.v4.protocol.Names.LENGTH];
        UnsafeBuffer buffer = new UnsafeBuffer(encodedName);
        for (int id = 0; id < frozen.size(); id++) {
            frozen.putName(id, encodedName, 0);
            names.intern(buffer, 0);
        }
        return names;
    }

    private static Type getTypeArgument(Type type, int index) {
        return ((ParameterizedType) type).getActualTypeArguments()[index];
    }

    private static <T> T findByName(T[] candidates, Function<T, String> nameGetter, String name) {
        return Arrays.stream(candidates)
                .filter(candidate -> nameGetter.apply(candidate).equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is not among " + Arrays.toString(candidates)));
    }
}
