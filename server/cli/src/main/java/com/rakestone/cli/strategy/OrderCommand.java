package com.rakestone.cli.strategy;

import com.rakestone.cli.Converters;
import com.rakestone.cli.DecimalOptions;
import com.rakestone.cli.inspect.OrderExplainCommand;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.StateImage;
import com.rakestone.protocol.Scale;
import java.math.BigDecimal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rakestone order}. */
@Command(
        name = "order",
        description =
                "Trade as a strategy. Except for 'show' and 'explain', this is refused while an instance of it runs.",
        subcommands = {
            OrderSubmitCommand.class,
            OrderCommand.Cancel.class,
            OrderCommand.Replace.class,
            OrderCommand.CancelAll.class,
            OrderShowCommand.class,
            OrderExplainCommand.class
        })
public final class OrderCommand {

    @Command(
            name = "cancel",
            description = {"Cancel an order.", RequestCommand.SUPERSEDE_WARNING})
    static final class Cancel extends AmendCommand {
        @Override
        int sendRequest(GatewayClient client, long clientOrderId) {
            client.cancelOrder(resolveVenue(), clientOrderId, origClientOrderId);
            return 1;
        }

        @Override
        long getReportedId(long clientOrderId) {
            return listener.findOpenOrder(origClientOrderId)
                    .map(StateImage.OpenOrder::clientOrderId)
                    .orElse(origClientOrderId);
        }
    }

    @Command(
            name = "replace",
            description = {"Change an order's quantity and price.", RequestCommand.SUPERSEDE_WARNING})
    static final class Replace extends AmendCommand {
        @Option(
                names = "--quantity",
                required = true,
                paramLabel = "N",
                converter = Converters.Decimal.class,
                description = "The new total, including what has filled.")
        BigDecimal quantity = BigDecimal.ZERO;

        @Option(names = "--price", required = true, paramLabel = "PRICE", converter = Converters.Decimal.class)
        BigDecimal price = BigDecimal.ZERO;

        @Option(
                names = "--symbol",
                paramLabel = "NAME",
                description =
                        "The order's symbol. Required only if it has its own decimals, and --orig-id is neither the first nor the current ID of an open order.")
        @Nullable
        String symbol;

        @Override
        void validateRequest() {
            super.validateRequest();
            RecordingListener image = new RecordingListener((groupId, event) -> {});
            checkBeforeSuperseding(
                    observer -> {
                        Scale scale = findScale(observer, image);
                        DecimalOptions.toQuantity("--quantity", quantity, scale);
                        DecimalOptions.toPrice("--price", price, scale);
                    },
                    image);
        }

        private Scale findScale(GatewayClient client, RecordingListener image) {
            return image.findOpenOrder(origClientOrderId)
                    .map(StateImage.OpenOrder::getScale)
                    .orElseGet(() -> symbol == null ? Scale.DEFAULT : queryScale(client, resolveVenue(), symbol));
        }

        @Override
        int sendRequest(GatewayClient client, long clientOrderId) {
            Scale scale = findScale(client, listener);
            client.replaceOrder(
                    resolveVenue(),
                    clientOrderId,
                    origClientOrderId,
                    DecimalOptions.toQuantity("--quantity", quantity, scale),
                    DecimalOptions.toPrice("--price", price, scale),
                    scale);
            return 1;
        }
    }

    @Command(
            name = "cancel-all",
            description = {"Cancel all of the strategy's orders.", RequestCommand.SUPERSEDE_WARNING})
    static final class CancelAll extends RequestCommand {
        @Override
        int sendRequest(GatewayClient client, long clientOrderId) {
            client.cancelAll(clientOrderId);
            return buildRoutes().size();
        }

        @Override
        Optional<String> getVenue() {
            return Optional.empty();
        }
    }
}
