package com.rakestone.gateway.adapters.fix;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Requests for 3,000 symbols and 600 accounts, and their ExecutionReports. Names, IDs and numbers vary in length. */
final class RandomMessages {
    private final Random random = new Random(1);
    private final NameTable accounts = createNames(600, 5, 12);
    private final NameTable symbols = createNames(3000, 2, 21);
    final ReferenceSnapshot referenceData = new ReferenceSnapshot(
            CodecFixture.TRADING_DAY, accounts, symbols, List.of(), List.of(), List.of(), List.of());

    /** Half are new orders, 35% cancels and 15% replaces. */
    OutboundMessage generateRequest(long sequenceNumber) {
        int percentile = random.nextInt(100);
        OutboundMessage.Type type = percentile < 50
                ? OutboundMessage.Type.NEW_ORDER
                : percentile < 85 ? OutboundMessage.Type.CANCEL : OutboundMessage.Type.REPLACE;
        OutboundMessage request = new OutboundMessage();
        request.reset(type, sequenceNumber, generateOrderId(), 0, false);
        long[] words = request.getWords();
        RequestRecord.putHeader(words, 0, sequenceNumber, RequestRecord.NEW, 1 + random.nextInt(600), 0);
        RequestRecord.putIds(words, 0, 1, generateOrderId(), random.nextInt(accounts.size()), CodecFixture.TRADING_DAY);
        RequestRecord.putTerms(
                words,
                0,
                1 + random.nextInt(1 << (3 + random.nextInt(14))),
                100L * (1 + random.nextInt(1 << (8 + random.nextInt(10)))),
                OrderTerms.createAttributes(
                        random.nextInt(symbols.size()),
                        1,
                        OrderTerms.SIDES.get(random.nextInt(Side.SELL_SHORT.value())),
                        random.nextInt(10) == 0 ? TimeInForce.IOC : TimeInForce.DAY));
        return request;
    }

    /** Answers {@code request}; one in five new orders gets a fill. A vertical bar stands for the field separator. */
    String generateReport(OutboundMessage request, boolean isShuffled) {
        long[] words = request.getWords();
        long attributes = RequestRecord.getAttributes(words, 0);
        long quantity = RequestRecord.getQuantity(words, 0);
        String price = BigDecimal.valueOf(RequestRecord.getPrice(words, 0), Prices.DECIMAL_PLACES)
                .stripTrailingZeros()
                .toPlainString();
        String time = "20270111-14:%02d:%02d.%06d"
                .formatted(random.nextInt(60), random.nextInt(60), random.nextInt(1_000_000));
        List<String> fields = new ArrayList<>(List.of(
                "1=" + accounts.getName(RequestRecord.getAccountId(words, 0)),
                "11=" + formatId(words, RequestRecord.getClientOrderId(words, 0)),
                "17=" + generateName(6, 24),
                "37=" + generateName(6, 20),
                "38=" + quantity,
                "40=2",
                "44=" + price,
                "54=" + (OrderTerms.isSell(attributes) ? 2 : 1),
                "55=" + symbols.getName(OrderTerms.getSymbolId(attributes)),
                "59=0",
                "60=" + time));
        String state;
        if (request.getType() != OutboundMessage.Type.NEW_ORDER) {
            state = "41=" + formatId(words, request.getArgument()) + " 6=0 14=0 "
                    + (request.getType() == OutboundMessage.Type.CANCEL
                            ? "39=4 150=4 151=0"
                            : "39=0 150=5 151=" + quantity);
        } else if (random.nextInt(5) == 0) {
            state = "6=%2$s 14=%1$d 30=XNAS 31=%2$s 32=%1$d 39=2 150=F 151=0 9730=A".formatted(quantity, price);
        } else {
            state = "6=0 14=0 39=0 150=0 151=" + quantity;
        }
        fields.addAll(List.of(state.split(" ", -1)));
        if (isShuffled) {
            Collections.shuffle(fields, random);
        }
        return CodecFixture.frameBody(
                "FIX.4.4",
                "35=8|34=" + request.getSequenceNumber() + "|49=VENUE|52=" + time + "|56=FIRM|"
                        + String.join("|", fields) + "|");
    }

    private static String formatId(long[] words, long clientOrderId) {
        return FixOrderId.format(CodecFixture.TRADING_DAY, RequestRecord.getStrategyId(words, 0), clientOrderId);
    }

    private long generateOrderId() {
        return 1 + (random.nextLong() >>> (2 + random.nextInt(50)));
    }

    private NameTable createNames(int count, int minLength, int maxLength) {
        NameTable names = new NameTable();
        while (names.size() < count) {
            names.intern(generateName(minLength, maxLength));
        }
        return names;
    }

    private String generateName(int minLength, int maxLength) {
        return random.ints(random.nextInt(minLength, maxLength + 1), 'A', 'Z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
