package com.rakestone.engine;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.StagedLimitsLayout;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.InboundMessageCodec;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.reference.TickRange;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.StagePrepareEntryEncoder;
import com.rakestone.protocol.sbe.StagedAccountGroupEncoder;
import com.rakestone.protocol.sbe.StagedCurrentPositionEncoder;
import com.rakestone.protocol.sbe.StagedCutoffEncoder;
import com.rakestone.protocol.sbe.StagedExchangeRateEncoder;
import com.rakestone.protocol.sbe.StagedExecutionEncoder;
import com.rakestone.protocol.sbe.StagedExtendedSymbolEncoder;
import com.rakestone.protocol.sbe.StagedKeyEncoder;
import com.rakestone.protocol.sbe.StagedLimitsEncoder;
import com.rakestone.protocol.sbe.StagedOrderEncoder;
import com.rakestone.protocol.sbe.StagedPermissionEncoder;
import com.rakestone.protocol.sbe.StagedPoolMemberEncoder;
import com.rakestone.protocol.sbe.StagedPositionEncoder;
import com.rakestone.protocol.sbe.StagedRouteEncoder;
import com.rakestone.protocol.sbe.StagedScopeLimitEncoder;
import com.rakestone.protocol.sbe.StagedSendDeadlineEncoder;
import com.rakestone.protocol.sbe.StagedSessionAddressEncoder;
import com.rakestone.protocol.sbe.StagedSessionEncoder;
import com.rakestone.protocol.sbe.StagedSettingsEncoder;
import com.rakestone.protocol.sbe.StagedSharingEncoder;
import com.rakestone.protocol.sbe.StagedSymbolEncoder;
import com.rakestone.protocol.sbe.StagedTickRangeEncoder;
import com.rakestone.protocol.sbe.StagedValuedSymbolEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes the rows of one command, each as a journal entry that the state machine stages. */
final class StagedRows {
    static final int MAX_FRAME_LENGTH = 512;
    private static final int MAX_ID = 0xFFFF;

    /** Few, so that these entries can be paced like the rows. */
    private static final short ROWS_PER_PREPARE_ENTRY = 4;

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[MAX_FRAME_LENGTH]);
    private final List<byte[]> frames = new ArrayList<>();
    private final NameTable names = new NameTable();

    /** The rows of limits, symbols or positions, each as the IDs of its two names. */
    private final LongHashSet fileRowKeys = new LongHashSet();

    private final Map<List<TickRange>, Integer> firstRowsByTickTable = new HashMap<>();

    int getRowCount() {
        return frames.size();
    }

    /** Returns the entries of the rows and, unless {@code type} is a dry run, those that prepare them. */
    List<byte[]> listFrames(CommandType type) {
        int prepareCount = type == CommandType.QUERY_LIMIT_CHANGES ? 0 : fileRowKeys.size() / ROWS_PER_PREPARE_ENTRY;
        byte[] prepareFrame =
                toFrame(new StagePrepareEntryEncoder().wrap(buffer, 0).rowCount(ROWS_PER_PREPARE_ENTRY));
        return Stream.concat(frames.stream(), Collections.nCopies(prepareCount, prepareFrame).stream())
                .toList();
    }

    void stageTopology(Topology topology) {
        stageSettings(topology.rulesVersion(), topology.capacities());
        stageSharing(topology.sharing());
        topology.sessions().forEach(this::stageSession);
        topology.poolMembers().forEach(this::stagePoolMember);
        topology.routes().forEach(this::stageRoute);
        topology.strategies().forEach(this::stageStrategy);
    }

    private void stageSettings(int rulesVersion, Capacities capacities) {
        stageRow(new StagedSettingsEncoder()
                .wrap(buffer, 0)
                .rulesVersion(rulesVersion)
                .maxOpenOrders(capacities.maxOpenOrders())
                .maxReplaceAliases(capacities.maxReplaceAliases())
                .maxAccounts(capacities.maxAccounts())
                .maxSymbols(capacities.maxSymbols())
                .maxStrategies(capacities.maxStrategies())
                .maxPositions(capacities.maxPositions())
                .maxOrdersPerSecond(capacities.maxOrdersPerSecond())
                .maxUnansweredRequests(capacities.maxUnansweredRequests())
                .maxThrottleWaitMs(capacities.maxThrottleWaitMs()));
    }

    private void stageSharing(Topology.Sharing sharing) {
        stageRow(new StagedSharingEncoder()
                .wrap(buffer, 0)
                .groupId(requireId("groupId", sharing.groupId()))
                .maxWaitMs(sharing.maxWaitMs()));
        for (Topology.SharedAccount account : sharing.accounts()) {
            StagedAccountGroupEncoder row =
                    new StagedAccountGroupEncoder().wrap(buffer, 0).account(requireName("account", account.account()));
            account.groupIds().forEach(groupId -> stageRow(row.groupId(requireId("groupId", groupId))));
        }
    }

    private void stageSession(Topology.Session session) {
        stageRow(new StagedSessionEncoder()
                .wrap(buffer, 0)
                .sessionId(requireId("sessionId", session.sessionId()))
                .venueId(requireId("venueId", session.venueId()))
                .venueName(requireName("venue", session.venue())));
        stageSessionAddress(session);
    }

    void stageSessionAddress(Topology.Session session) {
        String address = session.address();
        for (int offset = 0; offset < address.length(); offset += Names.LENGTH) {
            stageRow(new StagedSessionAddressEncoder()
                    .wrap(buffer, 0)
                    .addressPart(address.substring(offset, Math.min(address.length(), offset + Names.LENGTH)))
                    .keyGeneration(session.keyGeneration())
                    .sessionId(requireId("sessionId", session.sessionId())));
        }
    }

    private void stagePoolMember(Topology.PoolMember member) {
        stageRow(new StagedPoolMemberEncoder()
                .wrap(buffer, 0)
                .sessionId(requireId("sessionId", member.sessionId()))
                .poolId(requireId("poolId", member.poolId()))
                .isStandby((short) (member.isStandby() ? 1 : 0))
                .isDraining((short) (member.isDraining() ? 1 : 0)));
    }

    private void stageRoute(Topology.Route route) {
        stageRow(new StagedRouteEncoder()
                .wrap(buffer, 0)
                .account(requireName("account", route.account()))
                .sessionId(requireId("sessionId", route.sessionId())));
    }

    private void stageStrategy(Topology.Strategy strategy) {
        if (strategy.sendDeadlineMs() != 0) {
            stageRow(new StagedSendDeadlineEncoder()
                    .wrap(buffer, 0)
                    .sendDeadlineMs(strategy.sendDeadlineMs())
                    .strategyId(strategy.strategyId()));
        }
        StagedPermissionEncoder row = new StagedPermissionEncoder()
                .wrap(buffer, 0)
                .strategyId(requireId("strategyId", strategy.strategyId()));
        if (strategy.accounts().isEmpty()) {
            stageRow(row.account(""));
        }
        strategy.accounts().forEach(account -> stageRow(row.account(requireName("account", account))));
    }

    void stageKey(KeyIdentity key) {
        stageRow(new StagedKeyEncoder()
                .wrap(buffer, 0)
                .keyName(key.name().isEmpty() ? "" : requireName("key name", key.name()))
                .keyId(key.id())
                .generation(key.generation())
                .role(key.role()));
    }

    void stageSymbol(SymbolDefinition rules) {
        requireNewKey(LimitValues.ALL_SYMBOLS, rules.symbol());
        List<TickRange> tickTable = rules.getTerms().tickTable();
        int firstTickRow =
                tickTable.isEmpty() ? 0 : firstRowsByTickTable.computeIfAbsent(tickTable, this::stageTickTable);
        buffer.setMemory(0, StagedExtendedSymbolEncoder.BLOCK_LENGTH, (byte) 0);
        StagedSymbolEncoder row = new StagedSymbolEncoder()
                .wrap(buffer, 0)
                .symbol(rules.symbol())
                .tickSize(rules.tickSize())
                .lotSize(rules.lotSize())
                .referencePrice(rules.referencePrice())
                .priceBandBasisPoints(rules.priceBandBasisPoints());
        MessageEncoderFlyweight valuedRow =
                rules.valuation().map(this::extendSymbolRow).orElse(row);
        stageRow(
                rules.terms().map(terms -> extendSymbolRow(terms, firstTickRow)).orElse(valuedRow));
    }

    /** Returns the number of its first row. */
    private int stageTickTable(List<TickRange> ranges) {
        int firstRow = frames.size() + 1;
        ranges.forEach(range -> stageRow(new StagedTickRangeEncoder()
                .wrap(buffer, 0)
                .minPrice(range.minPrice())
                .tickSize(range.tickSize())));
        return firstRow;
    }

    /** The buffer must start with the fields of a StagedValuedSymbol. */
    private MessageEncoderFlyweight extendSymbolRow(SymbolTerms terms, int firstTickRow) {
        terms.findProblem().ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        return new StagedExtendedSymbolEncoder()
                .wrap(buffer, 0)
                .priceBandAmount(terms.priceBandAmount())
                .firstTickRow(firstTickRow)
                .tickRowCount((short) terms.tickTable().size())
                .scale((short) terms.scale().getCode())
                .allowsNegativePrices((short) (terms.allowsNegativePrices() ? 1 : 0));
    }

    /** The buffer must start with the fields of a StagedSymbol. */
    private MessageEncoderFlyweight extendSymbolRow(Valuation valuation) {

        return new StagedValuedSymbolEncoder()
                .wrap(buffer, 0)
                .multiplier(valuation.multiplier())
                .exchangeRate(valuation.exchangeRate())
                .currency(valuation.currency().isEmpty() ? "" : requireName("currency", valuation.currency()));
    }

    void stageExchangeRate(long exchangeRate) {
        stageRow(new StagedExchangeRateEncoder().wrap(buffer, 0).exchangeRate(exchangeRate));
    }

    void stageLimits(LimitValues limits) {
        requireNewKey(limits.account(), limits.symbol());
        StagedLimitsEncoder row = new StagedLimitsEncoder()
                .wrap(buffer, 0)
                .account(limits.account())
                .symbol(limits.symbol());
        for (LimitType type : LimitType.ALL) {
            row.limit(Math.max(row.limit(), StagedLimitsLayout.putLimit(buffer, type, limits.getLimit(type))));
        }
        stageRow(row);
    }

    void stageScopeLimit(ScopeLimitType type, int groupId, long amount) {
        stageRow(new StagedScopeLimitEncoder()
                .wrap(buffer, 0)
                .amount(amount)
                .typeIndex((short) type.getIndex())
                .groupId(groupId));
    }

    void stagePosition(OpeningPosition position) {
        requireNewKey(position.account(), position.symbol());
        stageRow(new StagedPositionEncoder()
                .wrap(buffer, 0)
                .account(position.account())
                .symbol(position.symbol())
                .position(position.position()));
    }

    void stageCurrentPosition(Command.CurrentPosition row) {
        OpeningPosition opening = row.opening();
        requireNewKey(opening.account(), opening.symbol());
        stageRow(new StagedCurrentPositionEncoder()
                .wrap(buffer, 0)
                .account(opening.account())
                .symbol(opening.symbol())
                .position(opening.position())
                .filledQuantity(row.filledQuantity())
                .isKept((short) (row.isKept() ? 1 : 0)));
    }

    void stageCutoff(Command.Cutoff cutoff) {
        stageRow(new StagedCutoffEncoder()
                .wrap(buffer, 0)
                .timeNs(cutoff.timeNs())
                .queryIndex(cutoff.queryIndex())
                .isComplete((short) (cutoff.isComplete() ? 1 : 0)));
    }

    void stageExecution(Command.ImportedExecution row) {
        if (!InboundMessageCodec.isValidId(row.executionId())) {
            throw new IllegalArgumentException("executionId '" + row.executionId() + "' must have 1 to "
                    + InboundMessageCodec.MAX_ID_LENGTH + " printable ASCII characters");
        }
        stageRow(new StagedExecutionEncoder()
                .wrap(buffer, 0)
                .clientOrderId(row.clientOrderId())
                .quantity(row.quantity())
                .price(row.price())
                .tradingDay(row.tradingDay())
                .strategyId(requireId("strategyId", row.strategyId()))
                .isBust((short) (row.isBust() ? 1 : 0))
                .venueTimeNs(row.venueTimeNs())
                .executionId(row.executionId()));
        if (row.order().venueId() != 0) {
            stageRow(new StagedOrderEncoder()
                    .wrap(buffer, 0)
                    .venueId(requireId("venueId", row.order().venueId()))
                    .side(row.order().side())
                    .account(row.order().account())
                    .symbol(row.order().symbol()));
        }
    }

    /** The state machine has no index of the staged rows, and would let the last of two equal keys win. */
    private void requireNewKey(String account, String symbol) {
        int accountId = names.intern(requireName("account", account));
        int symbolId = names.intern(requireName("symbol", symbol));
        if (!fileRowKeys.add(Hashing.compoundKey(accountId, symbolId))) {
            throw new IllegalArgumentException("account '" + account + "', symbol '" + symbol + "': duplicate row");
        }
    }

    private void stageRow(MessageEncoderFlyweight row) {
        if (frames.size() == StagingTable.MAX_ROW_COUNT) {
            throw new IllegalArgumentException(
                    "a command can have at most " + StagingTable.MAX_ROW_COUNT + " rows in a group");
        }
        frames.add(toFrame(row));
    }

    /** Copies an encoded message into a new frame. */
    static byte[] toFrame(MessageEncoderFlyweight message) {
        byte[] frame = new byte[Frame.HEADER_LENGTH + message.encodedLength()];
        Frame.putHeader(new UnsafeBuffer(frame), 0, message.sbeTemplateId(), message.encodedLength());
        message.buffer().getBytes(message.offset(), frame, Frame.HEADER_LENGTH, message.encodedLength());
        return frame;
    }

    private static String requireName(String fieldName, String name) {
        Names.requireValid(fieldName, name);
        return name;
    }

    private static int requireId(String fieldName, int id) {
        if (id < 1 || id > MAX_ID) {
            throw new IllegalArgumentException(fieldName + " " + id + " must be between 1 and " + MAX_ID);
        }
        return id;
    }
}
