"""Compares both clients' caches and the `events` command with the venue's ledger, on a real cluster."""

import asyncio
import json
import os
import pickle
import random
import signal
import unittest
import warnings
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from decimal import Decimal

from local_cluster import run_command, start_cluster
from rakestone import AsyncGatewayClient, ClientOptions, DeniedRequestsWarning, GatewayClient, OrderCache, Side
from support import TIMEOUT_S

SEED = 34
Client = GatewayClient | AsyncGatewayClient
Execution = tuple[str, int, int]
"""The type, the execution ID and the quantity."""


class ExecutionComparisonTest(unittest.IsolatedAsyncioTestCase):
    """Strategy 1 has the blocking client, and strategy 2 the asyncio client. The seed orders their disruptions."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(
            start_cluster("--set-venue=partial_fill_probability=0.5", "--set-venue=bust_probability=0.2")
        )
        # On a busy host, an order can be denied as too old.
        self.enterContext(warnings.catch_warnings(action="ignore", category=DeniedRequestsWarning))
        self.random = random.Random(SEED)
        self.caches = {1: OrderCache(), 2: OrderCache()}
        self.clients: dict[int, Client] = {}
        self.trading_date = datetime.now(UTC).date()
        self.printed_executions: dict[int, list[Execution]] = {1: [], 2: []}
        self.ledger_rows: dict[int, dict[tuple[str, str], dict[str, str]]] = {1: {}, 2: {}}

    async def test_caches_and_events_have_the_executions_of_the_ledger(self) -> None:
        asyncio.get_running_loop().slow_callback_duration = TIMEOUT_S
        disruptions = [self.roll_day, self.restart_strategies, self.kill_primary]
        self.random.shuffle(disruptions)
        await self.connect_clients()
        for disrupt in disruptions:
            await self.trade_randomly()
            await disrupt()
        await self.trade_randomly()
        await self.roll_day()

        for strategy_id, cache in self.caches.items():
            rows = self.ledger_rows[strategy_id].values()
            expected = [(row["type"], int(row["execution_id"]), int(row["quantity"])) for row in rows]
            self.assertGreater(len(expected), 30)
            self.assertIn("BUSTED", {row["type"] for row in rows})
            self.assertEqual(self.printed_executions[strategy_id], expected)
            expected_position = sum(
                int(row["quantity"]) * (1 if (row["side"] == "BUY") == (row["type"] == "FILLED") else -1)
                for row in rows
            )
            self.assertEqual(cache.get_position(f"ACCOUNT{strategy_id}", "SYM1"), expected_position)
            self.assertEqual(cache.list_open_orders(), [])

    async def connect_clients(self) -> None:
        path = self.cluster.configuration_path
        self.clients[1] = self.enterContext(
            GatewayClient.connect(path, 1, ClientOptions(cache=self.caches[1]), TIMEOUT_S)
        )
        self.clients[2] = await self.enterAsyncContext(
            await AsyncGatewayClient.connect(path, 2, ClientOptions(cache=self.caches[2]), TIMEOUT_S)
        )

    async def close_clients(self) -> None:
        """Leave the latest executions undelivered, so that the next clients must add them."""
        await self.wait_until(lambda: not any(client.pending_count for client in self.clients.values()))
        for client in self.clients.values():
            if isinstance(client, GatewayClient):
                client.close()
            else:
                await client.close()

    async def wait_until(self, condition: Callable[[], bool]) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            while not condition():
                for client in self.clients.values():
                    if isinstance(client, GatewayClient):
                        client.poll()
                    else:
                        await client.poll(0.001)

    async def trade_randomly(self) -> None:
        """Return with the orders in flight."""
        await self.wait_until(lambda: all(client.is_ready for client in self.clients.values()))
        for strategy_id, client in self.clients.items():
            for _ in range(20):
                side = self.random.choice((Side.BUY, Side.SELL))
                client.submit_order(
                    venue="ALPHA",
                    account=f"ACCOUNT{strategy_id}",
                    symbol="SYM1",
                    side=side,
                    quantity=self.random.randint(1, 20),
                    price=Decimal("100.5" if side is Side.BUY else "99.5"),
                )
            client.flush()

    async def roll_day(self) -> None:
        """The same caches continue on the next day."""
        await self.close_clients()
        self.trading_date += timedelta(days=1)
        self.run_command("day close --yes")
        self.run_command(f"day open --date {self.trading_date}")
        for strategy_id, executions in self.printed_executions.items():
            lines = self.run_command(f"events --strategy {strategy_id} --day previous --json").splitlines()
            executions += [
                (event["type"], event["execution_id"], event["quantity"])
                for event in map(json.loads, lines)
                if event["type"] in ("FILLED", "BUSTED")
            ]
            # An export has only the latest day with rows.
            for row in self.cluster.read_ledger(strategy_id, "FILLED", "BUSTED"):
                self.ledger_rows[strategy_id][row["type"], row["execution_id"]] = row
        await self.connect_clients()

    async def restart_strategies(self) -> None:
        checkpoints = pickle.dumps({key: cache.create_checkpoint() for key, cache in self.caches.items()})
        await self.close_clients()
        self.caches = {key: OrderCache(checkpoint) for key, checkpoint in pickle.loads(checkpoints).items()}
        await self.connect_clients()

    async def kill_primary(self) -> None:
        await self.wait_until(lambda: not any(client.pending_count for client in self.clients.values()))
        primary_pid = self.cluster.find_primary_pid()
        await self.trade_randomly()
        os.kill(primary_pid, signal.SIGKILL)

    def run_command(self, command: str) -> str:
        return run_command(*command.split(), "--config", self.cluster.configuration_path)
