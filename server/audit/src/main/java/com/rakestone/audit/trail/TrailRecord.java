package com.rakestone.audit.trail;

import com.rakestone.audit.replay.Replay;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One line of the audit trail. A field that does not apply is 0 or empty. {@link RecordCodec} stores each field. */
public final class TrailRecord {
    public enum Category {
        /** A strategy's request, as journaled. */
        REQUEST,
        /** What the engine sent to a strategy. */
        EVENT,
        /** An admin command, a row that it staged, or a limit that it changed. */
        ADMIN,
        /** A takeover, logon, session change or alarm. */
        SYSTEM
    }

    public final int groupId;
    public final long journalGeneration;
    public final long journalIndex;
    public final long wallClockNs;
    public final int tradingDay;
    public final Category category;
    public final String type;

    /** The trading day of the order. A late fill or bust is journaled on a later one. */
    int orderDay;

    public int strategyId;
    public long clientOrderId;

    /** The target of a cancel or replace or, in an event from a venue's report, the ID of the order's new request. */
    public long origClientOrderId;

    public String venue = "";
    public String account = "";
    public String symbol = "";
    public String side = "";
    public String timeInForce = "";
    public OrderInstructions instructions = OrderInstructions.NONE;
    public long quantity;
    public long price;

    /** Of {@link #quantity} and {@link #price}. */
    public Scale scale = Scale.DEFAULT;

    /** An event's reason code, or the reason that an operator gave. */
    public String reason = "";

    public String author = "";

    /** The admin key that authenticated a command. */
    public String key = "";

    public String detail = "";
    public long sequence;
    public long executionId;
    public long limitAmount;
    public long usedAmount;
    public long requestedAmount;

    /** The decimal places of the three amounts of a denial. */
    public int amountDecimals;

    // From the message of a FIX venue that caused an event.
    public String venueOrderId = "";
    public String venueExecutionId = "";
    public String venueText = "";
    public long venueTimeNs;
    public FillAttributes fillAttributes = FillAttributes.NONE;

    /** Whether this answers a new order or a replace. An index does not store it. */
    boolean answersAdmission;

    // Only a record of an index has these: its position in its part, and the figures of StoredRisk.
    int ordinal;

    @Nullable
    UsageSample usages;

    @Nullable
    String halts;

    TrailRecord(Replay replay, Category category, String type) {
        this(
                replay.getGroupId(),
                replay.getEngine().getJournalGeneration(),
                replay.getIndex(),
                replay.getWallClockNs(),
                replay.getTradingDay(),
                category,
                type);
    }

    TrailRecord(
            int groupId,
            long journalGeneration,
            long journalIndex,
            long wallClockNs,
            int tradingDay,
            Category category,
            String type) {
        this.groupId = groupId;
        this.journalGeneration = journalGeneration;
        this.journalIndex = journalIndex;
        this.wallClockNs = wallClockNs;
        this.tradingDay = tradingDay;
        this.category = category;
        this.type = type;
        orderDay = tradingDay;
    }

    boolean isOfStrategy() {
        return category == Category.REQUEST || category == Category.EVENT;
    }

    boolean isTakeover() {
        return !isOfStrategy() && type.equals("EpochStarted");
    }

    /** Returns whether this is a request that the limits apply to. */
    boolean isAdmission() {
        return category == Category.REQUEST && (type.equals(RequestRecords.NEW) || type.equals(RequestRecords.REPLACE));
    }

    boolean hasAccountAndSymbol() {
        return !account.isEmpty() && !symbol.isEmpty();
    }

    boolean hasHaltReason() {
        return category == Category.EVENT
                && (reason.equals(Reason.HALTED.name()) || reason.equals(Reason.KILL_SWITCH.name()));
    }

    public Instant getTime() {
        return Instant.EPOCH.plusNanos(wallClockNs);
    }

    /** Returns whether this is the original ACKED or DENIED event of a request, and not the answer to a retry. */
    boolean isOutcome() {
        return sequence != 0 && (type.equals(EventType.ACKED.name()) || type.equals(EventType.DENIED.name()));
    }

    /** An execution or a replace can have the price 0. */
    public boolean hasPrice() {
        return price != 0 || (quantity != 0 && !type.equals(EventType.CANCELED.name()));
    }
}
