"""For each promise: how much was checked, the worst figure, and every breach."""
from collections import Counter
from dataclasses import dataclass, field

from .wire import MS

EXAMPLES = 4
INCONCLUSIVE = 3
PROMISES = {
    "aligned": "{checked:,} groups; widest {worst} (limit 8.3 ms)",
    "exact": "{checked:,} frames released with the bytes and the name that they were sent with",
    "taken at once": "{checked:,} frames; longest wait for the agent to read one {worst} (limit 200 ms)",
    "acknowledged": "{checked:,} frames sent by working machines; slowest acknowledgement {worst}",
    "two disks": "{checked:,} checks of acknowledged frames on nodes restarted alone after a crash",
    "two racks": "{checked:,} of those frames, each in two racks",
    "arbiter": "{checked:,} of those frames, none on the arbiter",
    "spooled": "{checked:,} frames that waited in an agent that was killed, and reached a recorder",
    "exactly once": "{checked:,} saved frames, each released or named in one gap",
    "true reasons": "{checked:,} frames in gaps, none blamed on a source that delivered",
    "ordered": "{checked:,} groups",
    "on time": "{checked:,} live frames; oldest {worst} (limit 1,500 ms)",
    "marked late": "{checked:,} frames that left their encoder after they were due",
    "timely": "{checked:,} frames that had to be released",
    "nothing fails": "{checked:,} frames with 60 to 120 ms to spare, while every node was well",
    "ordinary paths": "{checked:,} frames that had to be released across loss, distance or a brief outage",
    "short delay": "{checked:,} frames with 60 ms to spare at a delay of 100 ms, through any node's fault",
    "behind relays": "{checked:,} frames that had to reach a distant site, through any relay's fault",
    "one copy": "the site's line carried {number}% of its cameras' bytes (limit 150%)",
    "standby": "{checked:,} checks of cameras with two sources; longest freeze beyond a GOP {worst} (limit 100 ms)",
    "small links": "{checked:,} frames of the most important cameras, that had to cross a narrowed link",
    "shed": "{checked:,} checks that the other cameras are named as shed, and stay out",
    "no majority": "{checked:,} frames that had to be released by a lone node",
    "failover": "longest picture freeze {worst} (limit 2,000 ms, goal 16.7 ms)",
    "plain": "longest picture freeze of a plain client {worst} (limit 2,000 ms, goal 16.7 ms)",
    "moves": "{checked:,} moves of live plain clients to another gateway; longest wait between groups {worst}",
    "recorders go on": "longest pause during a node's fault {worst} (limit 2,000 ms)",
    "decodable": "{checked:,} frames released with all that they depend on",
    "no shift": "{checked:,} frames with one instant at all outputs; earliest hand-over {worst} before due",
    "stamps": "{checked:,} frames with their group's era and instant, and a tick within a period",
    "eras": "{checked:,} checks that a blackout or `promote` begins an era, and that one node's fault does not",
    "genlock": "{checked:,} exposures, each in one group",
    "four groups": "{checked:,} periods",
    "recorded": "{checked:,} saved frames at recorders, late and cut-off ones too",
    "in files": "{checked:,} saved frames, each written once by `record` before `finish` returned",
    "least delay": "{checked:,} checks that a key with a least delay gets nothing younger",
    "no guess": "{checked:,} doubted frames kept out of groups",
    "subscriptions": "{checked:,} requests; slowest {worst}",
    "one owner": "{checked:,} frames from a spare, kept off the air while the first agent lived",
    "auto delay": "{checked:,} steps, none sudden; it came to within {worst} of the slowest steady camera",
    "decode order": "{checked:,} checks of the decoder's feed",
    "late references": "{checked:,} checks that a frame which just misses its group is given late, and no other",
    "instant picture": "{checked:,} cameras added in mid-GOP, each with a picture at once",
    "unaligned": "{checked:,} checks that frames with no group still reach a recorder that asks",
    "by number": "{checked:,} checks of frames fetched by number",
    "overflow": "{checked:,} checks that only a full backlog drops frames, and that a gap says so",
    "expired": "{checked:,} frames named as expired, none too soon",
    "repaired": "{checked:,} wiped nodes; two copies again after at most {worst} (limit 30,000 ms)",
    "ready": "{checked:,} nodes wiped or restarted with no wait but for /readyz, which took at most {worst}",
    "safe": "{checked:,} machines whose frames were all saved before `finish` returned",
    "shut out": "{checked:,} later frames, none on the disk of a node whose key was revoked",
    "memory": "{checked:,} node and gateway processes; largest {megabytes} (limit 600 MB)",
    "promote": "{checked:,} survivors made conductor",
    "keys": "{checked:,} trials of a key for some cameras, before and after its revocation",
    "upgrade": "{checked:,} trials of an earlier release's recording, rings and revocation",
    "bad input": "{checked:,} bad messages refused",
    "no crash": "{checked:,} faults applied",
}


@dataclass
class Verdict:
    checked: Counter[str] = field(default_factory=Counter)
    worst: dict[str, int] = field(default_factory=dict)
    breaches: dict[str, list[str]] = field(default_factory=dict)
    starved: Counter[str] = field(default_factory=Counter)  # Missed while the machine withheld a core, so not judged.

    def expect(self, promise: str, held: bool, *about: object) -> None:
        self.checked[promise] += 1
        if not held:
            self.breaches.setdefault(promise, []).append(" ".join(map(str, about)))

    def measure(self, promise: str, span: int) -> None:
        self.worst[promise] = max(span, self.worst.get(promise, span))

    def add(self, part: str, other: "Verdict") -> None:
        self.checked += other.checked
        self.starved += other.starved
        for promise, span in other.worst.items():
            self.measure(promise, span)
        for promise, breaches in other.breaches.items():
            self.breaches.setdefault(promise, []).extend(f"{part}: {breach}" for breach in breaches)

    def outcome(self) -> str:
        if self.breaches:
            return f"BROKEN: {', '.join(self.breaches)}"
        return f"INCONCLUSIVE: {', '.join(+self.starved)}" if +self.starved else "holds"

    def exit_code(self) -> int:
        return 1 if self.breaches else INCONCLUSIVE if +self.starved else 0

    def lines(self) -> list[str]:
        return [line for promise in PROMISES if self.checked[promise] or self.starved[promise]
                for line in self._lines_of(promise)]

    def _lines_of(self, promise: str) -> list[str]:
        breaches = self.breaches.get(promise, [])
        worst = self.worst.get(promise, 0)
        figure = PROMISES[promise].format(checked=self.checked[promise], worst=f"{worst / MS:,.1f} ms", number=worst,
                                          megabytes=f"{worst / 1e6:.0f} MB")
        if self.starved[promise]:
            figure += f"; {self.starved[promise]:,} more missed while a process waited for a core"
        state = f"BROKEN x{len(breaches)}" if breaches else "INCONCLUSIVE" if self.starved[promise] else "holds"
        return [f"{promise:<17}{state:<14}{figure}", *(f"    {breach}" for breach in breaches[:EXAMPLES])]
