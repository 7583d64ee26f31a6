package com.rakestone.cli.inspect;

import com.rakestone.admin.AdminJson;
import com.rakestone.engine.CommandFrames;
import com.rakestone.protocol.AnswerRunReader;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.OuchRunReader;
import com.rakestone.protocol.ReportRunReader;
import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.InboundMessageEntryDecoder;
import com.rakestone.protocol.sbe.InboundReportEntryDecoder;
import com.rakestone.protocol.sbe.OuchReportRunEntryDecoder;
import com.rakestone.protocol.sbe.ReportRunEntryDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import uk.co.real_logic.sbe.ir.Ir;
import uk.co.real_logic.sbe.ir.IrDecoder;
import uk.co.real_logic.sbe.ir.Token;
import uk.co.real_logic.sbe.json.JsonTokenListener;
import uk.co.real_logic.sbe.otf.OtfMessageDecoder;

/** Decodes any journal entry from the compiled schema, so that a new entry type needs no code here. */
final class EntryDecoder {
    private static final String SCHEMA_RESOURCE = "journal.sbeir";
    private static final int EPOCH_STARTED_TYPE = 0;

    private final Ir schema;

    EntryDecoder() {
        try (InputStream resource =
                        Objects.requireNonNull(Frame.class.getResourceAsStream(SCHEMA_RESOURCE), SCHEMA_RESOURCE);
                IrDecoder decoder = new IrDecoder(ByteBuffer.wrap(resource.readAllBytes()))) {
            schema = decoder.decode();
        } catch (IOException cause) {
            throw new UncheckedIOException("cannot read " + SCHEMA_RESOURCE, cause);
        }
    }

    String getTypeName(int type) {
        List<Token> tokens = findTokens(type);
        if (tokens != null) {
            return tokens.get(0).name();
        }
        return type == EPOCH_STARTED_TYPE ? "EpochStarted" : "Unknown" + type;
    }

    /** Returns the fields of the frame at {@code frameOffset}, under their names in the schema. */
    JsonNode decodeFields(DirectBuffer buffer, int frameOffset) {
        int type = Frame.getType(buffer, frameOffset);
        List<Token> tokens = findTokens(type);
        if (tokens == null || Frame.getBodyLength(buffer, frameOffset) == 0) {
            return AdminJson.MAPPER.createObjectNode();
        }
        int bodyOffset = frameOffset + Frame.HEADER_LENGTH + CommandFrames.getKeyLength(type);
        ObjectNode fields = decodeBody(buffer, bodyOffset, tokens);
        if (type == InboundReportEntryDecoder.TEMPLATE_ID) {
            fields.setAll(decodeBody(
                    buffer,
                    bodyOffset + InboundReportEntryDecoder.BLOCK_LENGTH,
                    schema.getMessage(InboundMessageEntryDecoder.TEMPLATE_ID)));
        }
        CommandFrames.decodeKey(buffer, frameOffset).ifPresent(key -> fields.put("key", key.toString()));
        if (type == ReportRunEntryDecoder.TEMPLATE_ID) {
            fields.set("reports", AdminJson.MAPPER.valueToTree(ReportRunReader.describeReports(buffer, frameOffset)));
        } else if (type == OuchReportRunEntryDecoder.TEMPLATE_ID) {
            fields.set("reports", AdminJson.MAPPER.valueToTree(OuchRunReader.describeReports(buffer, frameOffset)));
        } else if (type == AnswerRunEntryDecoder.TEMPLATE_ID) {
            fields.set("reports", AdminJson.MAPPER.valueToTree(AnswerRunReader.describeMessages(buffer, frameOffset)));
        }
        return fields;
    }

    private ObjectNode decodeBody(DirectBuffer buffer, int offset, List<Token> tokens) {
        StringBuilder json = new StringBuilder();
        OtfMessageDecoder.decode(
                buffer, offset, schema.version(), tokens.get(0).encodedLength(), tokens, new JsonTokenListener(json));
        return (ObjectNode) AdminJson.MAPPER.readTree(json.toString());
    }

    /** A command is shown as a CommandEntry, with or without a key. */
    private @Nullable List<Token> findTokens(int type) {
        return schema.getMessage(CommandFrames.isCommand(type) ? CommandEntryDecoder.TEMPLATE_ID : type);
    }
}
