"""Sends new orders and cancels at a fixed rate, and reports the latency from the intended send time to the answer."""

import argparse
import json
import time
from collections import Counter

from rakestone import ClientOptions, GatewayClient, OrderCache, Side, parse_price

MAX_PENDING_COUNT = 2048
MAX_BURST_LENGTH = 128
PRICE = parse_price("95")


def send_request(client: GatewayClient, index: int, previous_id: int) -> int:
    if index % 2:
        return client.cancel_order(venue="ALPHA", orig_client_order_id=previous_id)
    account = client.configuration.accounts[0]
    return client.submit_order(venue="ALPHA", account=account, symbol="SYM1", side=Side.BUY, quantity=1, price=PRICE)


def run_benchmark(client: GatewayClient, rate: int, request_count: int) -> dict[str, object]:
    intended_times_s: dict[int, float] = {}
    latencies_s: list[float] = []
    answer_counts: Counter[str] = Counter()
    sent_count = request_id = 0
    start_s = time.perf_counter()
    while len(latencies_s) < request_count:
        due_count = int((time.perf_counter() - start_s) * rate) + 1
        end_index = min(due_count, request_count, sent_count + MAX_BURST_LENGTH, len(latencies_s) + MAX_PENDING_COUNT)
        while sent_count < end_index:
            request_id = send_request(client, sent_count, request_id)
            intended_times_s[request_id] = start_s + sent_count / rate
            sent_count += 1
        for event in client.poll():
            if event.is_answer:
                latencies_s.append(time.perf_counter() - intended_times_s.pop(event.client_order_id))
                answer_counts[event.type.name] += 1
    achieved_rate = round(request_count / (time.perf_counter() - start_s))
    latencies_s.sort()
    latency_us = {
        name: round(latencies_s[round(quantile * (request_count - 1))] * 1e6)
        for name, quantile in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
    }
    return {"offered_rate": rate, "achieved_rate": achieved_rate, "answers": answer_counts, "latency_us": latency_us}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="cluster.toml of a cluster with the default symbols")
    parser.add_argument("--strategy", type=int, default=1)
    parser.add_argument("--rate", type=int, default=10_000, help="requests per second")
    parser.add_argument("--duration", type=int, default=5, help="seconds")
    parser.add_argument("--cache", action="store_true", help="maintain an OrderCache")
    arguments = parser.parse_args()
    if arguments.rate < 1 or arguments.duration < 1:
        parser.error(f"--rate ({arguments.rate}) and --duration ({arguments.duration}) must be positive")
    options = ClientOptions(cache=OrderCache() if arguments.cache else None)
    with GatewayClient.connect(arguments.config, arguments.strategy, options) as client:
        print(json.dumps(run_benchmark(client, arguments.rate, arguments.rate * arguments.duration)))


if __name__ == "__main__":
    main()
