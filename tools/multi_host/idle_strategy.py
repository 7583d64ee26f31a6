"""A strategy that logs on as soon as it can and sends no request, as one does before the market opens."""

import sys
import time
from pathlib import Path

from .plan import LAUNCHER, RunError

sys.path.append(str(LAUNCHER.parents[1] / "python/src"))

from rakestone import ClientConfiguration, ClientOptions, GatewayClient


def observe_until(configuration_path: Path, strategy_id: int, end_time_s: float) -> None:
    """It is an observer, so that it does not supersede the load's instance. `end_time_s` is a Unix time."""
    configuration = ClientConfiguration.read(configuration_path, strategy_id)
    has_logged_on = False
    with GatewayClient(configuration, ClientOptions(is_observer=True)) as client:
        while time.time() < end_time_s:
            client.poll(timeout_s=0.05)
            has_logged_on |= client.is_ready
        if not has_logged_on:
            raise RunError(f"the idle strategy did not log on: {client.describe_status()}")
