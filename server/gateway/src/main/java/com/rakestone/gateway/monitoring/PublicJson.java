package com.rakestone.gateway.monitoring;

import com.rakestone.admin.AdminJson;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.HaltScope;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Writes a {@link ReplicaView} for a request without a view key. Any text can name an account, so every string except a
 * venue's name is empty, which also covers a field that is added to the status later.
 */
final class PublicJson {
    static final JsonMapper MAPPER = AdminJson.MAPPER
            .rebuild()
            .addModule(new SimpleModule()
                    .addSerializer(String.class, new TextRedactor())
                    .addSerializer(HaltTarget.class, new HaltTargetRedactor()))
            .build();

    private PublicJson() {}

    private static final class TextRedactor extends ValueSerializer<String> {
        @Override
        public void serialize(String text, JsonGenerator generator, SerializationContext context) {
            generator.writeString("venue".equals(generator.streamWriteContext().currentName()) ? text : "");
        }
    }

    private static final class HaltTargetRedactor extends ValueSerializer<HaltTarget> {
        @Override
        public void serialize(HaltTarget target, JsonGenerator generator, SerializationContext context) {
            // The state of a session follows from the halt of its venue.
            int id = target.scope() == HaltScope.VENUE ? target.id() : 0;
            generator.writeRawValue(AdminJson.MAPPER.writeValueAsString(new HaltTarget(target.scope(), id, "")));
        }
    }
}
