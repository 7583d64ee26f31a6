package com.rakestone.config;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.transport.tls.TlsMode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The {@code [venues.ouch]} table. {@link FixVenueSettings} describes the keys of {@link VenueLinkSettings}.
 *
 * @param capacity a regulatory statement in every order, so it has no default
 * @param firm the Firm option of every order; by default the venue uses that of the session
 * @param groupIds {@code ACCOUNT=NUMBER} for each account whose orders have the Group ID option
 * @param silenceTimeoutMs the gateway reconnects after this time without a packet; the venue sends one each second
 * @param announceTradingDay whether a debug packet names the trading day of the orders that follow, for which a ClOrdID has no
 *     room. The project's venue needs it for its ledger; a real one ignores it, so it is off (journal/ouch-adapter.md).
 * @param timeZone of the venue's timestamps, which count from midnight, and of {@code tradingHours}
 */
public record OuchVenueSettings(
        Capacity capacity,
        @Default("'visible'") Display display,
        Optional<String> firm,
        @Default("[]") List<String> groupIds,
        @Default("0") @Range(max = 100_000_000) int maxRequestsPerSecond,
        @Default("3000") @Range(min = 1500, max = 600_000) int silenceTimeoutMs,
        @Default("1000") @Range(max = 600_000) int probeIntervalMs,

        @Default("15_000") @Range(min = 100, max = 3_600_000)
        int maxLogonRetryIntervalMs,

        @Default("[]") List<Address> backupAddresses,
        @Default("[]") List<String> tradingHours,
        @Default("'America/New_York'") String timeZone,
        @Default("[]") List<String> holidays,
        @Default("[]") List<OrderFeature> unsupportedFeatures,
        @Default("false") boolean announceTradingDay,
        @Default("'auto'") TlsMode tls,
        Optional<Path> tlsCaFile,
        Optional<Path> tlsCertificateFile,
        Optional<Path> tlsKeyFile)
        implements VenueLinkSettings {
    private static final int MAX_GROUP_ID = 0xFFFF;

    public OuchVenueSettings {
        if (!firm.orElse("A").matches("[A-Z0-9]{1,4}")) {
            throw new InvalidSettingException(
                    "firm", "'" + firm.orElseThrow() + "' is not 1 to 4 capital letters or digits");
        }
        InvalidSettingException.checkKey("group_ids", () -> parseGroupIds(groupIds));
        TradingHours.checkKeys(tradingHours, Optional.of(timeZone), holidays);
        if (tlsCertificateFile.isPresent() || tlsKeyFile.isPresent()) {
            InvalidSettingException.requirePresent("tls_certificate_file", tlsCertificateFile);
            InvalidSettingException.requirePresent("tls_key_file", tlsKeyFile);
        }
    }

    /** For whom the firm trades. */
    public enum Capacity {
        AGENCY,
        PRINCIPAL,
        RISKLESS,
        OTHER
    }

    /** How the venue publishes a resting order. */
    public enum Display {
        VISIBLE,
        HIDDEN,
        ATTRIBUTABLE
    }

    /** Returns the default settings, for a firm that trades as a principal. */
    public static OuchVenueSettings create() {
        return Toml.createDefaults(OuchVenueSettings.class, Map.of("capacity", "principal"));
    }

    /** Returns a copy with each {@code key=value} assignment applied. */
    public OuchVenueSettings withOverrides(List<String> assignments) {
        return Toml.applyOverrides(this, OuchVenueSettings.class, assignments);
    }

    public Map<String, Integer> getGroupIdsByAccount() {
        return parseGroupIds(groupIds);
    }

    @Override
    public TradingHours parseTradingHours() {
        return TradingHours.parseKeys(tradingHours, timeZone, holidays);
    }

    private static Map<String, Integer> parseGroupIds(List<String> mappings) {
        Map<String, Integer> idsByAccount = new LinkedHashMap<>();
        for (String mapping : mappings) {
            int separatorIndex = mapping.lastIndexOf('=');
            String number = mapping.substring(separatorIndex + 1);
            if (separatorIndex < 0 || !number.matches("[1-9][0-9]{0,4}") || Integer.parseInt(number) > MAX_GROUP_ID) {
                throw new IllegalArgumentException("'" + mapping
                        + "' is not in the format ACCOUNT=NUMBER, with a number from 1 to " + MAX_GROUP_ID);
            }
            String account = mapping.substring(0, separatorIndex);
            Names.requireValid("account", account);
            if (idsByAccount.put(account, Integer.parseInt(number)) != null) {
                throw new IllegalArgumentException("'" + mapping + "' repeats the account of an earlier mapping");
            }
        }
        return idsByAccount;
    }
}
