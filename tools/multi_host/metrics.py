"""Records a gateway's metrics once a second, and summarizes them."""

import itertools
import json
import re
from collections.abc import Iterator
from pathlib import Path

FILE_SUFFIX = ".metrics.jsonl"
SERIES_PATTERN = re.compile(
    r"^rakestone_(role|epoch|caught_up|lag_seconds|peer_lag_entries|journal_index|open_orders"
    r"|thread_working_seconds_total|\w+_seconds_(?:sum|count))\{(.*)\} (\S+)$",
    re.MULTILINE,
)
LABEL_PATTERN = re.compile(r'\b(?!group=|replica=)\w+="([^"]*)"')
MIN_WORKING_SHARE = 0.02

Sample = dict[str, float]
"""Values by keys such as `role:primary`: the metric's name and its label values. `time_s` is the time of the query."""


def append_sample(path: Path, time_s: float, page: str | None) -> None:
    """`page` is None if the gateway did not answer."""
    sample = {"time_s": round(time_s, 3)}
    for name, labels, value in SERIES_PATTERN.findall(page or ""):
        sample[":".join([name, *LABEL_PATTERN.findall(labels)])] = float(value)
    with path.open("a") as file:
        file.write(json.dumps(sample) + "\n")


def read_samples(path: Path) -> list[Sample]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def find_role(sample: Sample) -> str | None:
    return next((key.removeprefix("role:") for key, value in sample.items() if key.startswith("role:") and value), None)


def list_absences(samples: list[Sample]) -> list[tuple[float, float]]:
    """Return the periods in which the gateway was down or behind. One that never ended has an infinite end."""
    runs = [
        (is_up, next(run)["time_s"]) for is_up, run in itertools.groupby(samples, lambda s: bool(s.get("caught_up")))
    ]
    return [
        (start_s, end_s)
        for (is_up, start_s), (_, end_s) in itertools.pairwise([*runs, (True, float("inf"))])
        if not is_up
    ]


def describe_period(samples: list[Sample]) -> Iterator[str]:
    """Describe the work of one process between the first and the last of `samples`."""
    first, last = samples[0], samples[-1]
    increases = {key: value - first.get(key, 0) for key, value in last.items()}
    lags_ms = sorted(1000 * sample["lag_seconds"] for sample in samples if "lag_seconds" in sample) or [0]
    yield f"role={find_role(last)} median_lag_ms={lags_ms[len(lags_ms) // 2]:.0f} max_lag_ms={lags_ms[-1]:.0f}"
    yield "working_%: " + " ".join(
        f"{key.partition(':')[2]}={100 * increase / increases['time_s']:.0f}"
        for key, increase in increases.items()
        if key.startswith("thread_working") and increase >= MIN_WORKING_SHARE * increases["time_s"]
    )
    yield "mean_us: " + " ".join(
        f"{key.partition(':')[2] or key.removesuffix('_seconds_sum')}={1e6 * increase / count:.0f}"
        for key, increase in increases.items()
        if "_seconds_sum" in key and (count := increases[key.replace("_seconds_sum", "_seconds_count")])
    )
