package com.rakestone.cli.strategy;

import com.rakestone.cli.Converters;
import com.rakestone.cli.DecimalOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.config.InvalidInputException;
import com.rakestone.protocol.OrderInstructions.Field;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code rakestone order submit}. */
@Command(
        name = "submit",
        description = {"Send a new order.", RequestCommand.SUPERSEDE_WARNING})
final class OrderSubmitCommand extends RequestCommand {
    @Option(names = "--venue", required = true, paramLabel = "NAME")
    String venue = "";

    @Option(names = "--account", paramLabel = "NAME", description = "Optional if the strategy has only one.")
    @Nullable
    String account;

    @Option(names = "--symbol", required = true, paramLabel = "NAME")
    String symbol = "";

    @Option(names = "--side", required = true, paramLabel = "BUY|SELL|SELL_SHORT")
    Side side = Side.NULL_VAL;

    @Option(names = "--quantity", required = true, paramLabel = "N", converter = Converters.Decimal.class)
    BigDecimal quantity = BigDecimal.ZERO;

    @Mixin
    OrderTypeOptions typeOptions = new OrderTypeOptions();

    @Option(
            names = "--time-in-force",
            paramLabel = "DAY|IOC|FOK|AT_THE_OPEN|AT_THE_CLOSE",
            description = "Default: DAY.")
    TimeInForce timeInForce = TimeInForce.DAY;

    @Option(names = "--post-only", description = "The venue rejects the order if it would execute on arrival.")
    boolean isPostOnly;

    @Option(
            names = "--trader-tag",
            paramLabel = "TEXT",
            converter = Tag.class,
            description = "Each tag has up to 16 characters.")
    String traderTag = "";

    @Option(names = "--algorithm-tag", paramLabel = "TEXT", converter = Tag.class)
    String algorithmTag = "";

    @Option(names = "--user-tag", paramLabel = "TEXT", converter = Tag.class)
    String userTag = "";

    @Option(
            names = "--extra-field",
            paramLabel = "TAG=VALUE",
            description = "A FIX field whose tag the venue's extra_tags has. Repeat it, in the order of the message.")
    List<String> extraFields = new ArrayList<>();

    @Override
    int sendRequest(GatewayClient client, long clientOrderId) {
        client.submitOrder(createOrder(queryScale(client, venue, symbol)).setClientOrderId(clientOrderId));
        return 1;
    }

    @Override
    void validateRequest() {
        createOrder(typeOptions.inferScale(quantity)).requireEncodable();
        checkBeforeSuperseding(
                observer -> createOrder(queryScale(observer, venue, symbol)).requireEncodable(),
                (groupId, event) -> {});
    }

    private NewOrder addExtraFields(NewOrder order) {
        for (String field : extraFields) {
            if (!field.matches("\\d{1,5}=.*")) {
                throw new InvalidInputException("--extra-field '" + field + "' must have the format TAG=VALUE");
            }
            String[] tagAndValue = field.split("=", 2);
            order.addExtraField(Integer.parseInt(tagAndValue[0]), tagAndValue[1]);
        }
        return order;
    }

    private NewOrder createOrder(Scale scale) {
        return addExtraFields(typeOptions.createOrder(scale))
                .setVenue(venue)
                .setAccount(account == null ? getOnlyAccount() : account)
                .setSymbol(symbol)
                .setSide(side)
                .setQuantity(DecimalOptions.toQuantity("--quantity", quantity, scale))
                .setTimeInForce(timeInForce)
                .setPostOnly(isPostOnly)
                .setTraderTag(traderTag)
                .setAlgorithmTag(algorithmTag)
                .setUserTag(userTag);
    }

    @Override
    Optional<String> getVenue() {
        return Optional.of(venue);
    }

    private String getOnlyAccount() {
        List<String> accounts = configuration.get().getStrategy(strategyId).accounts();
        if (accounts.size() != 1) {
            throw new InvalidInputException(
                    "--account is required, because strategy " + strategyId + " has " + accounts.size() + " accounts");
        }
        return accounts.get(0);
    }

    /** Refuses an invalid tag before the logon, which would supersede the strategy. */
    static final class Tag implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (!Field.USER_TAG.isValidText(text)) {
                throw new TypeConversionException(Field.USER_TAG.describeInvalidText(text));
            }
            return text;
        }
    }
}
