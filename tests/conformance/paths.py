"""What a link's loss, brief outage or shortage may cost: time to cross it, and the cameras that do not fit."""
import itertools
from collections import defaultdict
from typing import NamedTuple

from .ledger import Frame, Ledger
from .plan import SEATS, Camera, Machine, Output, nanoseconds
from .record import Fault
from .wire import MS, SECOND

CUTS = ("cut", "mute", "deafen")
ROUND_TRIPS_TO_RESEND = 4
BRIEF_OUTAGE_S = 0.5
TIME_TO_APPLY = 150 * MS
QUEUE_DRAINS = SECOND
SHORTAGE_NOTICED = 3 * SECOND
ORDINARY_HEADROOM = 1.5
USEFUL_SHARE = 0.8  # Of a link that is too small, after packets' headers and room for bursts.


class Shortage(NamedTuple):
    start: int
    end: int
    fitting: list[str]  # The most important cameras, which must play unbroken.
    too_small: bool
    keyframes_cross: int  # One from each camera that it carries, all at once.


def shortage_of(fault: Fault, by_importance: list[Camera], mbps: float) -> Shortage:
    totals = list(itertools.accumulate(camera.mbps for camera in by_importance))
    fitting = [camera.name for camera, total in zip(by_importance, totals) if total <= USEFUL_SHARE * mbps]
    too_small = mbps < ORDINARY_HEADROOM * totals[-1]
    keyframes = sum(camera.mean_megabits(key=True) for camera in by_importance)
    seconds = keyframes / (max(mbps, totals[-1]) if too_small else mbps - totals[-1])
    return Shortage(fault.start, fault.end, fitting, too_small, nanoseconds(seconds))


def is_brief_outage(fault: Fault, ledger: Ledger) -> bool:
    return fault.kind in CUTS and fault.target not in SEATS and any(
        (event.kind, event.target) == fault[:2] and event.for_s <= BRIEF_OUTAGE_S
        and fault.end - fault.start <= nanoseconds(event.for_s) + TIME_TO_APPLY for event in ledger.plan.events)


class Paths:
    def __init__(self, ledger: Ledger) -> None:
        plan = ledger.plan
        self._outages: dict[str, list[Fault]] = defaultdict(list)
        self.shortages: dict[str, Shortage] = {}
        cameras = {camera.name: camera for camera in plan.cameras()}
        by_importance = {output.name: output.cameras for output in plan.outputs} | {
            machine.name: sorted(camera.name for camera in machine.cameras) for machine in plan.machines}
        link_mbps = {event.target: event.mbps for event in plan.events if event.kind == "narrow"}
        for fault in ledger.faults:
            if is_brief_outage(fault, ledger):
                self._outages[fault.target].append(fault)
            elif fault.kind == "narrow":
                carried = [cameras[name] for name in by_importance[fault.target]]
                self.shortages[fault.target] = shortage_of(fault, carried, link_mbps[fault.target])

    def shortage(self, name: str, start: int, end: int) -> Shortage | None:
        """It lasts until the link has had a second to drain, and another for its cameras to return."""
        found = self.shortages.get(name)
        return found if found and found.start <= end and start <= found.end + 2 * QUEUE_DRAINS else None

    def too_small(self, name: str, start: int, end: int) -> bool:
        """A narrowed link with half as much again as its cameras is an ordinary one."""
        shortage = self.shortage(name, start, end)
        return shortage is not None and shortage.too_small

    def _outages_in(self, name: str, start: int, end: int) -> list[Fault]:
        return [outage for outage in self._outages[name] if outage.start <= end and start <= outage.end + QUEUE_DRAINS]

    def disturbed(self, name: str, start: int, end: int) -> bool:
        return bool(self._outages_in(name, start, end)) or self.too_small(name, start, end)

    def hold_up(self, client: Machine | Output, start: int, end: int) -> int:
        """How much earlier than on a perfect path a frame must set out."""
        resending = ROUND_TRIPS_TO_RESEND * client.round_trip
        outages = sum(outage.end - outage.start + resending for outage in self._outages_in(client.name, start, end))
        shortage = self.shortage(client.name, start, end)
        return outages + resending * bool(client.loss) + (shortage.keyframes_cross if shortage else 0)

    def no_room(self, name: str, frame: Frame, until: int) -> bool:
        start = frame.sent.capture
        shortage = self.shortage(name, start, until)
        return bool(shortage and shortage.too_small and (
            frame.camera.name not in shortage.fitting or start < shortage.start + SHORTAGE_NOTICED))
