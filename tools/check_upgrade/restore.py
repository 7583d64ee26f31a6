"""Checks that this build restores a release's backup, and continues a restore that the release has left unconfirmed."""

import shutil
from pathlib import Path

from check_upgrade.build import Build, CheckError, require, require_fields, wait_until
from check_upgrade.restart import RestartCheck

POSITIONS_COMMAND = "exposure --account ACCOUNT1 --positions"


def read_positions(build: Build) -> dict[str, int]:
    rows = build.read_json(POSITIONS_COMMAND)[0]["positions"]
    return {row["symbol"]: row["position"] for row in rows if row["position"]}


class RestoreCheck(RestartCheck):
    """The cluster must have one group."""

    def check_restore(self, restoring_build: Build, golden_path: Path | None) -> None:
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
        if restoring_build is self.released:
            wait_until(lambda: read_positions(self.released) == positions, "the venues' replay")
            online_answers = {POSITIONS_COMMAND: self.released.read_json(POSITIONS_COMMAND)}
            halts = self.released.read_halts()
            self.released.kill_cluster()
            if golden_path:
                self.write_golden_file(golden_path, {"offline": {}, "online": online_answers, "halts": halts})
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
        """The command is refused until every venue has replayed its reports."""
        try:
            self.current.run_command("confirm-restore --reason upgrade")
        except CheckError:
            return False
        return True
