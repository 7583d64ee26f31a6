package com.rakestone.gateway.adapters.fix;

import static com.rakestone.gateway.adapters.fix.CodecFixture.createProfile;
import static com.rakestone.gateway.adapters.fix.CodecFixture.createRequest;
import static com.rakestone.gateway.adapters.fix.CodecFixture.frameBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.fix.Framing;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderType;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageEncoderTest {
    private static final long BUY_DAY = OrderTerms.createAttributes(0, 1, Side.BUY, TimeInForce.DAY);
    private static final String HEADER = "34=9|52=20270111-14:30:00.250|49=FIRM|56=VENUE|";
    private static final String RESENT_HEADER =
            "34=9|52=20270111-14:30:00.250|43=Y|122=20270111-14:29:59.250|49=FIRM|56=VENUE|";
    private static final String ORDER_FIELDS = "1=ACCOUNT1|55=SYM1|54=1|60=20270111-14:30:00.250|38=100|";

    private final AnswerTexts answerTexts = new AnswerTexts();

    @ParameterizedTest
    @CsvSource({
        "NEW_ORDER, 1, D, 11=#1|, 21=1|40=2|44=99.5|59=0|",
        "REPLACE,   2, G, 11=#2|41=#1|, 21=1|40=2|44=99.5|59=0|",
        "CANCEL,    2, F, 11=#2|41=#1|, ''"
    })
    void requestHasItsIdsAndTerms(
            OutboundMessage.Type type, long clientOrderId, String messageType, String ids, String terms) {
        assertThat(encodeMessage(createRequest(type, clientOrderId, BUY_DAY, false)))
                .isEqualTo(frameBody("FIX.4.4", "35=" + messageType + "|" + HEADER + ids + ORDER_FIELDS + terms));
    }

    @ParameterizedTest
    @CsvSource({
        "LOGON, 0, A, 98=0|108=1|554=secret|",
        "LOGON, 1, A, 98=0|108=1|141=Y|554=secret|",
        "LOGOUT, 0, 5, ''",
        "HEARTBEAT, 0, 0, ''",
        "HEARTBEAT, 4, 0, 112=TEST|",
        "REJECT, 4, 3, 45=4|58=TEST|",
        "TEST_REQUEST, 9, 1, 112=9|",
        "RESEND_REQUEST, 3, 2, 7=3|16=0|"
    })
    void sessionMessageHasItsArgument(OutboundMessage.Type type, long argument, String messageType, String fields) {
        answerTexts.putText(4, "TEST");
        OutboundMessage message = new OutboundMessage();
        message.reset(type, 9, argument, 0, false);

        assertThat(encodeMessage(message, "version='4.2'"))
                .isEqualTo(frameBody("FIX.4.2", "35=" + messageType + "|" + HEADER + fields));
    }

    @Test
    void orderIdIsSentOnlyIfTheVenueRequiresIt() {
        OutboundMessage cancel = createRequest(OutboundMessage.Type.CANCEL, 2, BUY_DAY, false);
        assertThat(encodeMessage(cancel, "send_order_id=true")).contains("|37=NONE|");

        cancel.claimVenueOrderId()[0] = 'A';

        assertThat(encodeMessage(cancel, "send_order_id=true")).contains("|37=A|");
        assertThat(encodeMessage(cancel)).doesNotContain("|37=");
        assertThat(encodeMessage(
                        createRequest(OutboundMessage.Type.NEW_ORDER, 1, BUY_DAY, false), "send_order_id=true"))
                .doesNotContain("|37=");
    }

    @Test
    void resentOrderKeepsItsTransactTimeAndIsFlaggedUnlessTheVenueForbidsIt() {
        OutboundMessage order = createRequest(OutboundMessage.Type.NEW_ORDER, 1, BUY_DAY, true);

        assertThat(encodeMessage(order)).contains(RESENT_HEADER, "|60=20270111-14:29:59.250|");
        assertThat(encodeMessage(order, "possible_duplicates=resend-unflagged")).contains(HEADER);
    }

    @Test
    void orderForASymbolThatMeansAnotherInstrumentIsGapFilled() {
        OutboundMessage order = createRequest(OutboundMessage.Type.NEW_ORDER, 1, BUY_DAY, false);

        assertThat(encodeMessage(order, "symbols=['SYM2=SYM1']", "possible_duplicates=resend-unflagged"))
                .isEqualTo(frameBody("FIX.4.4", "35=4|" + RESENT_HEADER + "123=Y|36=10|"));
        assertThat(order.getType()).isEqualTo(OutboundMessage.Type.GAP_FILL);
    }

    @Test
    void highNumberIsSkippedWithAFlaggedHeartbeat() {
        OutboundMessage order = createRequest(OutboundMessage.Type.NEW_ORDER, 1, BUY_DAY, false);
        order.convertToGapFill();

        assertThat(encodeMessage(order, "max_gap_fill_number=9")).contains("|35=4|");
        assertThat(encodeMessage(order, "max_gap_fill_number=8"))
                .isEqualTo(frameBody("FIX.4.4", "35=0|" + RESENT_HEADER));
    }

    @Test
    void highNumberIsSkippedWithAGapFillByDefault() {
        OutboundMessage message = new OutboundMessage();
        message.reset(OutboundMessage.Type.GAP_FILL, 20_000, 0, CodecFixture.WALL_CLOCK_NS, true);

        assertThat(encodeMessage(message)).contains("|35=4|");
    }

    @Test
    void gapFillOfARangeStatesItsEnd() {
        OutboundMessage message = new OutboundMessage();
        message.reset(OutboundMessage.Type.GAP_FILL, 9, 30, CodecFixture.WALL_CLOCK_NS, false);

        assertThat(encodeMessage(message, "max_gap_fill_number=8")).contains("|35=4|", "|123=Y|36=30|");
    }

    @Test
    void statusRequestNamesTheOrderItsSymbolAndItsSide() {
        assertThat(encodeMessage(createRequest(OutboundMessage.Type.STATUS_REQUEST, 0, BUY_DAY, false)))
                .contains("|35=H|", CodecFixture.expandIds("|11=#1|1="), "|55=", "|54=1|10=");
    }

    @Test
    void gatewaysOwnCancelCannotShareAStrategysId() {
        String message = encodeMessage(createRequest(OutboundMessage.Type.CANCEL, 0, BUY_DAY, false));
        FixOrderId id = new FixOrderId();

        assertThat(id.tryParse(message.replaceAll(".*\\|11=(\\w+).*", "$1"))).isTrue();
        assertThat(id.getStrategyId()).isEqualTo(FixOrderId.GATEWAY_STRATEGY_ID);
        assertThat(message).contains(CodecFixture.expandIds("|41=#1|"));
    }

    @Test
    void dialectAddsConstantsMapsTheSymbolAndPutsHeaderTagsFirst() {
        String message = encodeInDialect(OutboundMessage.Type.NEW_ORDER, 1);

        assertThat(message)
                .isEqualTo(frameBody(
                        "FIX.4.4",
                        "35=D|" + HEADER + "57=X|142=DESK|58=A?38=9|11=#1|55=ABC|54=5|60=20270111-14:30:00.250"
                                + "|38=100|40=2|44=99.5|59=4|18=6|1=CLEARING|21=2|"));
    }

    @Test
    void cancelHasTheConstantAccountAndTheOrdersHeaderTags() {
        assertThat(encodeInDialect(OutboundMessage.Type.CANCEL, 2))
                .isEqualTo(frameBody(
                        "FIX.4.4",
                        "35=F|" + HEADER
                                + "57=X|142=DESK|11=#2|41=#1|55=ABC|54=5|60=20270111-14:30:00.250|38=100|1=CLEARING|"));
    }

    @ParameterizedTest
    @CsvSource({
        "4.4,    MARKET,     false, NONE,     DAY,          40=2|44=99.5|59=0|",
        "4.4,    MARKET,     true,  NONE,     IOC,          40=1|59=3|",
        "4.4,    STOP,       false, NONE,     DAY,          40=4|44=99.5|59=0|99=98|",
        "4.4,    STOP,       true,  NONE,     DAY,          40=3|59=0|99=98|",
        "4.4,    STOP_LIMIT, false, NONE,     DAY,          40=4|44=99.5|59=0|99=98|",
        "4.4,    MARKET,     true,  NONE,     AT_THE_OPEN,  40=1|59=2|",
        "4.4,    LIMIT,      false, NONE,     AT_THE_CLOSE, 40=2|44=99.5|59=7|",
        "4.2,    LIMIT,      false, NONE,     AT_THE_CLOSE, 40=B|44=99.5|59=0|",
        "4.2,    MARKET,     true,  NONE,     AT_THE_CLOSE, 40=5|59=0|",
        "4.2,    LIMIT,      false, PRIMARY,  DAY,          40=P|44=99.5|59=0|111=100|211=-0.01|18=R 6|",
        "4.4,    LIMIT,      false, MARKET,   DAY,          40=P|44=99.5|59=0|111=100|211=-0.01|18=P 6|",
        "5.0SP2, LIMIT,      false, MIDPOINT, DAY,          40=P|44=99.5|59=0|111=100|1094=2|211=-0.01|18=6|"
    })
    void replaceHasTheFieldsOfItsOrdersType(
            String version,
            OrderType type,
            boolean isUnprotected,
            PegType peg,
            TimeInForce timeInForce,
            String fields) {
        OrderInstructions instructions =
                OrderInstructions.NONE.withOrderType(type).withUnprotected(isUnprotected);
        if (type.hasStopPrice()) {
            instructions = instructions.withStopPrice(980_000);
        } else if (peg != PegType.NONE) {
            instructions = instructions
                    .withPeg(peg, -100)
                    .withDisplayQuantity(200)
                    .withFlag(OrderInstructions.Field.POST_ONLY, true);
        }
        long attributes = OrderTerms.addInstructionsFlag(OrderTerms.createAttributes(0, 1, Side.BUY, timeInForce));
        OutboundMessage replace = createRequest(OutboundMessage.Type.REPLACE, 2, attributes, false);
        byte[] bytes = new byte[OrderInstructions.LENGTH];
        instructions.copyTo(bytes, 0);
        CodecFixture.putInstructions(replace, bytes);

        assertThat(encodeMessage(replace, "version='" + version + "'")).contains("|38=100|21=1|" + fields + "10=");
    }

    @ParameterizedTest
    @CsvSource({
        "send_order_id=false,                     '[UNPROTECTED]'",
        "allow_unprotected_orders=true,           '[]'",
        "user_tag=111,                            '[UNPROTECTED, DISPLAY_QUANTITY]'",
        "order_tags=[\"99=1\"],                     '[STOP, STOP_LIMIT, UNPROTECTED]'",
        "unsupported_features=[\"at-the-open\"],    '[UNPROTECTED, AT_THE_OPEN]'"
    })
    void configurationRemovesFeatures(String assignment, String expected) {
        int featureMask = CodecFixture.createProfile(assignment)
                .toSessionSettings()
                .features()
                .featureMask();
        assertThat(OrderFeature.listFeatures(~featureMask)).hasToString(expected);
    }

    @Test
    void ordersPartiesJoinTheVenuesAndItsOtherFieldsComeLast() {
        OutboundMessage order = createRequest(OutboundMessage.Type.NEW_ORDER, 1, BUY_DAY, false);
        order.claimExtraFields()
                .addField(9001, "u-1")
                .addField(453, "1")
                .addField(448, "ANA")
                .addField(452, "122");

        assertThat(encodeMessage(order)).contains("|59=0|453=1|448=ANA|452=122|9001=u-1|10=");
        assertThat(encodeMessage(order, "order_tags=['453=1', '448=FIRM', '100=X']", "extra_tags=[453, 448, 9001]"))
                .contains("|59=0|453=2|448=FIRM|448=ANA|452=122|100=X|9001=u-1|10=");
    }

    @ParameterizedTest
    @CsvSource({"'[9001, 38]', tag 38 could change what the risk checks have approved", "[5001], tag 5001 is used twice"
    })
    void extraTagsCannotOverrideAnotherField(String tags, String problem) {
        assertThatThrownBy(() -> CodecFixture.createProfile("user_tag=5001", "extra_tags=" + tags))
                .hasMessageContaining(problem);
    }

    private String encodeInDialect(OutboundMessage.Type type, long clientOrderId) {
        long attributes = OrderTerms.createAttributes(0, 1, Side.SELL_SHORT, TimeInForce.FOK) | Long.MIN_VALUE;
        OutboundMessage order = createRequest(type, clientOrderId, attributes, false);
        byte[] instructions = new byte[OrderInstructions.LENGTH];
        OrderInstructions.Field.TRADER_TAG.putText(instructions, "A?38=9");
        instructions[1] = Framing.SEPARATOR;
        OrderInstructions.Field.USER_TAG.putText(instructions, "DESK");
        OrderInstructions.Field.POST_ONLY.putFlag(instructions, true);
        CodecFixture.putInstructions(order, instructions);

        return encodeMessage(
                order,
                "header_tags=['57=X']",
                "order_tags=['1=CLEARING', '21=2']",
                "symbols=['SYM1=ABC']",
                "trader_tag=58",
                "algorithm_tag=5002",
                "user_tag=142");
    }

    private String encodeMessage(OutboundMessage message, String... assignments) {
        ByteBuffer output = ByteBuffer.allocate(MessageEncoder.MAX_MESSAGE_LENGTH);
        new MessageEncoder(1, createProfile(assignments), answerTexts)
                .encodeMessage(message, CodecFixture.REFERENCE_DATA, CodecFixture.WALL_CLOCK_NS, output);
        return StandardCharsets.US_ASCII.decode(output.flip()).toString().replace('\1', '|');
    }
}
