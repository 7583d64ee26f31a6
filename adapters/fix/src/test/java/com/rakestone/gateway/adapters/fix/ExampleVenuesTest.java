package com.rakestone.gateway.adapters.fix;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.toml.Toml;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;

/** Each file of deploy/venues, appended to a cluster's file, trades with a {@link QuickFixVenue} as its venue prescribes. */
class ExampleVenuesTest {
    private static final Path EXAMPLE_DIRECTORY = Path.of("../../deploy/venues");
    private static final String SIGNING_KEY = "secret";

    @TempDir
    Path directory;

    private Message logon;
    private Message order;
    private Message cancel;

    @Test
    void equitiesBrokerGetsItsOnlyHeartbeatIntervalAndHandlingInstruction() throws Exception {
        tradeWithExample("equities-broker", "");

        assertThat(formatMessage(logon)).contains("8=FIX.4.2|", "|108=30|");
        assertThat(formatMessage(order)).contains("|1=ACCOUNT1|", "|21=1|", "|59=0|");
        assertThat(formatMessage(cancel)).contains("|1=ACCOUNT1|", "|54=1|", "|55=SYM1|");
    }

    @Test
    void futuresExchangeGetsItsSubIdsSecurityTypeAndMicroseconds() throws Exception {
        tradeWithExample("futures-exchange", "553=user\n554=password\n");

        assertThat(formatMessage(logon)).contains("|553=user|", "|554=password|");
        for (Message request : List.of(order, cancel)) {
            assertThat(formatMessage(request))
                    .contains("|50=TRADER1|", "|57=TEST|", "|167=FUT|", "|52=20270111-14:30:00.250123|")
                    .doesNotContain("|21=");
        }
    }

    @Test
    void futuresRouterGetsThePasswordAsRawDataAndOnlyDefinedFieldsInACancel() throws Exception {
        tradeWithExample("futures-router", "95=8\n96=password\n");

        assertThat(formatMessage(logon)).contains("|50=VENDOR|", "|95=8|96=password|", "|108=10|");
        assertThat(cancel.iterator())
                .toIterable()
                .extracting(field -> field.getTag())
                .containsExactlyInAnyOrder(1, 11, 37, 41, 54, 55, 60);
    }

    @Test
    void cryptoExchangeCanVerifyTheSignatureInThePassword() throws Exception {
        tradeWithExample("crypto-exchange", "553=key\n");

        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(SIGNING_KEY.getBytes(US_ASCII), "HmacSHA256"));
        byte[] signature = mac.doFinal("20270111-14:30:00.250A1FIRMTRUEX_UAT_OEkey".getBytes(US_ASCII));
        assertThat(logon.getString(554)).isEqualTo(Base64.getEncoder().encodeToString(signature));
        assertThat(formatMessage(logon)).contains("8=FIXT.1.1|", "|1137=9|", "|58=CancelOnDisconnect=Y|");
        assertThat(formatMessage(order)).contains("|453=1|448=CLIENT1|");
    }

    @Test
    void equitiesExchangeGetsIdsOfSixteenCharacters() throws Exception {
        tradeWithExample("equities-exchange", "553=user\n554=password\n");

        assertThat(List.of(order.getString(11), cancel.getString(11), cancel.getString(41)))
                .allMatch(id -> id.matches("[0-9A-Za-z]{16}"));
        assertThat(cancel.getString(41)).isEqualTo(order.getString(11)).isNotEqualTo(cancel.getString(11));
    }

    private void tradeWithExample(String name, String credentials) throws Exception {
        try (QuickFixVenue venue = new QuickFixVenue(loadProfile(name, credentials))) {
            logon = venue.logOn();
            order = venue.sendMessage(createRequest(OutboundMessage.Type.NEW_ORDER, 1));
            venue.sendMessage(createRequest(OutboundMessage.Type.REPLACE, 2));
            cancel = venue.sendMessage(createRequest(OutboundMessage.Type.CANCEL, 3));
            venue.sendReport("150=F|17=A|32=1|31=1|11=" + order.getString(11));

            assertThat(venue.answers).containsExactly(InboundType.LOGON, InboundType.FILLED);
        }
    }

    private SessionProfile loadProfile(String name, String credentials) throws Exception {
        AtomicInteger port = new AtomicInteger(1);
        ClusterConfiguration cluster =
                new ClusterBuilder().build(1, directory, () -> Address.ofLoopback(port.getAndIncrement()));
        // The test has no CA file.
        String example = Files.readString(EXAMPLE_DIRECTORY.resolve(name + ".toml"))
                .replace("[venues.fix]\n", "[venues.fix]\ntls = \"off\"\n");
        ClusterConfiguration configuration = ClusterConfiguration.read(
                Files.writeString(directory.resolve("cluster.toml"), Toml.format(cluster, directory) + example));
        SessionConfiguration session =
                configuration.sessions().get(configuration.sessions().size() - 1);
        if (session.getFix().credentialsFile().isPresent()) {
            Files.writeString(session.getFix().credentialsFile().orElseThrow(), credentials);
        }
        Files.writeString(directory.resolve("crypto.key"), SIGNING_KEY);
        return SessionProfile.load(configuration, session);
    }

    private static OutboundMessage createRequest(OutboundMessage.Type type, long clientOrderId) {
        return CodecFixture.createRequest(
                type, clientOrderId, OrderTerms.createAttributes(0, 1, Side.BUY, TimeInForce.DAY), false);
    }

    private static String formatMessage(Message message) {
        return message.toString().replace('\1', '|');
    }
}
