package com.rakestone.gateway.adapters.ouch;

import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchTerms;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.Reason;
import java.time.Instant;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;

/** Reads OUCH's outbound messages, at the specification's offsets. */
final class ReportDecoder {
    private static final long DAY_NS = TimeUnit.DAYS.toNanos(1);

    /** A timestamp has no date. It is taken for the latest time that is at most this far ahead of the gateway's clock. */
    private static final long MAX_CLOCK_SKEW_NS = TimeUnit.HOURS.toNanos(2);

    private static final int AIQ_CANCELED = 'D';
    private static final int USER_REQUESTED = 'U';

    // Both are overwritten by each message.
    final OuchReport report = new OuchReport();
    final VenueDetails details = new VenueDetails();

    private final ZoneId zone;
    private final StringBuilder orderId = new StringBuilder();
    private final StringBuilder text = new StringBuilder();
    private long zoneOffsetNs;
    private long latestTimeNs;
    private long midnightNs;

    ReportDecoder(ZoneId zone) {
        this.zone = zone;
    }

    /** Precedes the messages of each read. It allocates once an hour, to follow the zone's daylight saving time. */
    void setWallClock(long wallClockNs) {
        long newTimeNs = wallClockNs + MAX_CLOCK_SKEW_NS;
        if (TimeUnit.NANOSECONDS.toHours(newTimeNs) != TimeUnit.NANOSECONDS.toHours(latestTimeNs)) {
            zoneOffsetNs = TimeUnit.SECONDS.toNanos(zone.getRules()
                    .getOffset(Instant.EPOCH.plusNanos(wallClockNs))
                    .getTotalSeconds());
        }
        latestTimeNs = newTimeNs;
        midnightNs = latestTimeNs - Math.floorMod(latestTimeNs + zoneOffsetNs, DAY_NS);
    }

    /** Returns false if the type is unknown, or the length or a field that the gateway books is invalid. It reads only the message. */
    boolean tryDecodeMessage(byte[] bytes, int offset, int length) {
        int type = length == 0 ? 0 : bytes[offset];
        if (!hasValidLength(type, bytes, offset, length)) {
            return false;
        }
        report.type = type == AIQ_CANCELED ? OuchReport.CANCELED : type;
        report.code = 0;
        report.userRefNum = type == OuchReport.SYSTEM_EVENT ? 0 : Wire.getUnsignedInt(bytes, offset + 9);
        orderId.setLength(0);
        text.setLength(0);
        boolean isValid = decodeFields(type, bytes, offset);
        if (report.hasDetails()) {
            details.setValues(orderId, "", toUnixTimeNs(Wire.getLong(bytes, offset + 1)), text);
        }
        return isValid;
    }

    /** Later revisions add an appendage to the messages that have none in April 2023, so one is accepted after any. */
    private static boolean hasValidLength(int type, byte[] bytes, int offset, int length) {
        int fixedLength = switch (type) {
            case OuchReport.SYSTEM_EVENT -> 10;
            case OuchReport.ACCEPTED -> 62;
            case OuchReport.REPLACED -> 66;
            case OuchReport.CANCELED, OuchReport.MODIFIED -> 18;
            case AIQ_CANCELED -> 32;
            case OuchReport.EXECUTED -> 34;
            case OuchReport.BROKEN_TRADE -> 36;
            case OuchReport.REJECTED -> 29;
            case OuchReport.CANCEL_PENDING, OuchReport.CANCEL_REJECTED, OuchReport.QUERY_RESPONSE -> 13;
            case OuchReport.PRIORITY_UPDATE -> 30;
            case OuchReport.RESTATED -> 14;
            default -> SoupBinTcp.MAX_PACKET_LENGTH;
        };
        if (length == fixedLength) {
            return type != OuchReport.ACCEPTED
                    && type != OuchReport.REPLACED
                    && type != OuchReport.EXECUTED
                    && type != OuchReport.RESTATED;
        }
        int appendageLength = length - fixedLength - Short.BYTES;
        return appendageLength >= 0 && Wire.getUnsignedShort(bytes, offset + fixedLength) == appendageLength;
    }

    private boolean decodeFields(int type, byte[] bytes, int offset) {
        return switch (type) {
            case OuchReport.ACCEPTED -> decodeOrder(bytes, offset);
            case OuchReport.REPLACED -> {
                report.originalUserRefNum = report.userRefNum;
                report.userRefNum = Wire.getUnsignedInt(bytes, offset + 13);
                yield decodeOrder(bytes, offset + Integer.BYTES);
            }
            case OuchReport.CANCELED, AIQ_CANCELED -> {
                decodeCancelReason(bytes[offset + 17]);
                yield decodeShares(bytes, offset + 13) && report.shares > 0;
            }
            case OuchReport.EXECUTED -> {
                report.code = bytes[offset + 25] & 0xFF;
                report.matchNumber = Wire.getLong(bytes, offset + 26);
                yield decodeShares(bytes, offset + 13) && report.shares > 0 && decodePrice(bytes, offset + 17);
            }
            case OuchReport.BROKEN_TRADE -> {
                report.matchNumber = Wire.getLong(bytes, offset + 13);
                report.code = bytes[offset + 21] & 0xFF;
                ClientOrderIds.decodeId(bytes, offset + 22, report);
                yield true;
            }
            case OuchReport.REJECTED -> {
                decodeRejectReason(Wire.getUnsignedShort(bytes, offset + 13));
                ClientOrderIds.decodeId(bytes, offset + 15, report);
                yield true;
            }
            case OuchReport.PRIORITY_UPDATE -> decodePrice(bytes, offset + 13);
            case OuchReport.MODIFIED -> decodeShares(bytes, offset + 14);
            case OuchReport.SYSTEM_EVENT -> {
                report.code = bytes[offset + 9] & 0xFF;
                yield true;
            }
            default -> true;
        };
    }

    /** From its side on, a Replaced has the fields of an Accepted, 4 bytes later. */
    private boolean decodeOrder(byte[] bytes, int offset) {
        long referenceNumber = Wire.getLong(bytes, offset + 36);
        if (referenceNumber >= 0) {
            orderId.append(referenceNumber);
        } else {
            orderId.append(Long.toUnsignedString(referenceNumber));
        }
        report.code = bytes[offset + 47] & 0xFF;
        ClientOrderIds.decodeId(bytes, offset + 48, report);
        return (report.code == 'L' || report.code == OuchReport.DEAD)
                && decodeShares(bytes, offset + 14)
                && decodePrice(bytes, offset + 26);
    }

    private boolean decodeShares(byte[] bytes, int offset) {
        report.shares = Wire.getUnsignedInt(bytes, offset);
        return report.shares <= OuchTerms.MAX_SHARES;
    }

    private boolean decodePrice(byte[] bytes, int offset) {
        report.price = Wire.getLong(bytes, offset);
        return report.price >= 0 && report.price <= Integer.MAX_VALUE;
    }

    private void decodeCancelReason(byte code) {
        Reason reason = switch (code) {
            case USER_REQUESTED -> Reason.CANCEL_REQUESTED;
            case 'I' -> Reason.IOC_EXPIRED;
            case 'E', 'T' -> Reason.DAY_EXPIRED;
            case 'F', 'G' -> Reason.VENUE_POST_ONLY;
            default -> Reason.VENUE_UNSOLICITED;
        };
        report.code = reason.value();
        if (code != USER_REQUESTED && code != 'I') {
            text.append("cancel reason ").append(code > ' ' && code <= '~' ? (char) code : '?');
        }
    }

    private void decodeRejectReason(int code) {
        Reason reason = switch (code) {
            // Fat Finger, and its risk check.
            case 0x06, 0x26 -> Reason.VENUE_PRICE_BAND;
            // The message rates of a symbol and of the port.
            case 0x28, 0x29 -> Reason.VENUE_THROTTLE;
            default -> Reason.VENUE_REJECTED;
        };
        report.code = reason.value();
        text.append("reject reason 0x");
        for (int shift = 12; shift >= 0; shift -= 4) {
            text.append("0123456789ABCDEF".charAt((code >> shift) & 0xF));
        }
    }

    /** Returns 0 for a timestamp that is no time of day. */
    private long toUnixTimeNs(long timestampNs) {
        if (timestampNs < 0 || timestampNs >= DAY_NS) {
            return 0;
        }
        long timeNs = midnightNs + timestampNs;
        return timeNs > latestTimeNs ? timeNs - DAY_NS : timeNs;
    }
}
