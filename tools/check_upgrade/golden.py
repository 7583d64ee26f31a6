"""Records the clusters of GoldenClusterTest with a built checkout, each with that build's answers to commands."""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

from check_upgrade.build import SYMBOLS_CSV, Build
from check_upgrade.restart import RestartCheck
from check_upgrade.restore import RestoreCheck


class Recording(NamedTuple):
    layout: str
    venue_protocol: str
    scenario: str
    start_options: str = ""


RECORDINGS = {
    "shared-fix-killed": Recording("shared", "fix", "killed", "--fix-sessions 2"),
    "per-venue-ouch-killed": Recording("per-venue", "ouch", "killed"),
    "per-account-stopped": Recording("per-account", "simulated", "stopped"),
    "shared-fix-unconfirmed-restore": Recording("shared", "fix", "unconfirmed-restore"),
}
SCALED_SYMBOLS_CSV = (
    "symbol,reference_price,tick_size,lot_size,price_decimals,quantity_decimals,allow_negative_prices,price_band_amount\n"
    + "".join(f"{row},,,,\n" for row in SYMBOLS_CSV.splitlines()[1:])
    + "BTC,60000,0.01,0.001,2,8,,\nSPREAD,-0.25,0.01,1,,,true,2\n"
)
# A venue that lacks a term has the order denied, which is an answer too.
ORDER_TERMS = (
    "--symbol SYM3 --side BUY --quantity 10 --type MARKET",
    "--symbol SYM3 --side BUY --quantity 10 --type STOP --stop-price 104",
    "--symbol SYM3 --side BUY --quantity 10 --price 95 --peg MIDPOINT",
    "--symbol SYM3 --side BUY --quantity 30 --price 95 --display-quantity 10 --user-tag golden",
)
SCALED_ORDER_TERMS = (
    "--symbol BTC --side BUY --quantity 0.002 --price 59000.01",
    "--symbol SPREAD --side BUY --quantity 5 --price=-1.25",
)


class RestartRecorder(RestartCheck):
    def trade_on_release(self) -> None:
        super().trade_on_release()
        has_scales = self.released.symbols_csv == SCALED_SYMBOLS_CSV
        for order_id, terms in enumerate(ORDER_TERMS + (SCALED_ORDER_TERMS if has_scales else ()), start=20):
            command = f"order submit --strategy 2 --venue ALPHA {terms} --id {order_id}"
            self.released.read_json(command)
            self.order_commands.append(command)


def run_scenario(build: Build, recording: Recording) -> dict[str, Any]:
    if recording.scenario == "unconfirmed-restore":
        restore = RestoreCheck(build, build, recording.layout)
        return restore.kill_after_replay(restore.restore_backup(build))
    return RestartRecorder(build, build, recording.layout).record_release(recording.scenario == "killed")[1]


def record_cluster(checkout: Path, recording: Recording, archive_path: Path) -> None:
    with tempfile.TemporaryDirectory(prefix="rakestone-golden-") as work_directory:
        directory, copy = Path(work_directory, "cluster"), Path(work_directory, "golden")
        symbols_csv = SYMBOLS_CSV if recording.venue_protocol == "ouch" else SCALED_SYMBOLS_CSV
        build = Build(checkout, directory, recording.venue_protocol, recording.start_options, symbols_csv)
        try:
            answers = run_scenario(build, recording)
            shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("logs", "run"))
        finally:
            build.stop_cluster()
        (copy / "answers.json").write_text(json.dumps(answers))
        shutil.make_archive(str(archive_path), "zip", copy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--name", choices=RECORDINGS, action="append", help="by default, every cluster")
    arguments = parser.parse_args()
    checkout = arguments.checkout.resolve()
    sys.path.insert(0, str(checkout / "python/src"))
    for name in arguments.name or RECORDINGS:
        record_cluster(checkout, RECORDINGS[name], arguments.output_directory / name)
        print(f"{name}: recorded", flush=True)


if __name__ == "__main__":
    main()
