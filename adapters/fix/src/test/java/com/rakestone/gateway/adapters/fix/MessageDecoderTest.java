package com.rakestone.gateway.adapters.fix;

import static com.rakestone.gateway.adapters.fix.CodecFixture.REFERENCE_DATA;
import static com.rakestone.gateway.adapters.fix.CodecFixture.createInbound;
import static com.rakestone.gateway.adapters.fix.CodecFixture.frameBody;
import static com.rakestone.gateway.adapters.fix.CodecFixture.toBuffer;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.ReceivedFields;
import com.rakestone.protocol.FillAttributes;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageDecoderTest {
    private static final String FILL = "150=F|11=#1|37=V9|17=42|1=ACCOUNT1|55=ABC|54=5|32=30.0|31=99.25|";

    private final AnswerTexts answerTexts = new AnswerTexts();
    private final MessageDecoder decoder =
            new MessageDecoder(CodecFixture.createProfile("symbols=['SYM2=ABC']"), answerTexts);

    @ParameterizedTest
    @CsvSource(textBlock = """
            8, 150=0|11=#1|,                        ACCEPTED,         1, NONE
            8, 150=A|11=#1|,                        PENDING,          1, NONE
            8, 150=8|11=#1|,                        REJECTED,         1, VENUE_REJECTED
            8, 150=8|11=#1|103=16|,                 REJECTED,         1, VENUE_PRICE_BAND
            8, 150=8|11=#1|103=6|,                  DUPLICATE_ORDER,  1, VENUE_REJECTED
            8, 150=4|11=#2|41=#1|59=3|,             CANCELED,         1, NONE
            8, 150=4|11=#1|,                        CANCELED,         1, VENUE_UNSOLICITED
            8, 150=4|11=#1|41=#1|59=3|,             CANCELED,         1, IOC_EXPIRED
            8, 150=4|11=DESK-7|41=#1|,              CANCELED,         1, VENUE_UNSOLICITED
            8, 150=4|11=#1|41=NONE|378=12|,         CANCELED,         1, VENUE_DISCONNECT
            8, 150=C|11=#1|,                        CANCELED,         1, DAY_EXPIRED
            8, 150=5|11=#2|41=#1|,                  REPLACED,         2, NONE
            8, 150=D|11=#1|38=5|,                   RESTATED,         1, NONE
            8, 150=1|20=0|11=#1|17=A|32=1|31=1|,    FILLED,           1, NONE
            8, 150=F|39=6|11=#2|41=#1|17=A|32=1|31=1|, FILLED,        1, NONE
            8, 150=2|20=1|11=#1|17=B|19=A|,         BUSTED,           1, NONE
            8, 150=H|11=#1|17=B|19=A|,              BUSTED,           1, NONE
            8, 150=2|20=2|11=#1|17=B|19=A|32=1|31=1|, CORRECTED,      1, NONE
            8, 150=2|20=3|11=#1|17=0|32=1|31=1|,    STATUS,           1, NONE
            8, 150=L|11=#1|,                        STATUS,           1, NONE
            8, 150=6|11=#2|41=#1|,                  STATUS,           1, NONE
            9, 11=#2|41=#1|434=1|102=1|,            CANCEL_REJECTED,  1, UNKNOWN_ORDER
            9, 11=#2|41=#1|434=1|102=0|,            CANCEL_REJECTED,  1, TOO_LATE
            9, 11=#2|41=#1|434=1|,                  CANCEL_REJECTED,  1, VENUE_REJECTED
            9, 11=#2|41=#1|434=2|102=99|,           REPLACE_REJECTED, 2, VENUE_REJECTED
            j, 372=D|379=#1|380=4|,                 REJECTED,         1, VENUE_REJECTED
            j, 372=G|379=#2|380=4|,                 REPLACE_REJECTED, 2, VENUE_REJECTED
            """)
    void reportNamesItsOrder(String messageType, String fields, InboundType type, long clientOrderId, Reason reason) {
        InboundMessage message = decodeMessage(createInbound(messageType, fields));

        assertThat(message.type).isEqualTo(type);
        assertThat(message.clientOrderId).isEqualTo(clientOrderId);
        assertThat(message.reason).isEqualTo(reason);
    }

    @ParameterizedTest
    @CsvSource({"7=3|16=9|, 9", "7=3|16=0|, 0", "7=3|16=999999|, 0", "7=3|, 0"})
    void resendRequestHasItsEnd(String fields, long endNumber) {
        assertThat(decodeMessage(createInbound("2", fields)).resendEndNumber).isEqualTo(endNumber);
    }

    @ParameterizedTest
    @CsvSource({
        "1, '', tag 112 is missing",
        "8, 11=#1|, tag 150 is missing",
        "8, 150=F|11=#1|17=A|31=1|, tag 32 is missing",
        "8, 150=0|11=DESK-7|, ",
        "8, 150=Z|11=#1|, "
    })
    void onlyAnInvalidMessageHasARejectsText(String messageType, String fields, String text) {
        InboundMessage message = decodeMessage(createInbound(messageType, fields));

        assertThat(message.type).isEqualTo(InboundType.UNEXPECTED);
        assertThat(message.argument).isEqualTo(text == null ? 0 : 1);
        assertThat(answerTexts.removeText(message.sequenceNumber)).isEqualTo(text);
    }

    @Test
    void executionKeepsItsPossResendFlag() {
        String fields = "150=F|11=#1|17=A|32=1|31=1|";

        assertThat(decodeMessage(createInbound("8", "97=Y|" + fields)).isPossibleResend)
                .isTrue();
        assertThat(decodeMessage(createInbound("8", fields)).isPossibleResend).isFalse();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            A, 98=0|108=1|,  LOGON,          0
            5, '58=MsgSeqNum too low, expecting 31 but received 2|', LOGOUT, 31
            5, 58=Bye|,      LOGOUT,         0
            0, 112=12|,      HEARTBEAT,      12
            0, 112=TEST|,    HEARTBEAT,      0
            1, 112=TEST|,    TEST_REQUEST,   0
            2, 7=3|16=0|,    RESEND_REQUEST, 3
            4, 123=Y|36=9|,  GAP_FILL,       9
            4, 36=9|,        SEQUENCE_RESET, 9
            3, 45=2|,        MESSAGE_REJECT, 2
            j, 45=2|379=#1|, MESSAGE_REJECT, 2
            B, 148=News|,    IGNORED,        0
            AE, 571=1|,      IGNORED,        0
            AE, 150=H|442=2|11=#1|17=A|, IGNORED, 0
            """)
    void sessionMessageHasItsArgument(String messageType, String fields, InboundType type, long argument) {
        InboundMessage message = decodeMessage(createInbound(messageType, fields));

        assertThat(message.type).isEqualTo(type);
        assertThat(message.sequenceNumber).isEqualTo(5);
        assertThat(message.argument).isEqualTo(argument);
    }

    @Test
    void fillKeepsTheVenuesDetails() {
        InboundMessage fill = decodeMessage(createInbound("8", "43=Y|" + FILL + "60=20270111-14:30:00.250001|58=Hi|"));

        assertThat(fill.isPossibleDuplicate).isTrue();
        assertThat(List.of(fill.tradingDay, fill.strategyId, fill.accountId, fill.symbolId))
                .containsExactly(CodecFixture.TRADING_DAY, CodecFixture.STRATEGY_ID, 0, 1);
        assertThat(List.of(fill.executionId, fill.quantity, fill.price, fill.transactTimeNs))
                .containsExactly(42L, 30L, 992_500L, CodecFixture.WALL_CLOCK_NS + 1_000);
        assertThat(fill.side).isEqualTo(Side.SELL_SHORT);
        assertThat(fill.venueOrderId + " " + fill.venueExecutionId + " " + fill.text)
                .isEqualTo("V9 42 Hi");
    }

    @Test
    void fillHasItsOwnAttributesFromTheConfiguredLiquidityTag() {
        String fill = createInbound("8", FILL + "851=2|9730=AV|30=X\u007fNAS|12=-0.0021|13=1|479=USD|");
        assertThat(decodeMessage(fill).getFillAttributes())
                .isEqualTo(new FillAttributes("2", "X?NAS", "-0.0021", "1", "USD"));
        assertThat(decodeMessage(createInbound("8", FILL)).hasFillAttributes).isFalse();

        InboundMessage message = new MessageDecoder(CodecFixture.createProfile("liquidity_tag=9730"), answerTexts)
                .decodeMessage(CodecFixture.toBuffer(fill), CodecFixture.REFERENCE_DATA);
        assertThat(message.getFillAttributes().liquidity()).isEqualTo("AV");
    }

    @Test
    void fillKeepsTheDecimalPlacesOfItsPriceAndQuantities() {
        InboundMessage fill =
                decodeMessage(createInbound("8", "150=F|11=#1|17=A|32=0.0010|31=-1.08496|14=0.001|151=1.5|44=2|"));

        assertThat(Scale.ofCode(fill.scaleCode)).isEqualTo(new Scale(5, 3));
        assertThat(List.of(fill.quantity, fill.price, fill.cumulativeQuantity, fill.leavesQuantity, fill.orderPrice))
                .containsExactly(1L, -108_496L, 1L, 1500L, 200_000L);
        assertThat(fill.text).isEmpty();
    }

    @Test
    void fillAtAPriceFinerThanEveryScaleHasItsExactPriceInTheText() {
        InboundMessage fill = decodeMessage(createInbound("8", FILL.replace("99.25", "99.2500000000005")));

        assertThat(fill.price).isEqualTo(99_250_000_000_001L);
        assertThat(fill.text).hasToString("rounded from 99.2500000000005");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            8, 150=0|11=MANUAL-1|,                  11=MANUAL-1 is not the ID of an order
            8, 150=Z|11=#1|,                        150=Z is not an ExecType
            8, 150=F|11=#1|32=1|31=1|,              tag 17 is missing
            8, 150=F|11=#1|17=A|32=0.0000000001|31=1|, 32=0.0000000001 is not a quantity
            8, 150=F|11=#1|17=A|32=18446744073709551617|31=1|, 32=18446744073709551617 is not
            8, 150=F|11=#1|17=A|32=1|31=1e3|,       31=1e3 is not a price
            8, 150=8|11=#2|41=#1|,                  is not valid in the reject of a new order
            9, 11=#2|41=#1|,                        tag 434 is missing
            2, 7=0|16=0|,                           7=0 is not a sequence number
            8, 150=0|11=#1|garbage|,                a field is not in the format TAG=VALUE
            """)
    void undecodableMessageConsumesItsNumberAndNamesTheField(String messageType, String fields, String problem) {
        InboundMessage message = decodeMessage(createInbound(messageType, fields));

        assertThat(message.type).isEqualTo(InboundType.UNEXPECTED);
        assertThat(message.sequenceNumber).isEqualTo(5);
        assertThat(message.text.toString()).contains(problem);
    }

    @Test
    void overlongValueMattersOnlyInAMessageThatIsDecoded() {
        String text = "58=" + "x".repeat(ReceivedFields.MAX_VALUE_LENGTH + 1) + "|";

        assertThat(decodeMessage(createInbound("B", text)).type).isEqualTo(InboundType.IGNORED);
        assertThat(decodeMessage(createInbound("8", text + FILL)).type).isEqualTo(InboundType.FILLED);
    }

    @Test
    void invalidEnvelopeOrHeaderIsGarbled() {
        String valid = createInbound("0", "");
        Map<String, String> problemsByMessage = Map.of(
                "HTTP/1.1 400",
                "does not start with 8=FIX.4.4",
                valid.replace("4.4", "4.2"),
                "does not start with 8=FIX.4.4",
                "8=FIX.4.4|9=2147483648|",
                "BodyLength",
                "8=FIX.4.4|9=-1|",
                "BodyLength",
                valid.replace("35=0|", "35=0|1=A|"),
                "no CheckSum",
                valid.replace("35=0", "35=1"),
                "CheckSum of a message is not",
                frameBody("FIX.4.4", "35=0|34=5|49=OTHER|56=FIRM|"),
                "49=OTHER is not VENUE",
                frameBody("FIX.4.4", "35=0|49=VENUE|56=FIRM|"),
                "tag 34 is missing");

        problemsByMessage.forEach((text, problem) -> {
            InboundMessage message = decodeMessage(text);
            assertThat(message.type).as(text).isEqualTo(InboundType.GARBLED);
            assertThat(message.text.toString()).contains(problem);
        });
    }

    /** The state machine books a lost order's fill without an account to its strategy's only account. */
    @ParameterizedTest
    @CsvSource({"ADDED, ADDED", "CLEARING7, ''"})
    void restoredGroupTakesOnlyAnAccountOfTheFileForAnAddedOne(String account, String expectedAccount) {
        ReferenceSnapshot restored = new ReferenceSnapshot(
                REFERENCE_DATA.tradingDay(),
                REFERENCE_DATA.accounts(),
                REFERENCE_DATA.symbols(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                1,
                false,
                Versions.V5);
        String fill = createInbound("8", FILL.replace("ACCOUNT1", account));

        InboundMessage message =
                new MessageDecoder(CodecFixture.createProfile(), answerTexts).decodeMessage(toBuffer(fill), restored);

        assertThat(message.unknownAccount).hasToString(expectedAccount);
    }

    @Test
    void bustThatLeavesQuantityHasTheEchoedHeaderTags() {
        MessageDecoder tagDecoder = new MessageDecoder(CodecFixture.createProfile("trader_tag=50"), answerTexts);
        String bust = createInbound("8", "57=ANA|150=H|11=#1|17=8|19=7|39=0|151=10|");

        InboundMessage message = tagDecoder.decodeMessage(toBuffer(bust), REFERENCE_DATA);

        assertThat(message.hasInstructions).isTrue();
        assertThat(OrderInstructions.copyOf(message.instructions, 0)).hasToString("trader_tag=ANA");
    }

    @Test
    void resentPendingNewHasItsOrdersSide() {
        InboundMessage message = decodeMessage(createInbound("8", "43=Y|150=A|39=A|11=#1|54=2|"));

        assertThat(message.type).isEqualTo(InboundType.PENDING);
        assertThat(message.side).isEqualTo(Side.SELL);
    }

    @Test
    void resentAcceptanceHasTheEchoedHeaderTags() {
        MessageDecoder tagDecoder =
                new MessageDecoder(CodecFixture.createProfile("trader_tag=50", "user_tag=58"), answerTexts);
        String acceptance = createInbound("8", "43=Y|57=ANA|150=0|11=#1|58=text|");

        InboundMessage message = tagDecoder.decodeMessage(toBuffer(acceptance), REFERENCE_DATA);

        assertThat(message.hasInstructions).isTrue();
        assertThat(OrderInstructions.copyOf(message.instructions, 0)).hasToString("trader_tag=ANA");
        assertThat(decodeMessage(acceptance).hasInstructions).isFalse();
    }

    @Test
    void constantAccountNamesNoGatewayAccount() {
        MessageDecoder constantDecoder =
                new MessageDecoder(CodecFixture.createProfile("order_tags=['1=ACCOUNT1']"), answerTexts);
        String fill = createInbound("8", FILL);

        assertThat(decodeMessage(fill).accountId).isNotNegative();
        assertThat(constantDecoder.decodeMessage(toBuffer(fill), REFERENCE_DATA).accountId)
                .isEqualTo(InboundMessage.UNKNOWN_ID);
    }

    @ParameterizedTest
    @CsvSource({
        "NEW_ACCOUNT, XYZ, NEW_ACCOUNT, NEW_SYMBOL",
        "ACCOUNT1, OTHER, '', OTHER",
        "ACCOUNT_NAME_ABOVE_24_CHARACTERS, NEW_SYMBOL, '', ''"
    })
    void fillHasTheNamesThatTheJournalLacks(
            String account, String venueSymbol, String expectedAccount, String expectedSymbol) {
        MessageDecoder mappingDecoder =
                new MessageDecoder(CodecFixture.createProfile("symbols=['NEW_SYMBOL=XYZ']"), answerTexts);
        String fill = createInbound("8", "150=F|11=#1|17=A|32=1|31=1|1=" + account + "|55=" + venueSymbol + "|");

        InboundMessage message = mappingDecoder.decodeMessage(toBuffer(fill), REFERENCE_DATA);
        assertThat(message.unknownAccount).hasToString(expectedAccount);
        assertThat(message.unknownSymbol).hasToString(expectedSymbol);
    }

    @Test
    void partialMessageIsLeftInTheBuffer() {
        ByteBuffer input = toBuffer(createInbound("8", FILL) + createInbound("0", ""));
        int firstLength = createInbound("8", FILL).length();

        for (int length = 0; length < firstLength; length++) {
            assertThat(decoder.decodeMessage(input.limit(length), REFERENCE_DATA))
                    .isNull();
            assertThat(input.position()).isZero();
        }
        assertThat(decoder.decodeMessage(input.limit(input.capacity()), REFERENCE_DATA).type)
                .isEqualTo(InboundType.FILLED);
        assertThat(decoder.decodeMessage(input, REFERENCE_DATA).type).isEqualTo(InboundType.HEARTBEAT);
        assertThat(input.hasRemaining()).isFalse();
    }

    @Test
    void mutatedBodyWithAValidEnvelopeNeverThrows() {
        Random random = new Random(1);
        String alphabet = "|=.-0123456789FHGYj\u00ff";
        Set<InboundType> types = EnumSet.noneOf(InboundType.class);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            StringBuilder body = new StringBuilder(
                    CodecFixture.expandIds("35=8|34=5|49=VENUE|56=FIRM|" + FILL + "19=1|60=20270111-14:30:00.250|"));
            for (int count = 0; count < 3; count++) {
                int index = random.nextInt(body.length());
                String insertion = String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
                body.replace(index, index + random.nextInt(3), insertion.repeat(random.nextInt(20) == 0 ? 25 : 1));
            }
            types.add(decodeMessage(frameBody("FIX.4.4", body.toString())).type);
        }

        assertThat(types).contains(InboundType.FILLED, InboundType.BUSTED, InboundType.UNEXPECTED, InboundType.GARBLED);
    }

    private InboundMessage decodeMessage(String text) {
        return decoder.decodeMessage(toBuffer(text), REFERENCE_DATA);
    }
}
