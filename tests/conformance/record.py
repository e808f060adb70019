"""The record: what each client sent and got, and when each fault was applied. One file of rows for each client."""
import pickle
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from .plan import Plan

Holdings = dict[str, list[tuple[int, ...]]]  # Each camera's ranges: run, first, end.


class Sent(NamedTuple):
    """A frame that left an encoder. `life` counts the camera's timelines, and `at` is when the write returned."""
    camera: str
    hash: int
    life: int
    key: bool
    capture: int
    at: int
    ends_bundle: bool
    doubted: bool
    behind: int = 0  # How long after the encoder had it ready.


class Taken(NamedTuple):
    hash: int
    run: int
    seq: int
    position: int
    on_air: int = 1


class Saved(NamedTuple):
    camera: str
    run: int
    first: int
    end: int
    at: int


class Released(NamedTuple):
    camera: str
    run: int
    seq: int
    hash: int
    stamps: tuple[int, int, int] | None = None  # Era, instant and tick, where the client sees headers.


class Gap(NamedTuple):
    camera: str
    run: int
    first_seq: int
    last_seq: int
    reason: str


class Group(NamedTuple):
    at: int
    number: int
    era: int
    instant: int
    frames: list[Released]
    gaps: list[Gap]
    late: list[str]
    added: list[str]
    dropped: list[str]
    blind: Sequence[str] = ()
    fed: Sequence[Released] = ()
    unaligned: Sequence[Released] = ()
    late_references: Sequence[Released] = ()


class Timed(NamedTuple):
    """The steps of one group to a live plain client. `due` and `sent` are cluster time, and the rest true time."""
    gateway: str
    era: int
    due: int
    sent: int
    asked_at: int
    empty_at: int  # The last time that the socket was seen not to hold its seal.
    read_at: int
    ran_for: int  # The client's CPU time, from `empty_at` until it had read the seal.
    at: int = 0  # When it was handed over, or discarded.
    expired: bool = False


class LookedUp(NamedTuple):
    camera: str
    run: int
    seq: int
    hash: int
    asked_at: int


class Asked(NamedTuple):
    at: int
    add: list[str]
    drop: list[str]


class Moved(NamedTuple):
    """A plain client accepted its first group from a link. The one before that came at `since`."""
    since: int
    at: int
    gateway: str
    why: str


class Fault(NamedTuple):
    kind: str
    target: str
    start: int
    end: int


class Audit(NamedTuple):
    """What one node had after the crash at `at`, with no peer to copy from. `read` maps each hash asked to that got."""
    at: int
    node: str
    held: Holdings
    read: dict[int, int]


class Trial(NamedTuple):
    """A single request, and whether it got the answer that is promised."""
    what: str
    passed: bool
    promise: str = "bad input"


class Repaired(NamedTuple):
    """From a node's return with an empty disk until every frame acknowledged by then was listed by two."""
    node: str
    since: int
    at: int


class Ready(NamedTuple):
    """From a node's return with an empty disk until its /readyz said yes."""
    node: str
    since: int
    at: int


class Expelled(NamedTuple):
    """What a node held when it had run on for some time after its key was revoked."""
    node: str
    revoked_at: int
    held: Holdings


class Carried(NamedTuple):
    """The bytes that the line to the distant site carried toward it, headers and all."""
    size: int


class Filed(NamedTuple):
    """What the files of `record` held when its power was pulled: each frame's camera and hash."""
    frames: list[tuple[str, int]]


class Peak(NamedTuple):
    """The most memory that a node's process held, in bytes."""
    node: str
    size: int


Row = (Sent | Taken | Saved | Group | Timed | LookedUp | Asked | Moved | Fault | Audit | Trial | Repaired | Ready
       | Expelled | Carried | Filed | Peak)
RUNNER = "runner"
PLAN_FILE = "plan.pickle"


class Writer:
    """Appends each row in one write, so that a client that is killed leaves whole rows."""

    def __init__(self, folder: Path, client: str) -> None:
        self._file = (folder / f"{client}.rows").open("ab", buffering=0)

    def write(self, row: Row) -> None:
        self._file.write(pickle.dumps(row))


def read_rows(folder: Path, client: str) -> list[Row]:
    rows: list[Row] = []
    with (folder / f"{client}.rows").open("rb") as file:
        while file.peek(1):
            rows.append(pickle.load(file))
    return rows


def save_plan(folder: Path, plan: Plan) -> None:
    (folder / PLAN_FILE).write_bytes(pickle.dumps(plan))


def load_plan(folder: Path) -> Plan:
    plan: Plan = pickle.loads((folder / PLAN_FILE).read_bytes())
    return plan


class Record(NamedTuple):
    plan: Plan
    rows: dict[str, list[Row]]

    @classmethod
    def load(cls, folder: Path) -> "Record":
        return cls(load_plan(folder), {path.stem: read_rows(folder, path.stem) for path in folder.glob("*.rows")})
