package com.rakestone.config;

import static com.rakestone.protocol.ExtraFields.MIN_USER_DEFINED_TAG;

import com.rakestone.config.toml.Default;
import com.rakestone.config.toml.InvalidSettingException;
import com.rakestone.config.toml.Range;
import com.rakestone.config.toml.Toml;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.transport.tls.TlsMode;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@code [venues.fix]} table: how one venue's FIX dialect differs from the others.
 *
 * @param version 5.0SP2 runs over FIXT 1.1
 * @param heartbeatIntervalSeconds the venue keeps a frozen primary's logon for about three intervals
 * @param maxRequestsPerSecond the throttle of each session; 0 for none
 * @param maxGapFillNumber a higher MsgSeqNum is skipped with a Heartbeat instead of a GapFill, whose cost in QuickFIX/J
 *     is proportional to its number (journal/fix-adapter.md)
 * @param maxResendMessages the longest range of a ResendRequest; a refusal shortens it
 * @param sendOrderId whether cancels, replaces and status requests have the venue's OrderID, which the state machine then stores
 * @param shortClientOrderIds whether ClOrdIDs have 16 characters in both letter cases, instead of 19 in upper case
 * @param omittedFields for a venue that rejects a field which it does not define
 * @param postOnlyRejectTexts a reject whose Text contains one of these is that of a crossing post-only order
 * @param massCancelScopes what the venue's OrderMassCancelRequests cover
 * @param massCancelTags constant fields of an OrderMassCancelRequest
 * @param reportTimeoutMs how long a request that the venue has received may stay unanswered before its order is canceled
 * @param probeIntervalMs how often a replica without a logon opens and closes a TCP connection; 0 for never
 * @param maxLogonRetryIntervalMs the longest pause between two logons that the venue refuses
 * @param backupAddresses tried in turn if the venue's address fails; they must share its sequence numbers
 * @param tradingHours the periods in which the venue accepts logons, in {@code timeZone}; empty for always
 * @param holidays the dates on which no period starts
 * @param headerTags constant {@code TAG=VALUE} fields of every message
 * @param logonTags constant fields of a Logon
 * @param orderTags constant fields of a new order and a replace; a cancel gets those that FIX defines for it.
 *     In a Parties group, a PartyID may be a placeholder for an order's tag: see {@link FixOrderTags}.
 * @param traderTag the FIX tag that carries an order's trader tag; 0 omits it, as for the next two
 * @param unsupportedFeatures the gateway denies an order with any of these
 * @param allowUnprotectedOrders whether a strategy may send a market or stop order without a protection price
 * @param liquidityTag the tag of a fill's liquidity flag, for a venue that has its own
 * @param extraTags the tags that an order's extra fields may have
 * @param maxOrdersWithExtraFields an order with extra fields is denied while its group has this many, at any venues
 * @param symbols {@code NAME=VENUE_NAME} for each symbol that the venue names differently
 * @param securityIds {@code NAME=SOURCE:ID} for each symbol whose requests have SecurityID and its source
 * @param tls independent of the cluster's own setting, because the link leaves the firm's network
 * @param tlsCaFile the CAs of the venue's certificate; by default those of the cluster
 * @param tlsCertificateFile the client certificate, for a venue that asks for one
 */
public record FixVenueSettings(
        String targetCompId,
        @Default("'4.4'") String version,
        @Default("1") @Range(min = 1, max = 300) int heartbeatIntervalSeconds,
        @Default("'resend'") PossibleDuplicates possibleDuplicates,
        @Default("'scheduled'") SequenceReset sequenceReset,
        @Default("0") @Range(max = 100_000_000) int maxRequestsPerSecond,
        @Default("10_000") int maxGapFillNumber,
        @Default("10_000") @Range(min = 1, max = 1_000_000) int maxResendMessages,
        @Default("false") boolean sendOrderId,
        @Default("false") boolean shortClientOrderIds,
        @Default("[]") List<OptionalField> omittedFields,
        @Default("[]") List<String> postOnlyRejectTexts,
        @Default("[]") List<MassCancelScope> massCancelScopes,
        @Default("[]") List<String> massCancelTags,
        @Default("2000") @Range(min = 200, max = 600_000) int reportTimeoutMs,
        @Default("1000") @Range(max = 600_000) int probeIntervalMs,

        @Default("15_000") @Range(min = 100, max = 3_600_000)
        int maxLogonRetryIntervalMs,

        @Default("[]") List<Address> backupAddresses,
        @Default("[]") List<String> tradingHours,
        Optional<String> timeZone,
        @Default("[]") List<String> holidays,
        @Default("[]") List<String> headerTags,
        @Default("[]") List<String> logonTags,
        @Default("[]") List<String> orderTags,
        @Default("0") @Range(max = FixField.MAX_TAG) int traderTag,
        @Default("0") @Range(max = FixField.MAX_TAG) int algorithmTag,
        @Default("0") @Range(max = FixField.MAX_TAG) int userTag,
        @Default("[]") List<OrderFeature> unsupportedFeatures,
        @Default("false") boolean allowUnprotectedOrders,
        @Default("851") @Range(max = 0xFFFF) int liquidityTag,
        @Default("[]") List<Integer> extraTags,

        @Default("50_000") @Range(min = 1, max = CapacitySettings.MAX_VALUE)
        int maxOrdersWithExtraFields,

        @Default("[]") List<String> symbols,
        @Default("[]") List<String> securityIds,
        @Default("'milliseconds'") TimestampPrecision timestampPrecision,
        Optional<FixLogonSignature> logonSignature,
        @Default("'auto'") TlsMode tls,
        Optional<Path> tlsCaFile,
        Optional<Path> tlsCertificateFile,
        Optional<Path> tlsKeyFile)
        implements VenueLinkSettings {
    public static final int LAST_LIQUIDITY_IND = 851;
    public static final int MASS_CANCEL_REQUEST_TYPE = 530;

    private static final String FIXT_VERSION = "5.0SP2";
    private static final List<String> VERSIONS = List.of("4.2", "4.4", FIXT_VERSION);
    private static final int MAX_TAG_COUNT = 16;
    private static final int MAX_ORDER_TAG_COUNT = 32;

    /** DefaultApplVerID, with the code of FIX 5.0 SP2. */
    private static final FixField APPLICATION_VERSION = new FixField(1137, "9");

    /** Account and HandlInst, which only a constant in {@code order_tags} can replace. */
    private static final Set<Integer> DEFAULTED_TAGS = Set.of(1, 21);

    public FixVenueSettings {
        InvalidSettingException.checkKey(
                "target_comp_id", () -> FixField.requireValidValue("'" + targetCompId + "'", targetCompId));
        if (!VERSIONS.contains(version)) {
            throw new InvalidSettingException("version", "\"" + version + "\" is not one of " + VERSIONS);
        }
        TradingHours.checkKeys(tradingHours, timeZone, holidays);
        checkFields("header_tags", headerTags, MAX_TAG_COUNT);
        checkFields("logon_tags", logonTags, MAX_TAG_COUNT);
        checkFields("order_tags", orderTags, MAX_ORDER_TAG_COUNT);
        if (postOnlyRejectTexts.stream().anyMatch(String::isBlank)) {
            throw new InvalidSettingException("post_only_reject_texts", "an empty text would match every reject");
        }
        checkFields("mass_cancel_tags", massCancelTags, MAX_TAG_COUNT);
        if (hasTag(massCancelTags, MASS_CANCEL_REQUEST_TYPE)) {
            throw new InvalidSettingException(
                    "mass_cancel_tags", "tag " + MASS_CANCEL_REQUEST_TYPE + " is set by the gateway");
        }
        if (massCancelScopes.contains(MassCancelScope.FIRM) && massCancelScopes.size() > 1) {
            throw new InvalidSettingException("mass_cancel_scopes", "\"firm\" excludes the scopes of a single session");
        }
        if (version.equals("4.2") && !massCancelScopes.isEmpty()) {
            throw new InvalidSettingException("mass_cancel_scopes", "FIX 4.2 has no OrderMassCancelRequest");
        }
        if (version.equals(FIXT_VERSION) && hasTag(logonTags, APPLICATION_VERSION.tag())) {
            throw new InvalidSettingException(
                    "logon_tags", "tag " + APPLICATION_VERSION.tag() + " is set by the gateway");
        }
        boolean hasPartiesGroup = !version.equals("4.2") || hasTag(orderTags, FixOrderTags.NO_PARTY_IDS);
        Set<Integer> usedTags = new HashSet<>(DEFAULTED_TAGS);
        Stream.concat(headerTags.stream(), orderTags.stream())
                .forEach(field -> usedTags.add(FixField.parse(field).tag()));
        checkPassThroughTag("trader_tag", traderTag, usedTags, hasPartiesGroup);
        checkPassThroughTag("algorithm_tag", algorithmTag, usedTags, hasPartiesGroup);
        checkPassThroughTag("user_tag", userTag, usedTags, hasPartiesGroup);
        InvalidSettingException.checkKey(
                "order_tags", () -> FixOrderTags.parse(orderTags).checkFields(hasPartiesGroup));
        InvalidSettingException.checkKey(
                "extra_tags", () -> checkExtraTags(extraTags, usedTags, hasTag(orderTags, FixOrderTags.NO_PARTY_IDS)));
        if (liquidityTag != LAST_LIQUIDITY_IND && liquidityTag < MIN_USER_DEFINED_TAG) {
            throw new InvalidSettingException(
                    "liquidity_tag",
                    "tag " + liquidityTag + " is neither " + LAST_LIQUIDITY_IND + " nor at least "
                            + MIN_USER_DEFINED_TAG);
        }
        InvalidSettingException.checkKey("symbols", () -> parseSymbols(symbols));
        InvalidSettingException.checkKey("security_ids", () -> SecurityId.parseMappings(securityIds));
        if (!securityIds.isEmpty()
                && (usedTags.contains(SecurityId.ID_TAG) || usedTags.contains(SecurityId.SOURCE_TAG))) {
            throw new InvalidSettingException("security_ids", "sets tags 22 and 48, one of which another key sets too");
        }
        if (tlsCertificateFile.isPresent() || tlsKeyFile.isPresent()) {
            InvalidSettingException.requirePresent("tls_certificate_file", tlsCertificateFile);
            InvalidSettingException.requirePresent("tls_key_file", tlsKeyFile);
        }
    }

    /** What a ResendRequest gets for an order that the venue lacks. */
    public enum PossibleDuplicates {
        /** The order, with PossDupFlag. */
        RESEND,
        /** The order without the flag, for a venue that rejects flagged orders but accepts late ones. */
        RESEND_UNFLAGGED,
        /** A GapFill. The order then ends as unsent, once the venue has confirmed that it does not know it. */
        GAP_FILL
    }

    public enum OptionalField {
        ACCOUNT,
        HANDLING_INSTRUCTION,
        /** OrderQty in an OrderCancelRequest. */
        CANCEL_QUANTITY
    }

    public enum MassCancelScope {
        /** MassCancelRequestType 7. */
        SESSION,
        /** MassCancelRequestType 1. */
        SYMBOL,
        /** MassCancelRequestType 7, at a venue that applies it to all sessions. */
        FIRM
    }

    /** When both sides restart their sequence numbers at 1. */
    public enum SequenceReset {
        /** The venue restarts them by itself between trading days. */
        SCHEDULED,
        /** A Logon with ResetSeqNumFlag restarts them, before the trading day's first order. */
        LOGON,
        NEVER
    }

    /** Of the times that the gateway writes. It reads up to nanoseconds. */
    public enum TimestampPrecision {
        MILLISECONDS,
        MICROSECONDS
    }

    /** Returns the default settings for a venue. */
    public static FixVenueSettings create(String targetCompId) {
        return Toml.createDefaults(FixVenueSettings.class, Map.of("target_comp_id", targetCompId));
    }

    /** Returns a copy with each {@code key=value} assignment applied. */
    public FixVenueSettings withOverrides(List<String> assignments) {
        return Toml.applyOverrides(this, FixVenueSettings.class, assignments);
    }

    public boolean hasOrderTag(int tag) {
        return hasTag(orderTags, tag);
    }

    /** Returns whether the venue gets each order's own account. Otherwise the Account of a report says nothing about it. */
    public boolean sendsAccounts() {
        return !hasOrderTag(1) && !omittedFields.contains(OptionalField.ACCOUNT);
    }

    /** Returns whether a constant field or one of an order's three tags is sent as {@code tag}. */
    public boolean usesTag(int tag) {
        return hasOrderTag(tag) || hasTag(headerTags, tag) || traderTag == tag || algorithmTag == tag || userTag == tag;
    }

    public FixOrderTags getOrderTags() {
        return FixOrderTags.parse(orderTags);
    }

    public String getBeginString() {
        return version.equals(FIXT_VERSION) ? "FIXT.1.1" : "FIX." + version;
    }

    /** Returns the Logon's DefaultApplVerID, which only FIXT has. */
    public Optional<FixField> findApplicationVersion() {
        return Optional.of(APPLICATION_VERSION).filter(field -> version.equals(FIXT_VERSION));
    }

    /** Returns the venue's name for each symbol that has another one there. */
    public Map<String, String> getVenueSymbols() {
        return parseSymbols(symbols);
    }

    public Map<String, SecurityId> getSecurityIdsBySymbol() {
        return SecurityId.parseMappings(securityIds);
    }

    @Override
    public TradingHours parseTradingHours() {
        return TradingHours.parseKeys(tradingHours, timeZone.orElse("UTC"), holidays);
    }

    private static boolean hasTag(List<String> fields, int tag) {
        return fields.stream().map(FixField::parse).anyMatch(field -> field.tag() == tag);
    }

    private static void checkFields(String key, List<String> fields, int maxCount) {
        if (fields.size() > maxCount) {
            throw new InvalidSettingException(key, fields.size() + " fields exceed the maximum of " + maxCount);
        }
        for (int index = 0; index < fields.size(); index++) {
            String field = fields.get(index);
            InvalidSettingException.checkKey(key + "[" + index + "]", () -> FixField.parse(field));
        }
    }

    /** An order's parties join those of {@code order_tags}. Any other tag of both would be repeated. */
    private static void checkExtraTags(List<Integer> tags, Set<Integer> usedTags, boolean hasConstantParties) {
        if (tags.size() > VenueFeatures.MAX_EXTRA_TAG_COUNT) {
            throw new IllegalArgumentException(
                    tags.size() + " tags exceed the maximum of " + VenueFeatures.MAX_EXTRA_TAG_COUNT);
        }
        for (int tag : tags) {
            if (!ExtraFields.isPermissibleTag(tag)) {
                throw new IllegalArgumentException(
                        "tag " + tag + " could change what the risk checks have approved; expected "
                                + MIN_USER_DEFINED_TAG + " to " + ExtraFields.MAX_TAG + ", or one of "
                                + ExtraFields.listPermissibleStandardTags());
            }
            if (usedTags.contains(tag) && !(hasConstantParties && ExtraFields.isPartyTag(tag))) {
                throw new IllegalArgumentException("tag " + tag + " is used twice");
            }
        }
    }

    private static void checkPassThroughTag(String key, int tag, Set<Integer> usedTags, boolean hasPartiesGroup) {
        if (hasPartiesGroup && ExtraFields.isPartyTag(tag)) {
            throw new InvalidSettingException(
                    key,
                    "tag " + tag
                            + " belongs in a Parties group; remove this key, and write the group in order_tags, such as"
                            + " [\"453=1\", \"448={" + key + "}\", \"447=D\", \"452=11\"]");
        }
        InvalidSettingException.checkKey(key, () -> FixField.requireUnreservedTag(tag));
        if (tag != 0 && !usedTags.add(tag)) {
            throw new InvalidSettingException(key, "tag " + tag + " is used twice");
        }
    }

    private static Map<String, String> parseSymbols(List<String> mappings) {
        Map<String, String> venueSymbols = new LinkedHashMap<>();
        Set<String> venueNames = new HashSet<>();
        for (String mapping : mappings) {
            String[] names = mapping.split("=", 2);
            if (names.length != 2) {
                throw new IllegalArgumentException("'" + mapping + "' is not in the format NAME=VENUE_NAME");
            }
            Names.requireValid("symbol", names[0]);
            Names.requireValid("venue symbol", names[1]);
            if (venueSymbols.put(names[0], names[1]) != null || !venueNames.add(names[1])) {
                throw new IllegalArgumentException("'" + mapping + "' repeats a name of an earlier mapping");
            }
        }
        return venueSymbols;
    }
}
