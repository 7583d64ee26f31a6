package com.rakestone.config;

import com.rakestone.config.toml.InvalidSettingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The {@code [sessions.fix.drop_copy]} table: a session on which the venue copies the executions of the others.
 *
 * @param address by default the venue's. With another one, the venue's backup addresses do not apply.
 */
public record FixDropCopySettings(String targetCompId, Optional<Address> address) {
    public FixDropCopySettings {
        InvalidSettingException.checkKey(
                "target_comp_id", () -> FixField.requireValidValue("'" + targetCompId + "'", targetCompId));
    }

    FixVenueSettings adaptSettings(FixVenueSettings venue) {
        String quotedId = targetCompId.replace("\\", "\\\\").replace("\"", "\\\"");
        List<String> assignments = new ArrayList<>(List.of("target_comp_id=\"" + quotedId + "\""));
        if (address.isPresent()) {
            assignments.add("backup_addresses=[]");
        }
        return venue.withOverrides(assignments);
    }
}
