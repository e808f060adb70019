"""Real nodes and agents on loopback, started as a user would start them."""
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, ClassVar, Self, TypeVar, cast

from ports import claim_port

BUILD = Path(os.environ.get("FRAMEALIGN_BUILD", Path(__file__).parents[2] / "build"))
PATIENCE = 90  # seconds; only a failing test waits this long
STATUS_PORT_OFFSET = 1000
LIBRARY_PYTHON = ["env", *shlex.split(os.environ.get("LIBRARY_ENVIRONMENT", "")), sys.executable]
Seen = TypeVar("Seen")


def wait_until(holds: Callable[[], Seen], what: str) -> Seen:
    """Gives what it saw, since a second look may see something else."""
    deadline = time.monotonic() + PATIENCE
    while not (seen := holds()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.1)
    return seen


def throughout(seconds: float) -> Iterator[None]:
    """For a loop that checks that a state stays. Its last round comes after the time is up."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        yield
        time.sleep(0.1)
    yield


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def free_node_port() -> int:
    return claim_port(STATUS_PORT_OFFSET)


def processes_under(ancestor: int) -> dict[int, str]:
    """The command lines of its living descendants, with a zero after each word."""
    found: dict[int, tuple[int, str]] = {}
    for folder in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            parent = int((folder / "stat").read_bytes().rpartition(b")")[2].split()[1])
            found[int(folder.name)] = parent, (folder / "cmdline").read_text(errors="replace")

    def descends(process: int) -> bool:
        return process in found and (found[process][0] == ancestor or descends(found[process][0]))
    return {process: command for process, (_, command) in found.items() if command and descends(process)}


class Cluster:
    """Three seats unless told otherwise, with keys. Whatever is started through it is ended with it."""

    running: ClassVar[list["Cluster"]] = []

    def __init__(self, program: Path = BUILD / "framealign", ring_gb: float = 0.3, seats: int = 3,
                 more_settings: str = "", agent_has_data: bool = True) -> None:
        self.agent_settings = ('data = "data"\n' if agent_has_data else "") + more_settings
        self.program = program
        self.ring_gb = ring_gb
        self.cleanup = ExitStack()
        self.folder = Path(self.cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.settings = self.folder / "framealign.toml"
        self.environment = {**os.environ, "FRAMEALIGN_SETTINGS": str(self.settings)}
        self.ports = {f"node{number}": free_node_port() for number in range(1, seats + 1)}
        self.nodes: dict[str, subprocess.Popen[str]] = {}
        self.launched: list[subprocess.Popen[Any]] = []

    def __enter__(self) -> Self:
        with self.cleanup, ExitStack() as on_failure:
            on_failure.callback(lambda: print(self.describe(), file=sys.stderr))
            Cluster.running.append(self)
            self.cleanup.callback(Cluster.running.remove, self)
            seats = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
            self.run("init", str(self.folder), "--nodes", seats).check_returncode()
            with self.settings.open("a") as file:
                file.write(f'[node]\ndata = "data"\nring_gb = {self.ring_gb}\ndisk_mb_per_s = 1000\n')
                file.write('[agent]\nsocket = "agent.sock"\n' + self.agent_settings)
            for name in self.ports:
                self.start_node(name)
            self.agent = self.start(self.program, "agent", "--name", "stage")
            for name in self.ports:
                self.wait_until_ready(name)
            wait_until(lambda: any(m["clock"]["certified"] for m in self.status()["machines"]), "the agent is locked")
            on_failure.pop_all()
            self.cleanup = self.cleanup.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        self.cleanup.close()

    def start(self, *command: str | Path, stdout: Any = None) -> subprocess.Popen[str]:
        process = subprocess.Popen(command, env=self.environment, stdout=stdout, text=True)
        self.launched.append(process)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def start_node(self, name: str, *options: str) -> None:
        self.nodes[name] = self.start(self.program, "node", "--name", name, *options)

    def start_cameras(self, count: int, frame_bytes: int = 1000) -> subprocess.Popen[str]:
        """Each payload holds its frame's number. It returns once they are all on air."""
        cameras = self.start(*LIBRARY_PYTHON, Path(__file__).with_name("made_up_cameras.py"), str(count),
                             str(frame_bytes))
        wait_until(lambda: [c["state"] for c in self.status()["cameras"]] == ["on_air"] * count, "cameras are on air")
        return cameras

    def run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *arguments], env=self.environment, capture_output=True, text=True,
                              timeout=2 * PATIENCE)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json").stdout)

    def describe(self) -> str:
        """What has become of each process, and the status."""
        lines = [("running: " if process.poll() is None else f"exit code {process.returncode}: ")
                 + " ".join(map(str, cast(list[str | Path], process.args))) for process in self.launched]
        status = self.run("status")
        return "\n".join([*lines, "status:", status.stdout + status.stderr])

    def page(self, node: str) -> str:
        return f"http://127.0.0.1:{self.ports[node] + STATUS_PORT_OFFSET}/"

    def fetch(self, node: str, path: str) -> str:
        """Empty unless the node answers 200."""
        try:
            with urllib.request.urlopen(self.page(node) + path, timeout=PATIENCE) as response:
                return str(response.read().decode())
        except (urllib.error.URLError, ConnectionError):
            return ""

    def wait_until_ready(self, node: str) -> None:
        wait_until(lambda: self.fetch(node, "readyz"), f"{node} is ready")
