"""Where a run's processes live: on loopback, or each host in a network namespace behind a router that can cut it."""
import subprocess
import sys
from pathlib import Path

from ..support.ports import claim_port
from .plan import NETWORKS

# A child must not outlive a runner that is killed outright.
DIES_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]
OWN_NAMESPACES = ["unshare", "--user", "--map-root-user", "--net"]
NODE_PORT = 7400
SUBNETS = ("192.0.2", "198.51.100")
DEVICE_SETTINGS = "arp off txqueuelen 10000 up mtu"
LARGE_MTU = 60000  # It spares the cores.
ORDINARY_MTU = 1500
TRICKLE = "tbf rate 4mbit burst 64k limit 256k"
BYTES_A_MS_FOR_A_MBPS = 125
FORWARD = "echo 1 > /proc/sys/net/ipv4/ip_forward"
SHARED_MAC = "address 02:00:00:00:00:01"


def python_module(name: str) -> list[str]:
    return [sys.executable, "-B", "-m", f"{__package__}.{name}"]


def shell(script: str, prefix: list[str] | None = None) -> None:
    subprocess.run([*(prefix or []), "sh", "-ec", script], check=True)


def new_cable(one_end: str, other_end: str) -> str:
    return f"ip link add name {one_end} {SHARED_MAC} type veth peer name {other_end} {SHARED_MAC}"


def on_second_network(address: str) -> str:
    return address.replace(*SUBNETS)


def bytes_sent_to(host: str) -> int:
    devices = (line.split(":") for line in Path("/proc/self/net/dev").read_text().splitlines()[2:])
    return next(int(counters.split()[8]) for device, counters in devices if device.strip() == f"to-{host}")


class Network:
    """Loopback, which needs no privilege and cannot be cut."""

    def add_host(self, host: str, round_trip: int = 0, loss: float = 0, ordinary: bool = False,
                 jitter: int = 0) -> None:
        pass

    def add_host_behind(self, host: str, router: str) -> None:
        pass

    def cut_network(self, network: str, senders: list[str]) -> None:
        pass

    def cut_line(self, router: str) -> None:
        pass

    def node_address(self, host: str, place: int = 0) -> str:
        return f"127.0.0.1:{claim_port()}"

    def enter(self, host: str) -> list[str]:
        """What to put before a command so that it runs on that host."""
        return []

    def cut(self, host: str, inward: bool = True, outward: bool = True) -> None:
        pass

    def cut_between(self, host: str, others: list[str]) -> None:
        pass

    def throttle(self, host: str, on: bool) -> None:
        pass

    def narrow(self, host: str, inward: bool, mbps: float, queue_ms: float = 0) -> None:
        pass

    def heal(self, host: str) -> None:
        pass

    def forget_connections(self, host: str) -> None:
        pass


class Namespaces(Network):
    """This process's own namespace is the router. It has no way out."""

    def __init__(self, two_networks: bool = False) -> None:
        self._two_networks = two_networks
        self._addresses: dict[str, str] = {}
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        self._rules: dict[str, list[str]] = {}
        self._mtus: dict[str, int] = {}
        self._routers: dict[str, str] = {}  # Of the hosts that are behind one.
        self._paths: dict[str, tuple[int, float, bool, int]] = {}
        shell(FORWARD)

    def add_host(self, host: str, round_trip: int = 0, loss: float = 0, ordinary: bool = False,
                 jitter: int = 0) -> None:
        """An `ordinary` or lossy path has packets of the usual size."""
        self._paths[host] = round_trip, loss, ordinary, jitter
        self._open_namespace(host, ORDINARY_MTU if ordinary or loss else LARGE_MTU)
        if round_trip or loss:
            self._start([*python_module("delay_line"), str(round_trip // 2), str(jitter), str(loss), f"to-{host}",
                         "cable"])
        else:
            shell(new_cable(f"to-{host}", "cable"))
        self._plug_in(host, f"to-{host}", "cable", self._addresses[host])
        if self._two_networks:
            shell(new_cable(f"to2-{host}", "cable2"))
            self._plug_in(host, f"to2-{host}", "cable2", on_second_network(self._addresses[host]))

    def add_host_behind(self, host: str, router: str) -> None:
        """Hosts behind one router are near each other, and share its path to the rest."""
        self._routers[host] = router
        self._open_namespace(host, self._mtus[router])
        shell(f"{FORWARD}; {new_cable(f'to-{host}', 'branch')}", self.enter(router))
        self._plug_in(host, f"to-{host}", "branch", self._addresses[host], self.enter(router))
        shell(f"ip route replace {self._addresses[host]} dev to-{router}")

    def _open_namespace(self, host: str, mtu: int) -> None:
        self._mtus[host] = mtu
        self._addresses.setdefault(host, f"{SUBNETS[0]}.{len(self._addresses) + 1}")
        self._holders[host] = self._start(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"])

    def _plug_in(self, host: str, port: str, card: str, address: str, router: list[str] | None = None) -> None:
        settings = f"{DEVICE_SETTINGS} {self._mtus[host]}"
        shell(f"ip link set dev {card} netns {self._holders[host].pid}; ip link set dev {port} {settings};"
              f"ip route add {address} dev {port}", router)
        shell(f"ip link set dev lo up; ip address add {address}/24 dev {card}; ip link set dev {card} {settings}",
              self.enter(host))

    def node_address(self, host: str, place: int = 0) -> str:
        return f"{self._addresses[host]}:{NODE_PORT + place}"

    def enter(self, host: str) -> list[str]:
        return ["nsenter", "--net", "--target", str(self._holders[host].pid)]

    def cut(self, host: str, inward: bool = True, outward: bool = True) -> None:
        self._block(host, [f"to {self._addresses[host]}"] * inward + [f"from {self._addresses[host]}"] * outward)

    def cut_between(self, host: str, others: list[str]) -> None:
        self._block(host, [f"from {self._addresses[one]} to {self._addresses[other]}"
                           for peer in others for one, other in ((host, peer), (peer, host))])

    def cut_network(self, network: str, senders: list[str]) -> None:
        """With no `senders`, it drops everyone's packets."""
        sources = [self._addresses[host] for host in senders] or [f"{SUBNETS[0]}.0/24"]
        self._block(network, [f"from {source if network == NETWORKS[0] else on_second_network(source)}"
                              for source in sources])

    def cut_line(self, router: str) -> None:
        """The hosts behind it still reach each other."""
        self._block(router, [f"iif to-{router}", *(f"to {self._addresses[host]}"
                                                   for host, its in self._routers.items() if its == router)])

    def throttle(self, host: str, on: bool) -> None:
        """Slows what the host sends."""
        shell(f"tc qdisc add dev cable root {TRICKLE}" if on else "tc qdisc delete dev cable root", self.enter(host))

    def narrow(self, host: str, inward: bool, mbps: float, queue_ms: float = 0) -> None:
        """A switch's port toward the host, or away from it. With no `mbps` it is as before."""
        device, prefix = (f"to-{host}", []) if inward else ("cable", self.enter(host))
        burst = 2 * self._mtus[host] + round(mbps * BYTES_A_MS_FOR_A_MBPS / 2)
        queue = max(burst, round(mbps * BYTES_A_MS_FOR_A_MBPS * queue_ms))
        shell(f"tc qdisc add dev {device} root tbf rate {mbps:.1f}mbit burst {burst} limit {queue}" if mbps
              else f"tc qdisc delete dev {device} root", prefix)

    def _block(self, host: str, rules: list[str]) -> None:
        self.heal(host)
        if self._two_networks and host not in NETWORKS:
            rules = [*rules, *map(on_second_network, rules)]
        self._rules[host] = rules
        shell(";".join(f"ip rule add {rule} blackhole" for rule in rules), self._enter_router_of(host))

    def heal(self, host: str) -> None:
        if rules := self._rules.pop(host, []):
            shell(";".join(f"ip rule delete {rule} blackhole" for rule in rules), self._enter_router_of(host))

    def _enter_router_of(self, host: str) -> list[str]:
        return self.enter(self._routers[host]) if host in self._routers else []

    def forget_connections(self, host: str) -> None:
        """Gives the host a new network stack, as a reboot does. No peer is told."""
        shell(f"ip link delete dev to-{host}" + f"; ip link delete dev to2-{host}" * self._two_networks,
              self._enter_router_of(host))
        self._holders[host].kill()
        self._holders[host].wait()
        if host in self._routers:
            self.add_host_behind(host, self._routers[host])
        else:
            self.add_host(host, *self._paths[host])

    @staticmethod
    def _start(command: list[str]) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(DIES_WITH_PARENT + command, stdout=subprocess.PIPE, start_new_session=True)
        assert process.stdout is not None
        process.stdout.readline()
        return process
