"""Checks that this build restores a release's backup, and continues a restore that the release has left unconfirmed."""

import shutil
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from check_upgrade.build import Build, CheckError, require, require_fields, wait_until
from check_upgrade.restart import RestartCheck

POSITIONS_COMMAND = "exposure --account ACCOUNT1 --positions"


def read_positions(build: Build) -> dict[str, int]:
    rows = build.read_json(POSITIONS_COMMAND)[0]["positions"]
    return {row["symbol"]: row["position"] for row in rows if row["position"]}


def read_statement(venue_directory: Path) -> str:
    """Returns the fills in a FIX test venue's message store, as a file for `executions import`."""
    lines = ["execution_id,cl_ord_id,symbol,side,quantity,price"]
    for store in sorted(venue_directory.glob("fix-store/*.body")):
        for message in store.read_text().split("8=FIX")[1:]:
            tags = dict(field.split("=", 1) for field in message.split("\x01") if "=" in field)
            if tags.get("150") == "F":
                side = "BUY" if tags["54"] == "1" else "SELL"
                lines.append(",".join([tags["17"], tags["11"], tags["55"], side, tags["32"], tags["31"]]))
    return "\n".join(lines) + "\n"


class RestoreCheck(RestartCheck):
    """The cluster must have one group."""

    def restore_backup(self, restoring_build: Build) -> dict[str, int]:
        """Trade on the release, lose every replica, and start on a backup. Return the positions before the loss."""
        self.released.create_cluster(self.layout)
        self.strategy.send_new_requests(100)
        self.released.run_command("backup --replica 1 --output {directory}/../backup --timeout 60")
        backup_positions = read_positions(self.released)
        self.strategy.send_new_requests(100)
        self.released.run_command("kill --firm")
        positions = read_positions(self.released)
        require(positions != backup_positions, "no order was filled after the backup")

        self.released.stop_cluster()
        for data_directory in self.directory.glob("data/gateway-*"):
            shutil.rmtree(data_directory)
        restoring_build.run_command("restore --from {directory}/../backup")
        self.start_unconfirmed(restoring_build)
        return positions

    def kill_after_replay(self, positions: dict[str, int]) -> dict[str, Any]:
        """Return the release's answers to commands."""
        wait_until(lambda: read_positions(self.released) == positions, "the venues' replay")
        online_answers = {POSITIONS_COMMAND: self.released.read_json(POSITIONS_COMMAND)}
        halts = self.released.read_halts()
        self.released.kill_cluster()
        return {"offline": {}, "online": online_answers, "halts": halts}

    def check_restore(self, restoring_build: Build) -> None:
        positions = self.restore_backup(restoring_build)
        if restoring_build is self.released:
            self.kill_after_replay(positions)
            self.start_unconfirmed(self.current)

        wait_until(self.try_confirmation, "the confirmation of the restore")
        require_fields(read_positions(self.current), positions, "positions")
        self.current.run_command(self.order_commands[0])

    def start_unconfirmed(self, build: Build) -> None:
        build.run_command("cluster start --dir {directory}", exit_codes=(0, 1))
        wait_until(
            lambda: "confirm-restore" in build.run_command("status", exit_codes=(0, 1, 3))[0], "the restore's alarm"
        )

    def try_confirmation(self) -> bool:
        """The command is refused until every venue has replayed its reports, and each FIX venue is reconciled."""
        try:
            if self.current.venue_protocol == "fix":
                self.import_statements()
            self.current.run_command(f"confirm-restore --date {self.read_date()} --commands-repeated --reason upgrade")
        except CheckError:
            return False
        return True

    def import_statements(self) -> None:
        """The lost kill has canceled every order."""
        for venue_directory in sorted(self.directory.glob("data/venue-*")):
            venue = next(venue_directory.glob("fix-store/*.body")).name.split("-")[1]
            self.current.run_command(f"session confirm-cancels --venue {venue}")
            (self.directory / "statement.csv").write_text(read_statement(venue_directory))
            cutoff = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
            self.current.run_command(f"executions import --as-of {cutoff} {venue}={{directory}}/statement.csv")

    def read_date(self) -> str:
        days = [replica["engine"]["trading_day"] for replica in self.current.read_replicas() if replica["engine"]]
        digits = str(max(days)).replace("-", "")
        return f"{digits[:4]}-{digits[4:6]}-{digits[6:]}"
