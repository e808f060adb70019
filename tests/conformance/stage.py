"""Starts and stops a run's processes: real nodes, agents and gateways, and this suite's clients."""
import random
import re
import signal
import subprocess
from pathlib import Path
from typing import IO

from .library_client import watch_arguments
from .network import DIES_WITH_PARENT, Namespaces, Network, python_module
from .plan import LOCAL_GATEWAY, SEATS, TCP_GATEWAYS, Machine, Output, Plan
from .record import RUNNER, Asked, Peak, Writer
from .tls import ROLES
from .wire import now

STUDIO = "studio"
EARLIER_PROGRAM = "earlier"  # A link in the run's folder, if the show begins on an earlier release.
DECLARED_ASYMMETRY_MS = 3
PIPE_BYTES = 1 << 20
Process = subprocess.Popen[bytes]


def peak_memory(process: Process) -> int:
    found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


class Stage:
    def __init__(self, program: Path, folder: Path, plan: Plan, remote_nodes: list[str]) -> None:
        self._programs = [folder / EARLIER_PROGRAM, program] if (folder / EARLIER_PROGRAM).exists() else [program]
        self.key_files: dict[str, Path] = {}  # Of the nodes that have their own.
        self.folder = folder
        self.plan = plan
        self.rows = Writer(folder, RUNNER)
        self.random = random.Random(plan.seed)
        self.network = Namespaces() if plan.namespaces else Network()
        self.addresses = dict(zip(SEATS, remote_nodes))
        self.processes: dict[str, Process] = {}
        self.helpers: dict[str, Process] = {}  # A machine's encoders, or the reader of an output's printout.
        self.network.add_host(STUDIO)
        self.gateways = {LOCAL_GATEWAY: str(folder / "gateway.sock")}
        for number, gateway in enumerate(TCP_GATEWAYS):
            self.gateways[gateway] = self.network.node_address(STUDIO, number)
        narrowed = {event.target for event in plan.events if event.mbps}
        for machine in plan.machines:
            self.network.add_host(machine.name, machine.round_trip, machine.loss, machine.name in narrowed,
                                  machine.jitter)
        for output in plan.outputs:
            if output.own_host:
                self.network.add_host(output.name, output.round_trip, output.loss, ordinary=True)
        for seat in SEATS[len(remote_nodes):]:
            self.add_node(seat)
        if plan.namespaces:
            subprocess.run([self._programs[0], "init", folder], stdout=subprocess.DEVNULL, check=True)
        for seat in SEATS if plan.own_keys else ():
            self.issue_node_key(seat, f"own-{seat}")

    def issue_node_key(self, node: str, name: str) -> None:
        subprocess.run(self.key_command("issue", name, "--role", "node"), stdout=subprocess.DEVNULL, check=True)
        self.key_files[node] = self.folder / "keys" / f"{name}.key"

    def key_command(self, action: str, *arguments: str) -> list[str]:
        program, key, *settings = self._product(STUDIO, "key")
        return [program, key, action, *settings, *arguments]

    def revoke(self, name: str) -> Process:
        return self._spawn(STUDIO, "commands", self.key_command("revoke", name))

    def old_recording_client(self) -> Process:
        return self.client(STUDIO, "recording", "old", *(str(program.resolve()) for program in self._programs))

    def upgrade(self) -> None:
        """Processes that start from now on run the program under test."""
        del self._programs[:-1]

    def add_node(self, node: str) -> None:
        self.network.add_host(node, self.plan.node_round_trip)
        self.addresses[node] = self.network.node_address(node)

    def ring(self, node: str) -> Path:
        return self.folder / "disks" / node / "ring"

    def start(self, name: str) -> None:
        if name in self.gateways:
            return self._start_gateway(name)
        for machine in self.plan.machines:
            if machine.name == name:
                return self._start_machine(machine)
        for output in self.plan.outputs:
            if output.name == name:
                return self._start_output(output)
        self.start_node(name, name)

    def stop(self, name: str, how: signal.Signals = signal.SIGKILL) -> Process:
        process = self.processes.pop(name)
        if name in self.addresses or name in self.gateways:
            self.rows.write(Peak(name, peak_memory(process)))
        process.send_signal(how)
        return process

    def stop_all(self) -> None:
        for process in [*self.processes.values(), *self.helpers.values()]:
            process.kill()
            process.wait()
        self.processes.clear()
        self.helpers.clear()

    def command(self, *arguments: str, stdout: int | None = None) -> Process:
        """Runs the product in the studio."""
        return self._spawn(STUDIO, "commands", self._product(STUDIO, *arguments), stdout=stdout)

    def revocation_client(self) -> Process:
        return self.client(STUDIO, "revocation", "guest", ",".join(self.addresses.values()),
                           ",".join(self.gateways[name] for name in TCP_GATEWAYS), *self._product(STUDIO, "key"))

    def client(self, host: str, role: str, name: str, *arguments: str, stdin: int | None = None) -> Process:
        command = [*python_module("client"), role, str(self.folder), name, *arguments]
        return self._spawn(host, f"{name}-{role}", command, stdin=stdin)

    def _spawn(self, host: str, log: str, command: list[str], stdin: int | None = None,
               stdout: IO[bytes] | int | None = None) -> Process:
        """With a session each, processes are scheduled as separate daemons are, not as one job."""
        with (self.folder / f"{log}.log").open("ab") as file:
            return subprocess.Popen(self.network.enter(host) + DIES_WITH_PARENT + command, pipesize=PIPE_BYTES,
                                    stdin=stdin or subprocess.DEVNULL, stdout=stdout or file, stderr=file,
                                    start_new_session=True)

    def _product(self, name: str, subcommand: str, *arguments: str, settings: str = "") -> list[str]:
        """Every setting that is not written here keeps its default."""
        for seat in SEATS:
            settings += f'[[seats]]\nname = "{seat}"\naddress = "{self.addresses[seat]}"\n'
        settings += "[keys]\n" + "".join(f'{key.stem} = "{key}"\n' for key in (self.folder / "keys").glob("*.key")
                                         if key.stem in ROLES)
        path = self.folder / f"{name}.toml"
        if not path.exists():
            path.write_text(settings)
        return [str(self._programs[0]), subcommand, "--settings", str(path), *arguments]

    def _own_clock(self, offset_s: int) -> list[str]:
        return ["unshare", "--time", f"--monotonic={offset_s}"] if self.plan.namespaces else []

    def start_node(self, node: str, host: str) -> None:
        command = self._product(node, "node", "--name", node, "--listen", self.addresses[host],
                                "--data", str(self.ring(node).parent.parent))
        if node in self.key_files:
            command += ["--key", str(self.key_files[node])]
        if self.plan.ring_gb:
            command += ["--ring-gb", f"{self.plan.ring_gb:.1f}"]
        if not self.plan.namespaces:
            command += ["--status", "off"]  # Its default port may be taken.
        self.processes[node] = self._spawn(host, node, self._own_clock(self.random.randrange(10**6)) + command)

    def _start_gateway(self, name: str) -> None:
        listen = "unix:" * (name == LOCAL_GATEWAY) + self.gateways[name]
        self.processes[name] = self._spawn(STUDIO, name, self._product(STUDIO, "gateway", "--listen", listen))

    def _start_machine(self, machine: Machine) -> None:
        name, socket = machine.name, str(self.folder / f"{machine.name}.sock")
        settings = f"[agent]\nbacklog_mb = {machine.backlog_mb}\n" if machine.backlog_mb else ""
        if machine.round_trip and not machine.undeclared:
            settings += f"[clock]\ndeclared_asymmetry_ms = {DECLARED_ASYMMETRY_MS}\n"
        command = self._product(name, "agent", "--name", name, "--socket", socket, settings=settings)
        if len(self._programs) == 1:  # The first release has no spool.
            command += ["--data", str(self.folder / name)]
        self.processes[name] = self._spawn(name, name, self._own_clock(machine.clock_offset_s) + command)
        if name not in self.helpers:
            self.helpers[name] = self.client(name, "encoders", name, socket)

    def _start_output(self, output: Output) -> None:
        name = output.name
        if output.plain:
            gateways = TCP_GATEWAYS if output.remote else [LOCAL_GATEWAY]
            self.processes[name] = self.client(STUDIO, "plain", name, *(self.gateways[each] for each in gateways))
            return
        if name not in self.helpers:  # The reader outlives a restart, so that its own start is not timed.
            Writer(self.folder, name).write(Asked(now(), output.cameras, []))
            self.helpers[name] = self.client(STUDIO, "library", name, stdin=subprocess.PIPE)
        command = self._product(STUDIO, *watch_arguments(self.folder, output))
        self.processes[name] = self._spawn(name if output.own_host else STUDIO, name, command,
                                           stdout=self.helpers[name].stdin)
