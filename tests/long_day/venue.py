"""The day's machines, each with a network namespace, a folder, the settings and its own keys, as in the manual."""
import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from ..conformance.network import DIES_WITH_PARENT, Namespaces, shell

NODES = ("node1", "node2", "node3")
MACHINES = ("stage", "booth", "roof")
GATEWAYS = ("truck", "deck")
ENGINEER = "engineer"
PATIENCE_S = 120
SETTINGS = """[node]
data = "data"
ring_gb = 0.3
most_ring_gb = 1
[agent]
socket = "agent.sock"
data = "data"
[gateway]
listen = "unix:gateway.sock"
"""
SHOW = """[[camera]]
name = "{stage,booth,roof}-ffmpeg"
machine = "{1}"
free_running = true

[[camera]]
name = "{stage,booth,roof}-{1..6}"
machine = "{1}"
run = "library"

[[output]]
name = "iso"
machine = "deck"
run = "record"
cameras = ["*"]
to = "../iso"
keep_ledger = true

[[output]]
name = "takes"
machine = "truck"
run = "record"
cameras = ["*-take-*"]
to = "../takes"

[[output]]
name = "switchers"
machine = "truck"
run = "router"
destination = { replay = "roof-1" }

[[output]]
name = "operators"
machine = "truck"
run = "multiview"
"""


def steady_cameras(machine: str) -> list[str]:
    return [f"{machine}-{number}" for number in range(1, 7)]


def library_cameras(machine: str) -> list[str]:
    return steady_cameras(machine) + [f"{machine}-take-{number}" for number in range(1, 5)]


class Venue:
    """It needs a network namespace of its own."""

    def __init__(self, folder: Path, programs: Path, python: Path) -> None:
        self.folder = folder
        self.environment = {**os.environ, "PATH": f"{programs}:{os.environ['PATH']}",
                            "PYTHONPATH": f"{Path(__file__).parents[2]}:{python}"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, tuple[str, ...]] = {}
        shell("ip link set dev lo up")
        self.network = Namespaces()
        for host in (*NODES, *MACHINES, *GATEWAYS, ENGINEER):
            self.network.add_host(host)
            (folder / host).mkdir(parents=True)
        (folder / "logs").mkdir()
        self.run("init", ".", "--nodes", ",".join(f"{node}={self.network.node_address(node)}" for node in NODES),
                 "--agents", ",".join(MACHINES), "--outputs", ",".join(GATEWAYS)).check_returncode()
        (folder / ENGINEER / "show.toml").write_text(SHOW)
        for hosts, role in ((NODES, "node"), (MACHINES, "agent"), (GATEWAYS, "output")):
            for host in hosts:
                self._install(host, role)
        for host in GATEWAYS:
            key = self.run("key", "issue", host, "--role", "node").stdout.strip()
            shutil.copy(folder / ENGINEER / key, folder / host / "keys/node.key")

    def _install(self, host: str, role: str) -> None:
        source, home = self.folder / ENGINEER, self.folder / host
        (home / "keys").mkdir()
        (home / "framealign.toml").write_text((source / "framealign.toml").read_text() + SETTINGS)
        shutil.copy(source / "show.toml", home)
        shutil.copy(source / f"keys/{role}-{host}.key", home / f"keys/{role}.key")

    def _environment_of(self, host: str) -> dict[str, str]:
        home = self.folder / host
        return {**self.environment, "HOME": str(home), "FRAMEALIGN_SETTINGS": str(home / "framealign.toml")}

    def run(self, *arguments: str, host: str = ENGINEER) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.network.enter(host), "framealign", *arguments], cwd=self.folder / host,
                              env=self._environment_of(host), capture_output=True, text=True)

    def start(self, name: str, host: str, *command: str) -> None:
        self.commands[name] = host, *command
        with (self.folder / "logs" / name).open("a") as log:
            self.processes[name] = subprocess.Popen(
                [*DIES_WITH_PARENT, *self.network.enter(host), *command], cwd=self.folder / host, process_group=0,
                env=self._environment_of(host), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_python(self, name: str, host: str, module: str, *arguments: str) -> None:
        self.start(name, host, sys.executable, "-B", "-m", f"{__package__}.{module}", str(self.folder), *arguments)

    def start_again(self, name: str) -> None:
        self.start(name, *self.commands[name])

    def end(self, name: str, how: signal.Signals = signal.SIGTERM) -> int:
        self.processes[name].send_signal(how)
        return self.processes[name].wait(PATIENCE_S)

    def pull_the_power(self) -> None:
        for process in self.processes.values():
            if process.poll() is None:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()
