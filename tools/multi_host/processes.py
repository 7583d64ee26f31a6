"""The rakestone processes of one host."""

import os
import signal
import subprocess
from functools import partial
from pathlib import Path

from .plan import build_command

STOP_TIMEOUT_S = 10
JVM_OPTIONS_VARIABLE = "RAKESTONE_JAVA_OPTIONS"


class NodeProcess:
    """Starts when it is constructed, and can be started again after it exits."""

    def __init__(
        self, cluster_directory: Path, log_path: Path, arguments: list[str], launcher: str | None, jvm_options: str
    ) -> None:
        self.log_path = log_path
        self._environment = os.environ | {JVM_OPTIONS_VARIABLE: f"{jvm_options} {os.getenv(JVM_OPTIONS_VARIABLE, '')}"}
        self._build_command = partial(build_command, cluster_directory, arguments)
        self._command = self._build_command(launcher)
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self._process = subprocess.Popen(
                self._command, env=self._environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def change_release(self, launcher: str | None) -> None:
        self.stop_process()
        self._command = self._build_command(launcher)
        self.start_process()

    def get_pid(self) -> int:
        return self._process.pid

    def get_exit_code(self) -> int | None:
        return self._process.poll()

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        self.send_signal(signal_number)
        try:
            self._process.wait(STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()

    def describe_exit(self) -> str:
        last_line = self.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
        return f"{self.log_path.stem} exited with {self.get_exit_code()}: {last_line}"
