package com.rakestone.gateway.adapters.fix;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.Message;

/** Each setting that changes a message, against a {@link QuickFixVenue}. */
class DialectTest {
    private static final List<OutboundMessage.Type> REQUEST_TYPES = List.of(
            OutboundMessage.Type.NEW_ORDER,
            OutboundMessage.Type.REPLACE,
            OutboundMessage.Type.CANCEL,
            OutboundMessage.Type.STATUS_REQUEST);
    private static final String TRADER_PARTY = "'448={trader_tag}', '447=D', '452=11'";
    private static final String SIGNED_TEXT = "text='{52}|{35}|{34}|{49}|{56}|{554}'";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"4.2", "4.4", "5.0SP2"})
    void venueOfEachVersionLogsOnTakesEachRequestAndReportsAFill(String version) throws Exception {
        // FIX 4.2 has no Password field.
        SessionProfile profile = CodecFixture.createProfile(List.of(), null, List.of("version='" + version + "'"));
        try (QuickFixVenue venue = new QuickFixVenue(profile)) {
            Message logon = venue.logOn();
            for (OutboundMessage.Type type : REQUEST_TYPES) {
                venue.sendMessage(createRequest(type, ""));
            }
            venue.sendReport("150=F|11=#1|17=A|32=1|31=1");

            assertThat(logon.getOptionalString(1137).orElse("")).isEqualTo(version.equals("5.0SP2") ? "9" : "");
            assertThat(venue.answers).containsExactly(InboundType.LOGON, InboundType.FILLED);
        }
    }

    @Test
    void everyTimeOfAResentOrderHasMicroseconds() throws Exception {
        try (QuickFixVenue venue = new QuickFixVenue(CodecFixture.createProfile("timestamp_precision=microseconds"))) {
            venue.logOn();
            OutboundMessage order = createRequest(OutboundMessage.Type.NEW_ORDER, "");
            order.reset(order.getType(), 2, 0, CodecFixture.WALL_CLOCK_NS - 1, true);

            Message message = venue.sendMessage(order);

            assertThat(message.getHeader().getString(52)).isEqualTo("20270111-14:30:00.250123");
            assertThat(List.of(message.getHeader().getString(122), message.getString(60)))
                    .containsOnly("20270111-14:30:00.249999");
        }
    }

    @Test
    void onlyTheSpreadsOwnReportsAreBooked() throws Exception {
        try (QuickFixVenue venue = new QuickFixVenue(CodecFixture.createProfile())) {
            venue.logOn();

            venue.sendReport("150=F|39=2|11=#1|17=S|55=SYM1|54=1|32=10|31=1|442=3");
            venue.sendReport("150=F|39=2|11=#1|17=A|55=FRONT|54=1|32=10|31=101|442=2");
            venue.sendReport("150=F|39=2|11=#1|17=B|55=BACK|54=2|32=10|31=100|442=2");
            venue.sendReport("150=H|11=#1|17=C|19=A|442=2");
            venue.sendReport("150=F|11=#2|17=D|32=1|31=1|442=1");

            assertThat(venue.answers.toString()).isEqualTo("[LOGON, FILLED, IGNORED, IGNORED, IGNORED, FILLED]");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"4.4", "5.0SP2"})
    void ordersTagIsAPartyOfEachRequestUnlessTheOrderLacksIt(String version) throws Exception {
        SessionProfile profile = CodecFixture.createProfile(
                "version='" + version + "'",
                "order_tags=['100=XNAS', '453=3', " + TRADER_PARTY
                        + ", '448=FIRM', '447=D', '452=1', '802=1', '523=DESK', '803=1', '448={user_tag}', '452=3', '207=N']");
        try (QuickFixVenue venue = new QuickFixVenue(profile)) {
            venue.logOn();
            for (OutboundMessage.Type type : REQUEST_TYPES) {
                assertThat(listParties(venue.sendMessage(createRequest(type, "TRADER7"))))
                        .containsExactly("TRADER7 11", "FIRM 1");
                Message plainRequest = venue.sendMessage(createRequest(type, ""));
                assertThat(listParties(plainRequest)).containsExactly("FIRM 1");
                assertThat(plainRequest.getString(207)).isEqualTo("N");
            }
        }
    }

    @Test
    void orderWithoutAnyPartyHasNoGroup() throws Exception {
        try (QuickFixVenue venue =
                new QuickFixVenue(CodecFixture.createProfile("order_tags=['453=1', " + TRADER_PARTY + "]"))) {
            venue.logOn();

            assertThat(venue.sendMessage(createRequest(OutboundMessage.Type.NEW_ORDER, ""))
                            .isSetField(453))
                    .isFalse();
        }
    }

    /** The signatures are from Python's hmac module. Each key is the text "signing~~~key". */
    @ParameterizedTest
    @CsvSource(textBlock = """
            hmac-sha256, text, signing~~~key, base64, 96, 9Qol7ULn9qYU+Fr8i2OxIVbtFM8tEUITdFWeLIiOzhY=
            hmac-sha256, base64, c2lnbmluZ35-fmtleQ==, hex, 5000, f50a25ed42e7f6a614f85afc8b63b12156ed14cf2d11421374559e2c888ece16
            hmac-sha384, hex, 7369676e696e677e7e7e6b6579, base64, 96, A+kpv8+RFSNVHIG5+uhjFRfj3pWKxfz9PMXx+moAzkTOuxXZ5cDHG+lYWg4hAKY/
            hmac-sha512, base64, c2lnbmluZ35+fmtleQ==, base64-url, 96, Dc4WHWnPE8KmRUuIR0qrhwA6hULCu8mGNI6RgEXQJlfrLWtpWEKryhcrVNpLmTETX9z1I4gERbm6jTeIAqOqjQ==
            """)
    void logonHasTheHmacOfItsFields(
            String algorithm, String keyEncoding, String key, String encoding, int tag, String expected)
            throws Exception {
        SessionProfile profile = createSigningProfile(
                "\uFEFF" + key + "\r\n",
                SIGNED_TEXT,
                "algorithm=" + algorithm,
                "key_encoding=" + keyEncoding,
                "encoding=" + encoding,
                "tag=" + tag);
        try (QuickFixVenue venue = new QuickFixVenue(profile)) {
            assertThat(venue.logOn().getString(tag)).isEqualTo(expected);
            assertThat(venue.answers).containsExactly(InboundType.LOGON);
        }
    }

    @Test
    void venueVerifiesAnEd25519Signature() throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        String key = "-----BEGIN PRIVATE KEY-----\n"
                + Base64.getEncoder().encodeToString(keys.getPrivate().getEncoded())
                + "\n-----END PRIVATE KEY-----\n";
        try (QuickFixVenue venue =
                new QuickFixVenue(createSigningProfile(key, "text='{49}$|{unix_time_ms}'", "algorithm=ed25519"))) {
            byte[] signature = Base64.getDecoder().decode(venue.logOn().getString(96));

            Signature verifier = Signature.getInstance("Ed25519");
            verifier.initVerify(keys.getPublic());
            verifier.update(("FIRM$\1" + CodecFixture.WALL_CLOCK_NS / 1_000_000).getBytes(US_ASCII));
            assertThat(verifier.verify(signature)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            hunter2!; key_encoding=base64; does not have the format
            hunter2!; key_encoding=hex;    does not have the format
            " ";      encoding=hex;        the key is empty
            hunter2!; algorithm=ed25519;   expected an unencrypted Ed25519 key
            hunter2!; text='{553}';        has {553}, which is not
            hunter2!; tag=554;             a constant with tag 554
            """)
    void unusableSigningSettingIsRefusedWithoutTheKey(String key, String assignment, String expectedMessage) {
        assertThatThrownBy(() -> createSigningProfile(key, SIGNED_TEXT, assignment))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("session.key", expectedMessage)
                .hasMessageNotContaining("hunter");
    }

    private SessionProfile createSigningProfile(String key, String... assignments) throws IOException {
        return CodecFixture.createProfile(
                CodecFixture.CREDENTIALS,
                Files.writeString(directory.resolve("session.key"), key),
                Stream.of(assignments).map(text -> "logon_signature." + text).toList());
    }

    private static OutboundMessage createRequest(OutboundMessage.Type type, String traderTag) {
        long attributes = OrderTerms.createAttributes(0, 1, Side.BUY, TimeInForce.DAY);
        OutboundMessage request = CodecFixture.createRequest(
                type, 2, traderTag.isEmpty() ? attributes : OrderTerms.addInstructionsFlag(attributes), false);
        byte[] instructions = new byte[OrderInstructions.LENGTH];
        OrderInstructions.Field.TRADER_TAG.putText(instructions, traderTag);
        CodecFixture.putInstructions(request, instructions);
        return request;
    }

    private static List<String> listParties(Message message) throws FieldNotFound {
        List<String> parties = new ArrayList<>();
        for (Group party : message.getGroups(453)) {
            parties.add(party.getString(448) + " " + party.getString(452));
        }
        return parties;
    }
}
