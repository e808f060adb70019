"""A cluster whose hosts each have a network namespace, so that they can be cut off or lose power in silence."""
import subprocess
from typing import Self

from cluster import PATIENCE, Cluster, wait_until
from studio import Machine
from tests.conformance.network import Namespaces, shell

NODES = ("node1", "node2", "node3")
TRUCK = "truck"  # where the outputs and the operator are


class Venue(Cluster):
    """It needs a network namespace of its own. Its rings start small, so that a few megabytes a second turn them."""

    def __init__(self) -> None:
        super().__init__(seats=0)
        self.network = Namespaces()
        self.agents: dict[str, subprocess.Popen[str]] = {}

    def __enter__(self) -> Self:
        with self.cleanup:
            shell("ip link set dev lo up")
            for host in (*NODES, TRUCK):
                self.network.add_host(host)
            self.run("init", str(self.folder), "--nodes", ",".join(map(self.network.node_address, NODES)))
            with self.settings.open("a") as file:
                file.write('[node]\ndata = "data"\nring_gb = 0.3\nmost_ring_gb = 2\ndisk_mb_per_s = 1000\n')
            for name in NODES:
                self.start_node(name)
            self.cleanup = self.cleanup.pop_all()
        return self

    def start_node(self, name: str, *options: str) -> None:
        self.nodes[name] = self.start_on(name, "node", "--name", name, *options)

    def start_on(self, host: str, *arguments: str, stdout: int | None = None) -> subprocess.Popen[str]:
        return self.start(*self.network.enter(host), self.program, *arguments, stdout=stdout)

    def run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.network.enter(TRUCK), self.program, *arguments], env=self.environment,
                              capture_output=True, text=True, timeout=2 * PATIENCE)

    def add_machine(self, name: str) -> Machine:
        machine = Machine(self.folder / f"{name}.sock")
        self.network.add_host(name)
        self.agents[name] = self.start_on(name, "agent", "--name", name, "--socket", str(machine.socket),
                                          "--data", str(self.folder / name))
        return machine

    def wait_until_machines_are_locked(self) -> None:
        wait_until(lambda: self.run("status", "--json").stdout, "the nodes answer")
        wait_until(lambda: sum(each["clock"]["certified"] for each in self.status()["machines"]) == len(self.agents),
                   "every agent is locked")

    def cut_the_power_of(self, host: str) -> None:
        self.network.cut(host)
        process = {**self.nodes, **self.agents}[host]
        process.kill()
        process.wait()

    def restore_the_power_of(self, node: str) -> None:
        self.network.forget_connections(node)
        self.network.heal(node)
        self.start_node(node)
