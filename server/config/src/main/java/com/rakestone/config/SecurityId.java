package com.rakestone.config;

import com.rakestone.protocol.Names;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An instrument's SecurityID at a FIX venue, and the code of its SecurityIDSource, such as 4 for an ISIN. */
public record SecurityId(String source, String id) {
    public static final int SOURCE_TAG = 22;
    public static final int ID_TAG = 48;
    private static final Pattern MAPPING = Pattern.compile("([^=]+)=([0-9A-Z]{1,4}):(.+)");

    /** Returns the IDs by symbol, or throws {@link IllegalArgumentException}. */
    static Map<String, SecurityId> parseMappings(List<String> mappings) {
        Map<String, SecurityId> idsBySymbol = new LinkedHashMap<>();
        Set<String> ids = new HashSet<>();
        for (String mapping : mappings) {
            Matcher parts = MAPPING.matcher(mapping);
            if (!parts.matches()) {
                throw new IllegalArgumentException(
                        "'" + mapping + "' is not in the format NAME=SOURCE:ID, as in 'AAPL=4:US0378331005'");
            }
            SecurityId securityId = new SecurityId(parts.group(2), parts.group(3));
            Names.requireValid("symbol", parts.group(1));
            Names.requireValid("security ID", securityId.id());
            if (idsBySymbol.put(parts.group(1), securityId) != null || !ids.add(securityId.id())) {
                throw new IllegalArgumentException(
                        "'" + mapping + "' repeats the name or the ID of an earlier mapping");
            }
        }
        return idsBySymbol;
    }
}
