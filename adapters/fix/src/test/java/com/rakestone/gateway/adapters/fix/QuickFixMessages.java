package com.rakestone.gateway.adapters.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/** Stock QuickFIX/J's view of a message, with its own dictionaries. */
final class QuickFixMessages {
    private static final Map<String, DataDictionary> DICTIONARIES = new HashMap<>();

    private QuickFixMessages() {}

    /** Parses the bytes before the position of {@code output}, and throws unless the dictionary permits them. */
    static Message parseValidMessage(ByteBuffer output, String version) throws Exception {
        String text = StandardCharsets.ISO_8859_1.decode(output.flip()).toString();
        DataDictionary dictionary = loadDictionary("FIX" + version.replace(".", ""));
        Message message = new Message(text, dictionary, true);
        dictionary.validate(message);
        if (!text.contains("\0019=" + message.bodyLength() + "\001")) {
            throw new AssertionError("BodyLength is not " + message.bodyLength() + " in " + text);
        }
        return message;
    }

    private static DataDictionary loadDictionary(String name) throws ConfigError {
        if (!DICTIONARIES.containsKey(name)) {
            DICTIONARIES.put(name, new DataDictionary(name + ".xml"));
        }
        return DICTIONARIES.get(name);
    }
}
