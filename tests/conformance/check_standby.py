"""Promises about a camera with two sources. Either one's frame will do for an exposure."""
import itertools
from collections import defaultdict

from .check_frames import owed_live
from .cue import NEVER
from .excuses import Excuses
from .ledger import Frame, Ledger, View
from .verdict import Verdict
from .wire import MS

TAKES_OVER_WITHIN = 100 * MS
BEGINS_AFTER = 150 * MS  # And then at a keyframe.
Exposure = list[Frame]


def exposures_of(view: View) -> list[list[Exposure]]:
    """Those of each subscription to such a camera, in order."""
    cameras: dict[str, dict[int, Exposure]] = defaultdict(lambda: defaultdict(list))
    for _gop, inside in view.gops_of_any_source:
        for frame in inside if inside[0].camera.paired else []:
            cameras[frame.camera.name][frame.sent.capture].append(frame)
    for by_capture in cameras.values():  # At the end of the show, one source may close a bundle later.
        while by_capture and len(by_capture[last := max(by_capture)]) == 1:
            del by_capture[last]
    subscribed = [[frames for _capture, frames in sorted(cameras[camera].items())
                   if start + BEGINS_AFTER <= frames[0].instant < end] for camera, start, end in view.subscriptions()]
    return [exposures for exposures in subscribed if exposures]


def source_failed(ledger: Ledger, frame: Frame) -> bool:
    """One of its camera's sources began to fail while this exposure was in its encoder."""
    latencies = {machine.name: source.latency for machine in ledger.plan.machines for source in machine.cameras
                 if source.name == frame.camera.name}
    return any(fault.target in latencies and fault.kind not in ("starved", "on_air")
               and abs(frame.sent.capture - fault.start) <= latencies[fault.target] + TAKES_OVER_WITHIN
               for fault in ledger.faults)


def check_hole(ledger: Ledger, view: View, hole: list[Exposure], excuses: Excuses, verdict: Verdict) -> None:
    """Only the start of a source's fault may freeze the picture, and for no longer than a GOP and the takeover."""
    def is_owed(frame: Frame) -> bool:
        return frame.saved_at != NEVER if view.output.complete else bool(owed_live(frame, view, excuses))

    first, camera = hole[0][0], hole[0][0].camera
    if owed := list(itertools.takewhile(lambda frames: any(map(is_owed, frames)), hole)):
        beyond_gop = (len(owed) - camera.gop) * camera.period
        verdict.measure("standby", beyond_gop)
        verdict.expect("standby", source_failed(ledger, first) and beyond_gop <= TAKES_OVER_WITHIN, view.output.name,
                       "missed", len(hole), "exposures from", first,
                       *(gap for frame in hole[0] for gap in view.gaps_naming(frame)))


def check_standby(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    def given(frames: Exposure) -> int:
        return sum(frame in view.released for frame in frames)

    for exposures in exposures_of(view):
        for frames in exposures:
            verdict.expect("standby", given(frames) <= 1, view.output.name, "got both of", *frames)
            superseded = [frame for frame in frames for gap in view.gaps_naming(frame) if gap.reason == "superseded"]
            if len(superseded) > 1:
                verdict.expect("true reasons", False, view.output.name, "calls both superseded:", *frames)
        gop = exposures[0][0].camera.gop  # It may take that long to begin.
        begun = next((place for place, frames in enumerate(exposures[:gop]) if given(frames)), gop)
        for count, stretch in itertools.groupby(exposures[begun:], given):
            if not count:
                check_hole(ledger, view, list(stretch), excuses, verdict)
