package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import java.util.List;
import java.util.Optional;

/**
 * The {@code [strategies.fix]} table: the FIX session through which a strategy trades.
 *
 * @param clientCompId the SenderCompID of the client's messages
 * @param defaultVenue for an order without ExDestination; needed only if the strategy has several venues in a group
 * @param dropCopy makes the session read-only: it gets the other strategies' executions in the strategy's accounts
 * @param allowSequenceReset accepts ResetSeqNumFlag after the day's first order. Off by default, because a reset discards the
 *     reports that the client has not received; turn it on for a client that stores no numbers (journal/inbound-fix.md)
 * @param ignoreUndefinedTags accepts a tag that the FIX version does not define for its message. Off by default, because the
 *     specification requires a Reject; turn it on for a client that sends a later version's tags (journal/inbound-fix.md)
 * @param cancelOnDisconnectMs cancels the strategy's orders after this long without a session
 * @param maxMemoryMib the memory of each gateway for the day's messages, above which new orders are rejected
 */
public record FixClientSettings(
        String clientCompId,
        @Default("'RAKESTONE'") String gatewayCompId,
        @Default("'FIX.4.4'") String beginString,
        Optional<String> defaultVenue,
        @Default("false") boolean dropCopy,
        @Default("false") boolean allowSequenceReset,
        @Default("false") boolean ignoreUndefinedTags,
        @Range(max = 3_600_000) Optional<Integer> cancelOnDisconnectMs,
        @Default("2048") @Range(min = 1, max = 6144) int maxMemoryMib) {
    public static final String FIX_42 = "FIX.4.2";
    public static final String FIX_44 = "FIX.4.4";

    public FixClientSettings {
        InvalidSettingException.checkKey(
                "client_comp_id", () -> FixField.requireValidValue("'" + clientCompId + "'", clientCompId));
        InvalidSettingException.checkKey(
                "gateway_comp_id", () -> FixField.requireValidValue("'" + gatewayCompId + "'", gatewayCompId));
        if (!beginString.equals(FIX_42) && !beginString.equals(FIX_44)) {
            throw new InvalidSettingException(
                    "begin_string", "'" + beginString + "' must be " + FIX_42 + " or " + FIX_44);
        }
        if (dropCopy && !beginString.equals(FIX_44)) {
            throw new InvalidSettingException("drop_copy", "needs begin_string = \"" + FIX_44 + "\"");
        }
    }

    public static FixClientSettings create(String clientCompId) {
        return new FixClientSettings(
                clientCompId, "RAKESTONE", FIX_44, Optional.empty(), false, false, false, Optional.empty(), 2048);
    }

    /** Returns a copy with assignments such as {@code begin_string=FIX.4.2} applied. */
    public FixClientSettings withOverrides(List<String> assignments) {
        return Toml.applyOverrides(this, FixClientSettings.class, assignments);
    }
}
