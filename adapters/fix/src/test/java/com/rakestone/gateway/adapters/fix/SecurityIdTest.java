package com.rakestone.gateway.adapters.fix;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecurityIdTest {
    private final SessionProfile profile =
            CodecFixture.createProfile("symbols=['SYM1=ABC']", "security_ids=['SYM1=4:US0378331005']");

    @ParameterizedTest
    @CsvSource({"NEW_ORDER", "CANCEL", "REPLACE"})
    void requestHasTheSecurityIdOfItsSymbol(OutboundMessage.Type type) {
        assertThat(encodeRequest(type, 0)).contains("|55=ABC|48=US0378331005|22=4|");
        assertThat(encodeRequest(type, 1)).contains("|55=SYM2|").doesNotContain("|48=", "|22=");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            55=ABC|, 0
            55=[N/A]|48=US0378331005|22=4|, 0
            48=US0378331005|, 0
            55=SYM2|48=US0378331005|22=4|, 0
            55=SYM2|48=US0378331005|22=8|, 1
            55=SYM2|48=US5949181045|22=4|, 1
            """)
    void configuredSecurityIdTakesPrecedenceInAReport(String instrumentFields, int expectedSymbolId) {
        ByteBuffer fill = CodecFixture.toBuffer(CodecFixture.createInbound(
                "8", "150=F|11=#1|37=V9|17=E42|1=ACCOUNT1|" + instrumentFields + "54=1|32=30|31=99.25|"));

        assertThat(new MessageDecoder(profile, new AnswerTexts())
                        .decodeMessage(fill, CodecFixture.REFERENCE_DATA)
                        .symbolId)
                .isEqualTo(expectedSymbolId);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ['SYM1=US0378331005'] | []       | is not in the format NAME=SOURCE:ID
            ['A=4:X', 'B=8:X']    | []       | repeats the name or the ID
            ['A=4:X']             | ['22=8'] | another key sets too
            """)
    void invalidMappingIsRefused(String mappings, String orderTags, String expectedMessage) {
        assertThatThrownBy(() -> CodecFixture.createProfile("security_ids=" + mappings, "order_tags=" + orderTags))
                .hasMessageContaining(expectedMessage);
    }

    private String encodeRequest(OutboundMessage.Type type, int symbolId) {
        ByteBuffer output = ByteBuffer.allocate(MessageEncoder.MAX_MESSAGE_LENGTH);
        OutboundMessage request = CodecFixture.createRequest(
                type, 2, OrderTerms.createAttributes(symbolId, 1, Side.BUY, TimeInForce.DAY), false);
        new MessageEncoder(1, profile, new AnswerTexts())
                .encodeMessage(request, CodecFixture.REFERENCE_DATA, CodecFixture.WALL_CLOCK_NS, output);
        return new String(output.array(), 0, output.position(), StandardCharsets.ISO_8859_1).replace('\1', '|');
    }
}
