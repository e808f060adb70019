"""Records the times at which the machine, not the product, held a process up. The checker treats them as pauses."""
from collections import defaultdict, deque
from pathlib import Path

from .record import Fault, Writer
from .wire import MS, now

WINDOW = 100 * MS
STARVED_FOR = 30 * MS
RUNNER_OVERSLEPT = 40 * MS
EVERYTHING = "*"


class StarvationMeter:
    """The kernel counts how long each process has waited for a core. Running, or blocking on a disk, is not counted."""

    def __init__(self, rows: Writer) -> None:
        self._rows = rows
        self._samples: dict[int, deque[tuple[int, int]]] = defaultdict(deque)

    def sample(self, owner: str, pid: int) -> None:
        waited, at = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]), now()
        samples = self._samples[pid]
        while len(samples) > 1 and samples[0][0] < at - WINDOW:
            samples.popleft()
        if samples and waited - samples[0][1] >= STARVED_FOR:
            self._rows.write(Fault("starved", owner, min(samples[0][0], at - (waited - samples[0][1])), at))
            samples.clear()
        samples.append((at, waited))

    def note_wake_up(self, meant_for: int) -> None:
        """A virtual machine can stand still as a whole, which no process's count shows."""
        if now() - meant_for >= RUNNER_OVERSLEPT:
            self._rows.write(Fault("starved", EVERYTHING, meant_for, now()))
