"""Upgrades a plaintext cluster whose gateways are not on loopback addresses, and then turns TLS on under load."""

import re
import shutil
import socket

from check_upgrade.build import Build, require
from check_upgrade.rolling import RollingCheck
from cluster_control import CONFIGURATION_FILE

GATEWAY_HOST_PATTERN = re.compile(r'(?<=_address = ")127\.0\.0\.1(?=:)')
VENUES_HEADER = "[[venues]]"


class TlsCheck(RollingCheck):
    """Follows docs/upgrading.md. The venues stay on loopback, because a venue's restart interrupts its sessions."""

    def __init__(self, released: Build, current: Build, layout: str) -> None:
        super().__init__(released, current, layout)
        self.status_builds = (released,)
        self.released_text = ""

    def check_upgrade(self, load_duration_s: int) -> str:
        """Return a summary of the released client's load and of this build's."""
        self.create_cluster()
        self.upgrade_stopped_cluster()
        # The release refuses the keys that the steps add to the cluster's file.
        released_file = self.directory / "released.toml"
        released_file.write_text(self.released_text)
        options = "--output {directory}/load --config {directory}/released.toml"
        plaintext_summary = self.run_under_load(self.released, load_duration_s, self.dial_with_tls, options)
        tls_summary = self.run_under_load(self.current, load_duration_s // 3, self.restart_with_settings)

        output, errors = self.released.run_command(f"status --timeout 10 --config {released_file}", exit_codes=(1, 3))
        require("requires TLS" in output + errors, f"the released 'status' was not told of TLS: {output}{errors}")
        self.current.run_command("day close")
        self.current.run_command("cluster stop --dir {directory}")
        self.current.run_command("reconcile")
        return f"in plaintext, {plaintext_summary}; with TLS, {tls_summary}"

    def create_cluster(self) -> None:
        """The gateways' addresses have this host's name, which is not loopback whatever it resolves to."""
        self.released.create_cluster(self.layout)
        self.released.stop_cluster()
        shutil.rmtree(self.directory / "data")
        gateways, rest = (self.directory / CONFIGURATION_FILE).read_text().split(VENUES_HEADER, 1)
        self.released_text = GATEWAY_HOST_PATTERN.sub(socket.gethostname(), gateways) + VENUES_HEADER + rest
        self.write_settings()
        self.released.run_command("format")
        self.released.run_command("cluster start --dir {directory}")

    def upgrade_stopped_cluster(self) -> None:
        self.released.run_command("cluster stop --dir {directory}")
        _, errors = self.current.run_command("gateway --group 1 --replica 0", exit_codes=(2,))
        require('set tls = "off"' in errors, f"the gateway did not name the upgrade step: {errors}")
        self.status_builds = (self.current,)
        self.write_settings('tls = "off"')
        self.current.run_command("cluster start --dir {directory}")

    def dial_with_tls(self) -> None:
        self.current.run_command("keys issue")
        self.restart_with_settings('tls = "off"', "tls_optional = true")
        self.restart_with_settings("tls_optional = true")

    def restart_with_settings(self, *settings: str) -> None:
        self.write_settings(*settings)
        for replica_id in (1, 2, 0):
            self.restart_replica(replica_id, self.current)

    def write_settings(self, *settings: str) -> None:
        (self.directory / CONFIGURATION_FILE).write_text("\n".join((*settings, self.released_text)))
