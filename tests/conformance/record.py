"""The record: what each client sent and got, and when each fault was applied. One file of rows for each client."""
import pickle
from pathlib import Path
from typing import NamedTuple

from .plan import Plan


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


class Taken(NamedTuple):
    hash: int
    run: int
    seq: int
    position: int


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


class Asked(NamedTuple):
    at: int
    add: list[str]
    drop: list[str]


class Moved(NamedTuple):
    """A plain client sent Watch to a node that answered, having last heard from one at `since`."""
    since: int
    at: int
    node: str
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
    held: dict[str, list[tuple[int, ...]]]
    read: dict[int, int]


class Refusal(NamedTuple):
    what: str
    refused: bool


Row = Sent | Taken | Saved | Group | Asked | Moved | Fault | Audit | Refusal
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
