"""A cluster whose hosts are network namespaces, each with a cable to each of two bridges. It needs no privilege."""
import json
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

from cluster import PATIENCE, Cluster, wait_until

OWN_NAMESPACES = ["unshare", "--user", "--map-root-user", "--net"]
NODES = ["node1", "node2", "node3"]
NETWORKS = ["192.0.2", "198.51.100"]


def can_make_bridges() -> bool:
    trial = "ip link add bridge0 type bridge && ip link add one type veth peer name other"
    return subprocess.run([*OWN_NAMESPACES, "sh", "-c", trial], capture_output=True).returncode == 0


class TwoNetworks(Cluster):
    """The agent runs on the stage, and commands in the gallery."""

    def __init__(self, hosts: Sequence[str] = (*NODES, "node4", "stage", "gallery")) -> None:
        super().__init__()
        self.hosts = hosts
        self._deaf_ports: list[str] = []

    def address_of(self, host: str, network: int) -> str:
        return f"{NETWORKS[network]}.{self.hosts.index(host) + 1}"

    def __enter__(self) -> Self:
        with self.cleanup:
            self.lay_cables()
            seats = ",".join(f"{self.address_of(node, 0)}:7400+{self.address_of(node, 1)}:7400" for node in NODES)
            self.run("init", str(self.folder), "--nodes", seats).check_returncode()
            with self.settings.open("a") as file:
                file.write(f'[node]\ndata = "data"\nring_gb = {self.ring_gb}\ndisk_mb_per_s = 1000\n')
                file.write('[agent]\nsocket = "agent.sock"\ndata = "data"\n')
            for name in NODES:
                self.start_node(name)
            self.agent = self.start_on("stage", "agent", "--name", "stage")
            wait_until(lambda: self.nodes_up() == NODES, "the nodes are up")
            wait_until(lambda: any(m["clock"]["certified"] for m in self.status()["machines"]), "the agent is locked")
            self.cleanup = self.cleanup.pop_all()
        return self

    def _hold(self, *unshare: str) -> int:
        holder = self.start(*unshare, "sh", "-c", "echo; exec sleep infinity", stdout=subprocess.PIPE)
        assert holder.stdout is not None and holder.stdout.readline()
        return holder.pid

    def lay_cables(self) -> None:
        self._holders = {"switches": self._hold(*OWN_NAMESPACES)}
        self.shell("switches", "ip link add bridge0 up type bridge; ip link add bridge1 up type bridge")
        for host in self.hosts:
            holder = self._holders[host] = self._hold(*self._enter("switches"), "unshare", "--net")
            for network in (0, 1):
                self.shell("switches", f"ip link add {host}-{network} type veth peer name card{network} netns {holder};"
                                       f"ip link set {host}-{network} up master bridge{network}")
                self.shell(host, f"ip address add {self.address_of(host, network)}/24 dev card{network};"
                                 f"ip link set card{network} up; ip link set lo up")

    def _enter(self, host: str) -> list[str]:
        return ["nsenter", f"--target={self._holders[host]}", "--user", "--net", "--preserve-credentials"]

    def shell(self, host: str, script: str) -> str:
        return subprocess.check_output([*self._enter(host), "sh", "-ec", script], text=True)

    def start_on(self, host: str, *arguments: str | Path, stdout: Any = None) -> subprocess.Popen[str]:
        return self.start(*self._enter(host), self.program, *arguments, stdout=stdout)

    def start_node(self, name: str, *options: str) -> None:
        self.nodes[name] = self.start_on(name, "node", "--name", name, *options)

    def run(self, *arguments: str, host: str = "gallery") -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self._enter(host), self.program, *arguments], env=self.environment,
                              capture_output=True, text=True, timeout=2 * PATIENCE)

    def nodes_up(self) -> list[str]:
        return [node["name"] for node in self.status()["nodes"] if node["state"] == "up"]

    def _at_once(self, tool: str, lines: Iterable[str]) -> None:
        subprocess.run([*self._enter("switches"), tool, "-batch", "-"], input="\n".join(lines), text=True, check=True)

    def cut(self, network: int) -> None:
        """Silently: every card keeps its carrier."""
        self._at_once("ip", (f"link set {host}-{network} nomaster" for host in self.hosts))

    def deafen(self, network: int, hosts: list[str]) -> None:
        """What they send still gets through."""
        self._deaf_ports += [f"{host}-{network}" for host in hosts]
        self._at_once("tc", (f"qdisc replace dev {port} root pfifo limit 0" for port in self._deaf_ports))

    def mend(self, network: int) -> None:
        self._at_once("ip", (f"link set {host}-{network} master bridge{network}" for host in self.hosts))
        if self._deaf_ports:
            self._at_once("tc", (f"qdisc delete dev {port} root" for port in self._deaf_ports))
            self._deaf_ports.clear()

    def bytes_sent(self, host: str) -> list[int]:
        cards = {card["ifname"]: card for card in json.loads(self.shell(host, "ip -json -statistics link"))}
        return [cards[f"card{network}"]["stats64"]["tx"]["bytes"] for network in (0, 1)]
