package com.rakestone.gateway.adapters.fix;

import static com.rakestone.gateway.adapters.fix.CodecFixture.TRADING_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;
import quickfix.Group;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;

/** QuickFIX/J reads what the encoder writes, and the decoder reads what QuickFIX/J writes. */
class QuickFixAgreementTest {
    private static final long MAX_TIME_NS = 4_000_000_000L * 1_000_000_000L;
    private static final Map<Side, Character> SIDE_CODES = Map.of(Side.BUY, '1', Side.SELL, '2', Side.SELL_SHORT, '5');
    private static final Map<TimeInForce, Character> TIME_IN_FORCE_CODES =
            Map.of(TimeInForce.DAY, '0', TimeInForce.IOC, '3', TimeInForce.FOK, '4');
    private static final Map<OutboundMessage.Type, String> REQUEST_TYPES = Map.of(
            OutboundMessage.Type.NEW_ORDER, "D", OutboundMessage.Type.CANCEL, "F", OutboundMessage.Type.REPLACE, "G");

    record Order(
            int strategyId,
            long id,
            String account,
            String symbol,
            Side side,
            TimeInForce timeInForce,
            long quantity,
            long price) {
        ReferenceSnapshot createReferenceData() {
            NameTable accounts = new NameTable();
            NameTable symbols = new NameTable();
            accounts.intern(account);
            symbols.intern(symbol);
            return new ReferenceSnapshot(TRADING_DAY, accounts, symbols, List.of(), List.of(), List.of(), List.of());
        }

        OutboundMessage createRequest(OutboundMessage.Type type, long sequenceNumber, long originalId) {
            OutboundMessage request = new OutboundMessage();
            request.reset(type, sequenceNumber, originalId, 0, false);
            RequestRecord.putHeader(request.getWords(), 0, 1, RequestRecord.NEW, strategyId, 0);
            RequestRecord.putIds(request.getWords(), 0, 1, id, 0, TRADING_DAY);
            RequestRecord.putTerms(
                    request.getWords(), 0, quantity, price, OrderTerms.createAttributes(0, 1, side, timeInForce));
            return request;
        }

        BigDecimal getDecimalPrice() {
            return BigDecimal.valueOf(price, Prices.DECIMAL_PLACES);
        }
    }

    @Provide
    Arbitrary<Order> orders() {
        Arbitrary<String> names =
                Arbitraries.strings().withCharRange(' ', '~').ofMinLength(1).ofMaxLength(Names.LENGTH);
        return Combinators.combine(
                        Arbitraries.integers().between(1, 65_535),
                        Arbitraries.longs().filter(id -> id != 0),
                        names,
                        names,
                        Arbitraries.of(OrderTerms.SIDES),
                        Arbitraries.of(TimeInForce.DAY, TimeInForce.IOC, TimeInForce.FOK),
                        Arbitraries.longs().between(1, Long.MAX_VALUE / 100),
                        Arbitraries.longs().between(Long.MIN_VALUE / 100, Long.MAX_VALUE / 100))
                .as(Order::new);
    }

    @Provide
    Arbitrary<String> versions() {
        return Arbitraries.of("4.2", "4.4");
    }

    @Provide
    Arbitrary<OutboundMessage.Type> requestTypes() {
        return Arbitraries.of(
                OutboundMessage.Type.NEW_ORDER, OutboundMessage.Type.CANCEL, OutboundMessage.Type.REPLACE);
    }

    @Property(seed = "1", tries = 500)
    void quickFixReadsEachFieldOfARequest(
            @ForAll("versions") String version,
            @ForAll("requestTypes") OutboundMessage.Type type,
            @ForAll("orders") Order order,
            @ForAll long originalId,
            @ForAll @IntRange(min = 1) int sequenceNumber,
            @ForAll @LongRange(min = 0, max = MAX_TIME_NS) long timeNs)
            throws Exception {
        ByteBuffer output = ByteBuffer.allocate(MessageEncoder.MAX_MESSAGE_LENGTH);
        new MessageEncoder(1, CodecFixture.createProfile("version='" + version + "'"), new AnswerTexts())
                .encodeMessage(
                        order.createRequest(type, sequenceNumber, originalId),
                        order.createReferenceData(),
                        timeNs,
                        output);

        Message message = QuickFixMessages.parseValidMessage(output, version);

        assertThat(message.getHeader().getString(35)).isEqualTo(REQUEST_TYPES.get(type));
        assertThat(message.getHeader().getInt(34)).isEqualTo(sequenceNumber);
        assertThat(List.of(message.getHeader().getUtcTimeStamp(52), message.getUtcTimeStamp(60)))
                .containsOnly(toDateTime(timeNs).truncatedTo(ChronoUnit.MILLIS));
        assertThat(message.getString(11)).isEqualTo(FixOrderId.format(TRADING_DAY, order.strategyId(), order.id()));
        assertThat(message.getString(1)).isEqualTo(order.account());
        assertThat(message.getString(55)).isEqualTo(order.symbol());
        assertThat(message.getChar(54)).isEqualTo(SIDE_CODES.get(order.side()));
        assertThat(message.getString(38)).isEqualTo(Long.toString(order.quantity()));
        if (type != OutboundMessage.Type.NEW_ORDER) {
            assertThat(message.getString(41)).isEqualTo(FixOrderId.format(TRADING_DAY, order.strategyId(), originalId));
        }
        if (type != OutboundMessage.Type.CANCEL) {
            assertThat(message.getString(44))
                    .isEqualTo(order.getDecimalPrice().stripTrailingZeros().toPlainString());
            assertThat(message.getChar(59)).isEqualTo(TIME_IN_FORCE_CODES.get(order.timeInForce()));
        }
    }

    @Property(seed = "1", tries = 500)
    void decoderReadsEachFieldOfAQuickFixFill(
            @ForAll("versions") String version,
            @ForAll("orders") Order order,
            @ForAll @CharRange(from = ' ', to = '~') @StringLength(min = 1, max = 70) String executionId,
            @ForAll @CharRange(from = 0, to = 0xFF) @StringLength(max = 100) String rawData,
            @ForAll @IntRange(min = 1) int sequenceNumber,
            @ForAll @LongRange(min = 0, max = MAX_TIME_NS) long timeNs,
            @ForAll Random random) {
        SessionProfile profile = CodecFixture.createProfile("version='" + version + "'");
        Message fill = createFill(order, executionId, random);
        fill.getHeader().setString(8, profile.venue().getBeginString());
        fill.getHeader().setInt(34, sequenceNumber);
        fill.setUtcTimeStamp(60, toDateTime(timeNs), UtcTimestampPrecision.NANOS);
        if (random.nextInt(4) == 0 && !rawData.isEmpty()) {
            fill.setInt(354, rawData.length());
            fill.setString(355, rawData);
        }
        ByteBuffer input = ByteBuffer.wrap(fill.toString().getBytes(StandardCharsets.ISO_8859_1));

        InboundMessage message =
                new MessageDecoder(profile, new AnswerTexts()).decodeMessage(input, order.createReferenceData());

        assertThat(message.type).isEqualTo(InboundType.FILLED);
        assertThat(input.hasRemaining()).isFalse();
        assertThat(List.of(message.sequenceNumber, message.transactTimeNs, message.clientOrderId))
                .containsExactly((long) sequenceNumber, timeNs, order.id());
        assertThat(List.of(message.quantity, message.price, message.cumulativeQuantity, message.leavesQuantity))
                .containsExactly(order.quantity(), order.price(), order.quantity(), 0L);
        assertThat(List.of(message.tradingDay, message.strategyId, message.accountId, message.symbolId))
                .containsExactly(TRADING_DAY, order.strategyId(), 0, 0);
        assertThat(message.side).isEqualTo(order.side());
        assertThat(message.venueExecutionId).hasToString(executionId);
        assertThat(message.executionId).isEqualTo(InboundMessage.toExecutionId(executionId));
    }

    /** The body has a random order of fields, a repeating group, and user-defined tags of up to nine digits. */
    private static Message createFill(Order order, String executionId, Random random) {
        int[] leadingTags = IntStream.of(1, 11, 14, 17, 31, 32, 54, 55, 60, 150, 151)
                .filter(tag -> random.nextBoolean())
                .toArray();
        Message fill = new Message(leadingTags) {};
        fill.getHeader().setString(35, "8");
        fill.getHeader().setString(49, "VENUE");
        fill.getHeader().setString(56, "FIRM");
        fill.setString(1, order.account());
        fill.setString(11, FixOrderId.format(TRADING_DAY, order.strategyId(), order.id()));
        fill.setDecimal(14, BigDecimal.valueOf(order.quantity()).setScale(random.nextInt(3)));
        fill.setString(17, executionId);
        fill.setDecimal(31, order.getDecimalPrice().setScale(Prices.DECIMAL_PLACES + random.nextInt(7)));
        fill.setDecimal(32, BigDecimal.valueOf(order.quantity()));
        fill.setChar(54, SIDE_CODES.get(order.side()));
        fill.setString(55, order.symbol());
        fill.setChar(150, 'F');
        fill.setInt(151, 0);
        fill.setString(5000 + random.nextInt(1 << random.nextInt(30)), "32=1");
        for (int count = random.nextInt(20); count > 0; count--) {
            Group party = new Group(453, 448);
            party.setString(448, "PARTY" + count);
            party.setInt(452, count);
            fill.addGroup(party);
        }
        return fill;
    }

    private static LocalDateTime toDateTime(long timeNs) {
        return LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC).plusNanos(timeNs);
    }
}
