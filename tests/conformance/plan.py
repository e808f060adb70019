"""What a run consists of. Times ending in _s count from the start of capture."""
from dataclasses import dataclass, field

from .wire import MS, SECOND

DEFAULT_DELAY = 1400 * MS
LOCAL_GATEWAY = "gateway"
TCP_GATEWAYS = ("gateway1", "gateway2")
GATEWAYS = (LOCAL_GATEWAY, *TCP_GATEWAYS)
SEATS = ("a", "b", "c")
NETWORKS = ("network1", "network2")
RELAYS = ("relay1", "relay2")
LINE = "line"  # To the distant site, or to the far building.
FAR_BUILDING, ARBITER = "rack-a", "c"
RECORD = "record"
SHORT_DELAY = 100 * MS
KEYFRAME_WEIGHT = 6


def nanoseconds(seconds: float) -> int:
    return round(seconds * SECOND)


@dataclass
class Camera:
    name: str
    rate: tuple[int, int]
    mbps: float
    buffer: int
    gop: int
    b_frames: int
    genlocked: bool
    phase: int
    drift_ppb: int
    wrap_bits: int
    declared: bool = False  # Its encoder says whether it is genlocked.
    states_clock: bool = False  # It says that its timeline runs on through a drop.
    spare: bool = False
    paired: bool = False  # It is one of two sources, of which one stands by.
    restarts_s: list[float] = field(default_factory=list)
    stalls_s: list[tuple[float, float]] = field(default_factory=list)
    doubts_s: list[tuple[float, float]] = field(default_factory=list)

    def exposure(self, number: int) -> int:
        """Whole numbers only, so that genlocked cameras of different rates agree to the nanosecond."""
        frames, seconds = self.rate
        return self.phase + number * seconds * (SECOND + self.drift_ppb) // frames

    @property
    def period(self) -> int:
        return self.rate[1] * SECOND // self.rate[0]

    @property
    def latency(self) -> int:
        """From capture until a frame's bundle has left the encoder, at most, and stalls aside."""
        return self.buffer + 2 * self.b_frames * self.period

    def mean_megabits(self, key: bool) -> float:
        weight = (KEYFRAME_WEIGHT if key else 1) * self.gop / (self.gop + KEYFRAME_WEIGHT - 1)
        return weight * self.mbps * self.rate[1] / self.rate[0]

    def exposure_after(self, time: int) -> int:
        frames, seconds = self.rate
        return (time - self.phase) * frames // (seconds * (SECOND + self.drift_ppb)) + 1


@dataclass
class Machine:
    name: str
    cameras: list[Camera]
    round_trip: int = 0
    clock_offset_s: int = 0
    undeclared: bool = False  # Its long path has no declared asymmetry, so its clock can never be vouched for.
    backlog_mb: int | None = None
    loss: float = 0  # The share of packets that its path loses, each way.
    jitter: int = 0  # Each way. The round trip includes it.
    standby: bool = False
    in_far_building: bool = False


@dataclass
class Output:
    name: str
    cameras: list[str]
    plain: bool
    complete: bool = False
    delay: int = DEFAULT_DELAY
    start_s: float | None = None  # None: before capture
    rewind_s: float = 0
    keeps_cursor: bool = False
    auto_delay: bool = False
    decode_order: bool = False
    instant_picture: bool = False
    keep_unaligned: bool = False
    late_references: bool = False
    looks_up: bool = False
    remote: bool = False  # It reaches the TCP gateways, and not the local one.
    nap: int = 0  # After each group.
    own_host: bool = False  # It is not in the studio, and has the path below.
    round_trip: int = 0
    loss: float = 0
    at_site: bool = False  # Its host is behind the line, beside the relays.
    least_delay_s: int = 0  # That of its key.
    states_importance: bool = False  # It names its cameras in the opposite order.
    changes: list[tuple[float, list[str], list[str]]] = field(default_factory=list)  # when, add, drop


@dataclass
class Event:
    kind: str
    target: str
    at_s: float
    for_s: float = 0
    disk: str = "kept"
    mbps: float = 0  # Of a link that is narrowed.


@dataclass
class Plan:
    name: str
    seed: int
    duration_s: float
    machines: list[Machine]
    outputs: list[Output]
    events: list[Event]
    namespaces: bool = True
    ring_gb: float | None = None
    history_s: float | None = None  # The least that the rings hold, if that is less than the show.
    node_round_trip: int = 0  # From each node to the router.
    not_before: int = 0  # The true time before which capture does not start.
    aims: tuple[str, ...] = ()  # Checks that must have had something to judge.
    own_keys: bool = False  # Each node has a key of its own.
    nodes_in_a_rack: int = 0  # Each seat has a rack with this many, if there are racks.
    two_networks: bool = False
    line_round_trip: int = 0  # To a distant site, if there is one.
    buildings_round_trip: int = 0  # If the first two racks are buildings, and the third has only an arbiter.
    records: bool = False  # `record` writes every camera to files.

    def seats(self) -> list[str]:
        return [*SEATS, *(("a2", "b2") if self.buildings_round_trip else ())]

    def nodes(self) -> list[str]:
        if self.buildings_round_trip:
            return self.seats()
        return [*SEATS, *(f"{seat}{place + 1}" for seat in SEATS for place in range(1, self.nodes_in_a_rack))]

    def rack_of(self, node: str) -> str:
        """A node with no rack is alone on its host."""
        return f"rack-{node[0]}" if self.nodes_in_a_rack else node

    def cameras(self) -> list[Camera]:
        return [camera for machine in self.machines for camera in machine.cameras]
