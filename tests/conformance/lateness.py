"""Says where each late group at a plain client lost its time. It is for diagnosis, and excuses nothing."""
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from .ledger import of_kind
from .record import Record, Timed
from .wire import MS, SECOND

LATE = 15 * MS
CAUSES = ("unasked", "gateway", "way", "client")


class Shares(NamedTuple):
    """`unasked` and `gateway` make up `sent` minus `due`. The first is the time until the client's Ready."""
    unasked: int
    gateway: int
    way: int  # It includes the gateway's send queue, and leaves out the least time that the way took just then.
    client: int


def shares(timed: Timed, offset: int) -> Shares:
    """`offset` turns the gateway's cluster time into true time. The seal reached the socket after it was last empty."""
    due, sent = timed.due + offset, timed.sent + offset
    asked, left, arrived = (max(due, time) for time in (min(timed.asked_at, sent), sent, max(sent, timed.empty_at)))
    return Shares(asked - due, left - asked, arrived - left, max(0, timed.at - arrived))


def late_groups(timings: list[Timed]) -> Iterator[tuple[Timed, Shares]]:
    least: dict[tuple[int, int], int] = {}
    for timed in timings:
        second = timed.era, timed.sent // SECOND
        least[second] = min(timed.read_at - timed.sent, least.get(second, timed.read_at - timed.sent))
    for timed in timings:
        nearby = [(timed.era, timed.sent // SECOND + step) for step in (-1, 0, 1)]
        split = shares(timed, min(least[second] for second in nearby if second in least))
        if sum(split) >= LATE:
            yield timed, split


def report(record: Record, start: int) -> list[str]:
    """A line for each late group, after one for each client that counts them by their largest share."""
    summaries, lines = [], []
    for output in record.plan.outputs:
        timings = of_kind(Timed, record.rows.get(output.name, []))
        largest: Counter[str] = Counter()
        for timed, split in late_groups(timings):
            largest[CAUSES[split.index(max(split))]] += 1
            parts = ", ".join(f"{cause} {share / MS:.0f}" for cause, share in zip(CAUSES, split))
            lines.append(f"{(timed.at - start) / SECOND:8.3f} s {output.name} from {timed.gateway}:"
                         f" {sum(split) / MS:.0f} ms late: {parts} (it ran for {timed.ran_for / MS:.0f})"
                         f"{', expired' * timed.expired}")
        if timings:
            summaries.append(f"{output.name}: {largest.total()} of {len(timings):,} groups were {LATE // MS} ms late;"
                             f" largest share: {', '.join(f'{cause} {largest[cause]}' for cause in CAUSES)}")
    return summaries + sorted(lines)
