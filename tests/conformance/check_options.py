"""What an output's options promise: an automatic delay, decode order, an instant picture, unaligned frames,
and late references."""
from .check_frames import owed, owed_live
from .check_groups import MOST_AGE
from .cue import NEVER
from .excuses import Excuses
from .ledger import WINDOW, Frame, Ledger, View, of_kind
from .record import LookedUp
from .verdict import Verdict
from .wire import MS, SECOND

MOST_SLEW_PERCENT = 2
SAMPLES_APART = (1, 4, 20)
HAND_OVER_JITTER = 8 * MS
MOST_SPARE_DELAY = 250 * MS  # No page gives this. A failure needs 100 ms of it.
ANSWER_WITHIN = 3 * SECOND
LATEST_REFERENCE = 200 * MS
REFERENCE_TRAVELS = 60 * MS


def check_auto_delay(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    delays = [(time, delay) for time, delay in view.delays if not excuses.output(view, time + delay, time + delay)
              and not excuses.outage(time, time + delay)]
    for (before, was), (after, delay) in [pair for apart in SAMPLES_APART for pair in zip(delays, delays[apart:])]:
        verdict.expect("auto delay", abs(delay - was) <= (after - before) * MOST_SLEW_PERCENT // 100 + HAND_OVER_JITTER,
                       name, "went from", was, "to", delay, "at", after)
    slowest = max(camera.latency for camera in ledger.plan.cameras()
                  if camera.name in view.output.cameras and camera.latency < view.output.delay)
    spare = min(delay for _time, delay in view.delays) - slowest
    verdict.measure("auto delay", spare)
    verdict.expect("auto delay", spare <= MOST_SPARE_DELAY, name, "stayed", spare, "behind its slowest camera")


def check_decode_order(ledger: Ledger, view: View, verdict: Verdict) -> None:
    """Nothing excuses a feed that cannot be decoded, nor a member that the decoder has not been given."""
    name = view.output.name
    before = {frame: earlier for gops in ledger.gops.values() for gop in gops for earlier, frame in zip(gop, gop[1:])}
    latest: dict[str, Frame] = {}
    fed: set[Frame] = set()
    for group in view.groups:
        for camera in group.dropped:
            if latest.pop(camera, None):
                fed = {frame for frame in fed if frame.camera.name != camera}
        for frame in ledger.frames_of(group.fed):
            last = latest.get(frame.camera.name)
            follows = (last is None or last.sent.at < frame.sent.at) if frame.sent.key else last is before[frame]
            verdict.expect("decode order", follows, name, "was fed", frame, "after", last)
            latest[frame.camera.name] = frame
            fed.add(frame)
        for frame in ledger.frames_of([*group.frames, *group.late_references]):
            verdict.expect("decode order", frame in fed, name, "got", frame, "before its decoder did")


def check_late_references(view: View, excuses: Excuses, verdict: Verdict) -> None:
    """A frame that just misses its group is given if the output asks for that, and no other is."""
    output = view.output
    limit = min(LATEST_REFERENCE, (MOST_AGE - output.delay) // 2)
    for frame, group in view.late_references.items():
        due = view.due(frame)
        is_fit = output.late_references and frame.camera.gop > 1 and frame.sent.at <= due + limit + WINDOW
        is_fresh = group.at - frame.sent.capture <= MOST_AGE or excuses.held_up(view, due, group.at)
        verdict.expect("late references", is_fit and is_fresh and group.instant > frame.instant - frame.doubt,
                       output.name, "got", frame, "at", group.at)
    for frame in owed(view) if output.late_references else ():
        due = view.due(frame)
        latest = due - frame.camera.b_frames * frame.camera.period + limit
        if (frame.taken and frame.camera.gop > 1 and due < frame.ready_at <= latest - REFERENCE_TRAVELS
                and not excuses.any_trouble(view, frame, latest)):
            verdict.expect("late references", view.was_given(frame), output.name, "did not get", frame,
                           *view.gaps_naming(frame))


def check_instant_picture(view: View, excuses: Excuses, verdict: Verdict) -> None:
    for gop, (first, *_rest) in view.subscribed_gops:
        earlier = gop[:gop.index(first)]
        if earlier and not any(frame.sent.doubted or not frame.taken or excuses.source(frame, frame.sent.at)
                               for frame in earlier) and owed_live(first, view, excuses) == "timely":
            verdict.expect("instant picture", first in view.released, view.output.name, "did not start with", first)


def check_unaligned(ledger: Ledger, view: View, verdict: Verdict) -> None:
    name = view.output.name
    kept: set[Frame] = set()
    for group in view.groups:
        for frame in ledger.frames_of(group.unaligned):
            verdict.expect("unaligned", frame not in kept and any(gap in group.gaps for gap in view.gaps_naming(frame)),
                           name, "got", frame, "twice, or apart from its gap")
            kept.add(frame)
    for _gop, inside in view.subscribed_gops:
        for frame in inside:
            if frame.saved_at != NEVER and frame not in view.released:
                verdict.expect("unaligned", frame in kept, name, "lacks", frame, *view.gaps_naming(frame))


def check_lookups(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    answers = {answer[:3]: answer for answer in of_kind(LookedUp, view.rows)}
    by_name = {(frame.camera.name, frame.taken.run, frame.taken.seq): frame
               for frame in ledger.frames.values() if frame.taken}
    for asked, answer in answers.items():
        frame = by_name.get(asked)
        if answer.hash or (frame and frame.saved_at < answer.asked_at
                           and not excuses.outage(answer.asked_at, answer.asked_at + ANSWER_WITHIN)):
            verdict.expect("by number", bool(frame and frame.sent.hash == answer.hash), name, answer, "for", frame)
    for group in view.groups:
        for gap in group.gaps:
            if gap.reason == "unsynced" and group.at < view.groups[-1].at - ANSWER_WITHIN:
                verdict.expect("by number", gap[:3] in answers, name, "had no answer for", gap)
