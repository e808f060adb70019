"""Joins a record's rows: each frame with its name and acknowledgement, and each output with what it was given."""
import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

from .cue import NEVER
from .plan import Camera, Machine, Output
from .record import Fault, Gap, Group, Record, Released, Row, Saved, Sent, Taken
from .wire import MS, SECOND

R = TypeVar("R")

WINDOW = 8_300_000
# The instant of an unsynced frame is only a guess.
WORST_GUESS = 50 * MS
LONG_GAP = 10_000
LATER_RUNS = 0
SPOOLED_WITHIN = 1000 * MS
DELAY_SAMPLE = 250 * MS
LINKS_RETURN_WITHIN = 2 * SECOND
FORGETFUL = ("kill", "restart", "power_loss", "destroy")


@dataclass(eq=False, slots=True)
class Frame:
    sent: Sent
    camera: Camera
    machine: Machine
    taken: Taken | None = None
    off_air: Taken | None = None  # While another agent has the name. Only a paired camera's frame then has both.
    saved_at: int = NEVER
    ready_at: int = NEVER  # When the last frame of its bundle left the encoder.
    spooled: bool = False  # Its agent died, and left it on disk. Its encoder never hears that it is saved.
    saved_apart: bool = False  # In a building that no output could reach just then.
    aligned: bool = False  # Some output got it in a group.
    instant: int = 0
    doubt: int = WORST_GUESS

    def __str__(self) -> str:
        name = f"{self.taken.run:x}#{self.taken.seq}" if self.taken else "untaken"
        return f"{self.camera.name} {name} captured at {self.sent.capture}, sent at {self.sent.at}"


def of_kind(kind: type[R], rows: list[Row]) -> list[R]:
    return [row for row in rows if isinstance(row, kind)]


class Ledger:
    def __init__(self, record: Record) -> None:
        self.plan = record.plan
        self.rows = record.rows
        self.faults = self.everywhere(Fault)
        self.frames: dict[int, Frame] = {}
        self.gops: dict[str, list[list[Frame]]] = defaultdict(list)  # Each in decode order.
        self.ack_times: dict[str, list[int]] = {}
        for machine in self.plan.machines:
            self._add_machine(machine)
        self.views = [View(self, output) for output in self.plan.outputs]
        self._find_instants()

    def everywhere(self, kind: type[R]) -> list[R]:
        return [row for rows in self.rows.values() for row in of_kind(kind, rows)]

    def frames_of(self, given: Sequence[Released]) -> list[Frame]:
        return [self.frames[released.hash] for released in given if released.hash in self.frames]

    def _find_instants(self) -> None:
        """A frame whose instant no output saw is placed by its camera's last one whose instant was seen.

        If a new era begins before the next such frame, it may belong to either.
        """
        instants = {frame: group.instant for view in self.views for frame, group in view.released.items()}
        for frame in instants:
            frame.aligned = True
        instants |= {self.frames[kept.hash]: kept.stamps[1] for view in self.views for group in view.groups
                     for kept in group.unaligned if kept.stamps and kept.hash in self.frames}
        first_offset = next((instant - frame.sent.capture for frame, instant in instants.items()), 0)
        for gops in self.gops.values():
            offset, guessed = first_offset, []
            for frame in itertools.chain.from_iterable(gops):
                if frame not in instants:
                    guessed.append(frame)
                else:
                    last_offset, offset, frame.doubt = offset, instants[frame] - frame.sent.capture, 0
                    while guessed:
                        guessed.pop().doubt += abs(offset - last_offset)
                frame.instant = frame.sent.capture + offset

    def _add_machine(self, machine: Machine) -> None:
        rows = self.rows.get(machine.name, [])
        cameras = {camera.name: camera for camera in machine.cameras}
        bundles: dict[str, list[Frame]] = defaultdict(list)
        for sent in of_kind(Sent, rows):
            frame = self.frames[sent.hash] = Frame(sent, cameras[sent.camera], machine)
            if sent.key:
                self.gops[sent.camera].append([])
                bundles[sent.camera] = []
            self.gops[sent.camera][-1].append(frame)
            bundles[sent.camera].append(frame)
            for member in bundles.pop(sent.camera) if sent.ends_bundle else []:
                member.ready_at = sent.at
        by_position = {}
        for taken in of_kind(Taken, rows):
            frame = self.frames[taken.hash]
            if not taken.on_air:
                frame.off_air = taken
                if not frame.camera.paired:
                    continue
            frame.taken = taken
            by_position[frame.camera.name, taken.run, taken.position] = frame
        self.ack_times[machine.name] = sorted(saved.at for saved in of_kind(Saved, rows))
        for saved in of_kind(Saved, rows):
            for position in range(saved.first, saved.end):
                if acknowledged := by_position.get((saved.camera, saved.run, position)):
                    acknowledged.saved_at = min(acknowledged.saved_at, saved.at)
        # After SIGTERM an agent says no more to encoders, but goes on saving. Its exit stands for the acknowledgement.
        for stop in [fault for fault in self.faults if fault.kind == "restart" and fault.target == machine.name]:
            for frame in by_position.values():
                if frame.saved_at == NEVER and stop.start - SECOND <= frame.sent.at <= stop.end:
                    frame.saved_at = stop.end
        for cut in [fault for fault in self.faults if fault.kind == "cut_line" and machine.in_far_building]:
            for frame in by_position.values():
                frame.saved_apart |= cut.start <= frame.saved_at <= cut.end + LINKS_RETURN_WITHIN
        deaths = sorted((fault for fault in self.faults if fault.kind in FORGETFUL and fault.target == machine.name),
                        key=lambda fault: fault.end)
        for frame in by_position.values():
            # Only the agent that took a frame can have spooled it.
            death = next((fault for fault in deaths if frame.sent.at <= fault.end), None)
            if (frame.saved_at == NEVER and death and death.kind == "kill"
                    and frame.ready_at < death.start - SPOOLED_WITHIN):
                frame.spooled, frame.saved_at = True, max([death.end, *self.ack_times[machine.name][-1:]])


class View:
    """What one output got."""

    def __init__(self, ledger: Ledger, output: Output) -> None:
        self.output = output
        self.rows = ledger.rows.get(output.name, [])
        self.groups = self._without_reprints(of_kind(Group, self.rows), ledger.faults)
        self.released: dict[Frame, Group] = {}
        self.late_references: dict[Frame, Group] = {}
        self.repeats: list[Frame] = []
        self._gaps_by_frame: dict[tuple[str, int, int], list[Gap]] = defaultdict(list)
        self._long_gaps: dict[tuple[str, int], list[Gap]] = defaultdict(list)
        self._gops = ledger.gops
        self._last_runs: dict[str, int] = defaultdict(int)
        self._runs: set[tuple[str, int]] = set()
        for group in self.groups:
            told: list[Gap | Released] = [*group.gaps, *group.frames, *group.late_references]
            for item in told:
                self._last_runs[item.camera] = max(self._last_runs[item.camera], item.run)
                self._runs.add((item.camera, item.run))
            for gap in group.gaps:
                if gap.run != LATER_RUNS or gap.reason != "lost":  # That one names no frame.
                    self._add_gap(gap)
            for released in group.frames:
                if (frame := ledger.frames.get(released.hash)) in self.released:
                    self.repeats.append(ledger.frames[released.hash])
                elif frame:
                    self.released[frame] = group
            for frame in ledger.frames_of(group.late_references):
                self.repeats += [frame] * (frame in self.late_references)
                self.late_references[frame] = group

    def was_given(self, frame: Frame) -> bool:
        """Later frames of its GOP can be decoded."""
        return frame in self.released or frame in self.late_references

    def _without_reprints(self, groups: list[Group], faults: list[Fault]) -> list[Group]:
        """A `watch` that is killed outright may print its last group again. The first printing is the one it kept."""
        kills = [fault for fault in faults if fault.kind == "kill" and fault.target == self.output.name]
        return [before for before, after in zip(groups, groups[1:]) if before.number != after.number
                or not any(before.at <= kill.end <= after.at for kill in kills)] + groups[-1:]

    def _add_gap(self, gap: Gap) -> None:
        if gap.last_seq - gap.first_seq > LONG_GAP:
            self._long_gaps[gap.camera, gap.run].append(gap)
        else:
            for seq in range(gap.first_seq, gap.last_seq + 1):
                self._gaps_by_frame[gap.camera, gap.run, seq].append(gap)

    def gaps_naming(self, frame: Frame) -> list[Gap]:
        taken = frame.taken
        if taken is None:
            return []
        camera = frame.camera.name
        if (camera, taken.run) not in self._runs:
            return self._long_gaps.get((camera, LATER_RUNS), []) if taken.run > self._last_runs[camera] else []
        return self._gaps_by_frame.get((camera, taken.run, taken.seq), []) + [
            gap for gap in self._long_gaps.get((camera, taken.run), []) if gap.first_seq <= taken.seq <= gap.last_seq]

    @cached_property
    def delays(self) -> list[tuple[int, int]]:
        """The delay as the application saw it: the capture time and age of each short stretch's youngest frame."""
        youngest: dict[int, tuple[int, int]] = {}
        for frame, group in self.released.items():
            stretch, sample = frame.sent.capture // DELAY_SAMPLE, (group.at - frame.sent.capture, frame.sent.capture)
            youngest[stretch] = min(sample, youngest.get(stretch, sample))
        return sorted((capture, age) for age, capture in youngest.values())

    def due(self, frame: Frame) -> int:
        if not self.output.auto_delay or not self.delays:
            return frame.sent.capture + self.output.delay
        place = bisect.bisect(self.delays, (frame.sent.capture, 0))
        return frame.sent.capture + min(delay for _time, delay in self.delays[max(0, place - 1):place + 1])

    def reached_at(self, frame: Frame) -> int:
        """When the output got, or passed, the frame's instant."""
        place = bisect.bisect_left(self.groups, frame.instant, key=lambda group: group.instant)
        return self.groups[min(place, len(self.groups) - 1)].at

    def lost_at(self, frame: Frame) -> int:
        """The latest that the output would have got it. A group is due by its instant, and then has to travel."""
        return self.reached_at(frame) if self.output.complete else self.due(frame) + WINDOW

    def unsynced(self, frame: Frame) -> bool:
        return [gap.reason for gap in self.gaps_naming(frame)] == ["unsynced"]

    def subscriptions(self) -> Iterator[tuple[str, int, int]]:
        """Each camera, with the instants at which it was added and dropped."""
        since: dict[str, int] = {}
        for group in self.groups:
            yield from ((camera, since.pop(camera), group.instant) for camera in group.dropped if camera in since)
            for camera in group.added:
                since.setdefault(camera, group.instant)
        yield from ((camera, start, NEVER) for camera, start in since.items())

    @cached_property
    def subscribed_gops(self) -> list[tuple[list[Frame], list[Frame]]]:
        """A live output hears of only one of a camera's two sources, so such a camera is judged by its exposures."""
        return [(gop, inside) for gop, inside in self.gops_of_any_source
                if self.output.complete or not gop[0].camera.paired]

    @cached_property
    def gops_of_any_source(self) -> list[tuple[list[Frame], list[Frame]]]:
        """Each GOP that a subscription touches, with its frames that are certainly inside."""
        return [(gop, inside) for camera, start, end in self.subscriptions() for gop in self._gops.get(camera, [])
                if (inside := [frame for frame in gop if start + frame.doubt <= frame.instant < end - frame.doubt])]
