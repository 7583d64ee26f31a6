package com.rakestone.gateway.adapters.ouch;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.OuchVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.SymbolCatalog;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.TradingRules;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each expected packet is written field by field from the tables of the specifications. */
class RequestEncoderTest {
    private static final int FINE_SYMBOL_ID = 1;
    private static final int LONG_SYMBOL_ID = 2;

    private final byte[] bytes = new byte[RequestEncoder.MAX_PACKET_LENGTH];
    private final long[] words = RequestRecord.allocateRecords(1);

    @Test
    void enterOrder() {
        putRecord(RequestRecord.NEW, 0, Side.SELL_SHORT, TimeInForce.DAY, 500, 1_012_500);

        assertThat(encodeOrder("capacity=agency"))
                .isEqualTo(
                        Packets.toHex(
                                "0030 'U' 'O' 80000003 'T' 000001F4 'AAPL    ' 00000000000F7314 '0' 'Y' 'A' 'N' 'N' '0090000000001d' 0000"));
    }

    @Test
    void enterOrderWithEveryOption() {
        putRecord(RequestRecord.NEW, FINE_SYMBOL_ID, Side.BUY, TimeInForce.FOK, 50_000, 101_250_000);
        putInstructions(OrderInstructions.NONE
                .withDisplayQuantity(10_000)
                .withPeg(PegType.MIDPOINT, -10_000)
                .withFlag(OrderInstructions.Field.POST_ONLY, true));

        assertThat(encodeOrder("firm=AB", "display=hidden", "group_ids=['MAIN=258']"))
                .isEqualTo(
                        Packets.toHex(
                                "0052 'U' 'O' 80000003 'B' 000001F4 'EIGHTCHR' 00000000000F7314 '3' 'N' 'P' 'N' 'N' '0090000000001d' 0022"
                                        + " 05 02 'AB  ' 05 03 000001F4 05 05 00000064 02 06 'M' 05 07 FFFFFF9C 02 0C 'P' 03 18 0102"));
    }

    @ParameterizedTest
    @CsvSource({"IOC, 3YPNN", "AT_THE_OPEN, 3YPNO", "AT_THE_CLOSE, 3YPNC"})
    void timeInForceSelectsTheCross(TimeInForce timeInForce, String codes) {
        putRecord(RequestRecord.NEW, 0, Side.SELL, timeInForce, 1, 1);

        assertThat(encodeOrder()).contains(Packets.toHex("'S' 00000001 'AAPL    ' 0000000000000001 '" + codes + "'"));
    }

    @Test
    void replaceOrderRepeatsTheOptionsOfItsOrder() {
        putRecord(RequestRecord.REPLACE, 0, Side.BUY, TimeInForce.DAY, 50, 1_012_500);
        putInstructions(OrderInstructions.NONE.withDisplayQuantity(100));

        assertThat(encodeOrder("firm=AB"))
                .isEqualTo(
                        Packets.toHex(
                                "002F 'U' 'U' 80000001 80000003 00000032 00000000000F7314 '0' 'Y' 'N' '0090000000001d' 0006 05 05 00000032"));
    }

    @ParameterizedTest
    @CsvSource({"0, 1000000, 1", "0, 1, 1999999901", "0, 1, 0", "1, 150, 100", "1, 100, 150", "2, 1, 1"})
    void inexpressibleOrderIsNotWritten(int symbolId, long quantity, long price) {
        putRecord(RequestRecord.NEW, symbolId, Side.BUY, TimeInForce.DAY, quantity, price);

        assertThat(encodeOrder()).isEmpty();
    }

    @Test
    void otherPackets() {
        assertThat(formatPacket(RequestEncoder.putCancel(258, bytes, 0)))
                .isEqualTo(Packets.toHex("000A 'U' 'X' 00000102 00000000"));
        assertThat(formatPacket(RequestEncoder.putAccountQuery(bytes, 0))).isEqualTo(Packets.toHex("0002 'U' 'Q'"));
        assertThat(formatPacket(createEncoder().putVoidOrder(7, bytes, 0)))
                .isEqualTo(
                        Packets.toHex(
                                "0030 'U' 'O' 00000007 'B' 00000000 'ZVZZT   ' 0000000000000064 '3YPNN' 'VOID          ' 0000"));
        assertThat(formatPacket(SoupBinTcp.putLoginRequest(bytes, 0, "USER", "secret", "", 42)))
                .isEqualTo(Packets.toHex("002F 'L' 'USER  ' 'secret    ' '          ' '                  42'"));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "65535, 9223372036854775807", "3843, 839299365868340223", "3844, 839299365868340224"})
    void clientOrderIdIsReversible(int strategyId, long clientOrderId) {
        OuchReport report = new OuchReport();
        ClientOrderIds.encodeId(bytes, 0, strategyId, clientOrderId);
        ClientOrderIds.decodeId(bytes, 0, report);

        assertThat(report.strategyId).isEqualTo(strategyId);
        assertThat(report.clientOrderId).isEqualTo(clientOrderId);
    }

    private void putRecord(int kind, int symbolId, Side side, TimeInForce timeInForce, long quantity, long price) {
        RequestRecord.putHeader(words, 0, 3, kind, 9, 1);
        RequestRecord.putIds(words, 0, 100, 101, 0, 20270111);
        RequestRecord.putVenueNumbers(words, 0, 0x8000_0003L, 0x8000_0001L);
        RequestRecord.putTerms(words, 0, quantity, price, OrderTerms.createAttributes(symbolId, 1, side, timeInForce));
    }

    private void putInstructions(OrderInstructions instructions) {
        byte[] encoded = new byte[OrderInstructions.LENGTH];
        instructions.copyTo(encoded, 0);
        for (int index = 0; index < OrderInstructions.WORD_COUNT; index++) {
            words[RequestRecord.getInstructionsOffset(words, 0) + index] =
                    LittleEndian.getLong(encoded, index * Long.BYTES);
        }
        RequestRecord.putTerms(
                words,
                0,
                RequestRecord.getQuantity(words, 0),
                RequestRecord.getPrice(words, 0),
                OrderTerms.addInstructionsFlag(RequestRecord.getAttributes(words, 0)));
    }

    private String encodeOrder(String... settings) {
        return formatPacket(createEncoder(settings).putOrder(words, 0, bytes, 0));
    }

    private String formatPacket(int length) {
        return HexFormat.of().formatHex(bytes, 0, length);
    }

    private static RequestEncoder createEncoder(String... settings) {
        NameTable accounts = new NameTable();
        NameTable symbols = new NameTable();
        accounts.intern("MAIN");
        Stream.of("AAPL", "EIGHTCHR", "NINECHARS").forEach(symbols::intern);
        byte[] scaleCodes = new byte[LONG_SYMBOL_ID];
        scaleCodes[FINE_SYMBOL_ID] = (byte) Scale.toCode(6, 2);
        RequestEncoder encoder = new RequestEncoder(OuchVenueSettings.create().withOverrides(List.of(settings)));
        encoder.setReferenceData(new ReferenceSnapshot(
                0,
                accounts,
                symbols,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                0,
                false,
                5,
                List.of(),
                new SymbolCatalog(scaleCodes, new TradingRules[0], Map.of()),
                false,
                false));
        return encoder;
    }
}
