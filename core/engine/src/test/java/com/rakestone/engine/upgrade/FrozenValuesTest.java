package com.rakestone.engine.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ReferenceSnapshot;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FrozenValuesTest {
    private final Set<Type> visitedTypes = new HashSet<>();
    private final List<String> problems = new ArrayList<>();

    /** The golden journals lack some results, which would otherwise fail only in the audit of a user's journal. */
    @Test
    void everyResultOfFrozenEngineHasLiveType() {
        compareTypes(com.rakestone.legacy.v4.engine.api.CommandResult.class, CommandResult.class);
        compareTypes(com.rakestone.legacy.v4.engine.api.EngineSummary.class, EngineSummary.class);
        compareTypes(com.rakestone.legacy.v4.engine.api.ReferenceSnapshot.class, ReferenceSnapshot.class);

        assertThat(visitedTypes).contains(com.rakestone.legacy.v4.engine.api.ResultData.OrderRow.class);
        assertThat(problems).as("what FrozenValues cannot convert").isEmpty();
    }

    private void compareTypes(Type frozenType, Type liveType) {
        if (frozenType instanceof ParameterizedType frozen && liveType instanceof ParameterizedType live) {
            for (int index = 0; index < frozen.getActualTypeArguments().length; index++) {
                compareTypes(frozen.getActualTypeArguments()[index], live.getActualTypeArguments()[index]);
            }
        } else if (!(frozenType instanceof Class<?> frozen
                && liveType instanceof Class<?> live
                && frozen.getSimpleName().equals(live.getSimpleName()))) {
            problems.add(frozenType + " has become " + liveType);
        } else if (visitedTypes.add(frozen)) {
            compareClasses(frozen, live);
        }
    }

    private void compareClasses(Class<?> frozen, Class<?> live) {
        if (frozen.isEnum()) {
            assertThat(listNames(live)).as("constants of %s", live).containsAll(listNames(frozen));
        } else if (frozen.isSealed()) {
            for (Class<?> subclass : frozen.getPermittedSubclasses()) {
                Arrays.stream(live.getPermittedSubclasses())
                        .filter(candidate -> candidate.getSimpleName().equals(subclass.getSimpleName()))
                        .findFirst()
                        .ifPresentOrElse(
                                match -> compareTypes(subclass, match), () -> problems.add(subclass + " is gone"));
            }
        } else if (frozen.isRecord()) {
            Arrays.stream(live.getRecordComponents()).forEach(component -> compareComponent(frozen, component));
        }
    }

    private void compareComponent(Class<?> frozen, RecordComponent component) {
        String key = frozen.getSimpleName() + "." + component.getName();
        if (FrozenValues.ADDED_COMPONENTS.containsKey(key)) {
            return;
        }
        try {
            compareTypes(frozen.getMethod(component.getName()).getGenericReturnType(), component.getGenericType());
        } catch (NoSuchMethodException cause) {
            problems.add(key + " needs a value in ADDED_COMPONENTS");
        }
    }

    private static List<String> listNames(Class<?> enumType) {
        return Arrays.stream(enumType.getEnumConstants())
                .map(constant -> ((Enum<?>) constant).name())
                .toList();
    }
}
