"""Quotes both sides of one symbol, skewed by its own position. Usage: market_maker.py CLUSTER_TOML UPDATE_COUNT"""

import asyncio
import sys
from decimal import Decimal

from rakestone import AsyncGatewayClient, ClientOptions, OrderCache, Side

VENUE, ACCOUNT, SYMBOL = "ALPHA", "ACCOUNT1", "SYM1"
QUANTITY, TICK = 100, Decimal("0.01")


def update_quote(client: AsyncGatewayClient, cache: OrderCache, side: Side, price: Decimal) -> None:
    quote = next((order for order in cache.list_open_orders() if (order.symbol, order.side) == (SYMBOL, side)), None)
    if quote is None:
        client.submit_order(venue=VENUE, account=ACCOUNT, symbol=SYMBOL, side=side, quantity=QUANTITY, price=price)
    elif quote.decimal_price != price and not quote.pending_request_count:
        total_quantity = quote.filled_quantity + QUANTITY
        client.replace_order(venue=VENUE, orig_client_order_id=quote.order_id, quantity=total_quantity, price=price)


async def print_events(client: AsyncGatewayClient) -> None:
    async for event in client:
        if order := event.order:
            print(event.type.name, order.side.name, order.symbol, order.decimal_price, order.remaining_quantity)
        else:
            print(event.type.name, event.notice or "")


async def main() -> None:
    cache = OrderCache()
    client = await AsyncGatewayClient.connect(sys.argv[1], 1, ClientOptions(cache=cache, cancel_on_disconnect_ms=2000))
    async with asyncio.TaskGroup() as tasks, client:
        tasks.create_task(print_events(client))
        for index in range(int(sys.argv[2])):
            fair_price = 100 + (index % 3 - cache.get_position(ACCOUNT, SYMBOL) // QUANTITY) * TICK
            if not cache.is_halted(VENUE, ACCOUNT, SYMBOL):
                update_quote(client, cache, Side.BUY, fair_price - 3 * TICK)
                update_quote(client, cache, Side.SELL, fair_price + 3 * TICK)
            await asyncio.sleep(0.1)
        client.cancel_all()


asyncio.run(main())
