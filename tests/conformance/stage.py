"""Starts and stops a run's processes: real nodes, agents and gateways, and this suite's clients."""
import json
import random
import re
import signal
import subprocess
from pathlib import Path
from typing import IO

from .library_client import watch_arguments
from .network import DIES_WITH_PARENT, Namespaces, Network, on_second_network, python_module
from .plan import ARBITER, FAR_BUILDING, LINE, LOCAL_GATEWAY, RECORD, RELAYS, SEATS, TCP_GATEWAYS, Machine, Output, Plan
from .record import RUNNER, Asked, Peak, Writer
from .take import TAKE
from .tls import ROLES
from .wire import MS, now

STUDIO = "studio"
EARLIER_PROGRAM = "earlier"  # A link in the run's folder, if the show begins on an earlier release.
LATER_PROGRAM = "later"  # The same, if it is upgraded on air.
DECLARED_ASYMMETRY_MS = 3
BUILDINGS_ASYMMETRY_MS = 1
PIPE_BYTES = 1 << 20
Process = subprocess.Popen[bytes]


def peak_memory(process: Process) -> int:
    found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


class Stage:
    def __init__(self, program: Path, folder: Path, plan: Plan, remote_nodes: list[str]) -> None:
        self._tested = program
        self.use_release(folder / EARLIER_PROGRAM)
        self.key_files: dict[str, Path] = {}  # Of the nodes and outputs that have their own.
        self.folder = folder
        self.plan = plan
        self.rows = Writer(folder, RUNNER)
        self.random = random.Random(plan.seed)
        self.network = Namespaces(plan.two_networks) if plan.namespaces else Network()
        self.addresses = dict(zip(SEATS, remote_nodes))
        self.processes: dict[str, Process] = {}
        self.helpers: dict[str, Process] = {}  # A machine's encoders, or the reader of an output's printout.
        self.network.add_host(STUDIO)
        self.gateways = {LOCAL_GATEWAY: str(folder / "gateway.sock")}
        for number, gateway in enumerate(TCP_GATEWAYS):
            self.gateways[gateway] = self.network.node_address(STUDIO, number)
        self._add_clients_hosts()
        for node in plan.nodes()[len(remote_nodes):]:
            self.add_node(node)
        if plan.namespaces:
            subprocess.run([self._program, "init", folder], stdout=subprocess.DEVNULL, check=True)
        for seat in SEATS if plan.own_keys else ():
            self.issue_key(seat, f"own-{seat}", "node")
        for output in plan.outputs:
            if output.least_delay_s:
                self.issue_key(output.name, output.name, "output", "--least-delay-s", str(output.least_delay_s))

    def _add_clients_hosts(self) -> None:
        plan = self.plan
        if round_trip := plan.line_round_trip or plan.buildings_round_trip:
            self.network.add_host(LINE, round_trip, ordinary=True)
        narrowed = {event.target for event in plan.events if event.mbps}
        for machine in plan.machines:
            if machine.in_far_building:
                self.network.add_host_behind(machine.name, LINE)
            else:
                self.network.add_host(machine.name, machine.round_trip, machine.loss, machine.name in narrowed,
                                      machine.jitter)
        for relay in RELAYS if plan.line_round_trip else ():
            self.network.add_host_behind(relay, LINE)
        for output in plan.outputs:
            if output.at_site:
                self.network.add_host_behind(output.name, LINE)
            elif output.own_host:
                self.network.add_host(output.name, output.round_trip, output.loss, ordinary=True)

    def issue_key(self, holder: str, name: str, role: str, *limits: str) -> None:
        subprocess.run(self.key_command("issue", name, "--role", role, *limits), stdout=subprocess.DEVNULL, check=True)
        self.key_files[holder] = self.folder / "keys" / f"{name}.key"

    def key_command(self, action: str, *arguments: str) -> list[str]:
        program, key, *settings = self._product(STUDIO, "key")
        return [program, key, action, *settings, *arguments]

    def key(self, action: str, *arguments: str) -> Process:
        return self._spawn(STUDIO, "commands", self.key_command(action, *arguments))

    def old_recording_client(self) -> Process:
        return self.client(STUDIO, "recording", "old", str(self._program.resolve()), str(self._tested))

    def use_release(self, link: Path | None = None) -> None:
        """Processes that start from now on run that program, or the one under test if there is none."""
        self._program = link if link and link.exists() else self._tested

    def add_node(self, node: str) -> None:
        plan = self.plan
        if plan.buildings_round_trip and plan.rack_of(node) == FAR_BUILDING:
            self.network.add_host_behind(node, LINE)
        else:
            self.network.add_host(node, 2 * plan.buildings_round_trip * (node == ARBITER) or plan.node_round_trip)
        self.addresses[node] = self.network.node_address(node)

    def ring(self, node: str) -> Path:
        return self.folder / "disks" / node / "ring"

    def start(self, name: str) -> None:
        if name in self.gateways:
            return self._start_gateway(name)
        if name in RELAYS:
            return self._start_relay(name)
        if name == RECORD:
            return self._start_record()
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
        if self.plan.buildings_round_trip:
            settings += (f"[clock]\nbuildings_round_trip_ms = {self.plan.buildings_round_trip / MS}\n"
                         f"buildings_asymmetry_ms = {BUILDINGS_ASYMMETRY_MS}\n")
        for seat in self.plan.seats():
            settings += f'[[seats]]\nname = "{seat}"\naddress = "{self.addresses[seat]}"\n'
            if self.plan.two_networks:
                settings += f'second_address = "{on_second_network(self.addresses[seat])}"\n'
        settings += "[keys]\n" + "".join(f'{key.stem} = "{key}"\n' for key in (self.folder / "keys").glob("*.key")
                                         if key.stem in ROLES)
        path = self.folder / f"{name}.toml"
        if not path.exists():
            path.write_text(settings)
        return [str(self._program), subcommand, "--settings", str(path), *arguments]

    def own_key(self, holder: str) -> list[str]:
        return ["--key", str(self.key_files[holder])] if holder in self.key_files else []

    def _product_at_site(self, *arguments: str) -> list[str]:
        relays = json.dumps([self.network.node_address(relay) for relay in RELAYS])
        return self._product(LINE, *arguments, settings=f"[site]\nrelays = {relays}\n")

    def _own_clock(self, offset_s: int) -> list[str]:
        return ["unshare", "--time", f"--monotonic={offset_s}"] if self.plan.namespaces else []

    def start_node(self, node: str, host: str) -> None:
        command = self._product(node, "node", "--name", node, "--listen", self.addresses[host],
                                "--data", str(self.ring(node).parent.parent))
        command += self.own_key(node)
        if self.plan.nodes_in_a_rack:
            command += ["--rack", self.plan.rack_of(node)]
        if self.plan.two_networks and node not in SEATS:
            command += ["--second-address", on_second_network(self.addresses[host])]
        if self.plan.buildings_round_trip and node == ARBITER:
            command += ["--arbiter"]
        if self.plan.ring_gb:
            command += ["--ring-gb", f"{self.plan.ring_gb:.1f}"]
        if not self.plan.namespaces:
            command += ["--status", "off"]  # Its default port may be taken.
        self.processes[node] = self._spawn(host, node, self._own_clock(self.random.randrange(10**6)) + command)

    def _start_gateway(self, name: str) -> None:
        listen = "unix:" * (name == LOCAL_GATEWAY) + self.gateways[name]
        self.processes[name] = self._spawn(STUDIO, name, self._product(STUDIO, "gateway", "--listen", listen))

    def _start_relay(self, name: str) -> None:
        self.processes[name] = self._spawn(name, name, self._product_at_site("relay"))

    def _start_record(self) -> None:
        command = self._product(STUDIO, "record", "*", "--to", str(self.folder / TAKE))
        self.processes[RECORD] = self._spawn(STUDIO, RECORD, command)

    def _start_machine(self, machine: Machine) -> None:
        name, socket = machine.name, str(self.folder / f"{machine.name}.sock")
        settings = f"[agent]\nbacklog_mb = {machine.backlog_mb}\n" if machine.backlog_mb else ""
        if machine.round_trip and not machine.undeclared:
            settings += f"[clock]\ndeclared_asymmetry_ms = {DECLARED_ASYMMETRY_MS}\n"
        command = self._product(name, "agent", "--name", name, "--socket", socket, settings=settings)
        if self._program.name != EARLIER_PROGRAM:  # The first release has no spool.
            command += ["--data", str(self.folder / name)]
        if machine.standby:
            command += ["--standby-for", "*"]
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
        arguments = ["watch", *self.own_key(name), *watch_arguments(self.folder, output)]
        command = self._product_at_site(*arguments) if output.at_site else self._product(STUDIO, *arguments)
        self.processes[name] = self._spawn(name if output.own_host else STUDIO, name, command,
                                           stdout=self.helpers[name].stdin)
