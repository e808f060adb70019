"""Promises that can be judged from the groups that outputs got."""
from collections import defaultdict

from .excuses import CLUSTER_RECOVERS, Excuses, Spans
from .ledger import WINDOW, Frame, Ledger, View, of_kind
from .plan import nanoseconds
from .record import Asked, Gap, Group, Moved
from .verdict import Verdict
from .wire import MS, SECOND

MOST_AGE = 1500 * MS
# Half a window, the agent's and the output's clock bounds, and what a plain client's node allows for the wire.
MOST_EARLY = 12 * MS
MOST_GROUPS_A_PERIOD = 4
LONGEST_FOUR_WINDOW_PERIOD = 21 * MS
LONGEST_BUFFER = 5 * SECOND  # With a stall.
HEED_WITHIN = 2 * SECOND
RESUME_WITHIN = 2 * SECOND
WAIT_FOR_A_DOUBT = 3 * SECOND


def check_contents(ledger: Ledger, view: View, verdict: Verdict) -> None:
    name = view.output.name
    for group in view.groups:
        for released in (*group.frames, *group.fed, *group.unaligned, *group.late_references):
            frame = ledger.frames.get(released.hash)
            taken = frame and (frame.taken or (frame.off_air if view.output.complete else None))
            sent_as = frame and taken and (frame.camera.name, taken.run, taken.seq)
            verdict.expect("exact", sent_as == released[:3], name, released, "was sent as", sent_as)
        for released in group.frames:
            if released.camera in group.late:
                verdict.expect("marked late", False, name, "has", released, "and marks its camera late")
        if captures := [frame.sent.capture for frame in ledger.frames_of(group.frames)]:
            spread = max(captures) - min(captures)
            verdict.measure("aligned", spread)
            verdict.expect("aligned", spread <= WINDOW, name, "group", group.number, "spans", spread)


def check_order(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    capture = 0  # Of the latest group with a frame.
    for before, after in zip(view.groups, view.groups[1:]):
        capture = next((frame.sent.capture for frame in ledger.frames_of(after.frames[:1])), capture)
        in_era = after.era >= before.era or excuses.two_halves(capture)
        verdict.expect("ordered", after.instant > before.instant and after.number == before.number + 1 and in_era,
                       name, before[:4], "then", after[:4])
    reached = 0
    for group in view.groups:
        if captures := [frame.sent.capture for frame in ledger.frames_of(group.frames)]:
            if (back := reached - min(captures)) > WINDOW:
                verdict.expect("ordered", False, name, "group", group.number, "goes back", back, "in true time")
            reached = max(captures)
    latest: dict[str, Frame] = {}
    for frame in view.released:
        previous = latest.get(frame.camera.name)
        if previous and previous.sent.capture >= frame.sent.capture:
            verdict.expect("ordered", False, name, "got", frame, "after", previous)
        latest[frame.camera.name] = frame


def check_age(view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    for frame, group in view.released.items():
        age = group.at - frame.sent.capture
        if age > MOST_AGE and excuses.held_up(view, view.due(frame), group.at):
            continue
        verdict.measure("on time", age)
        verdict.expect("on time", age <= MOST_AGE, name, "got", frame, "at age", age)
        early = view.due(frame) - group.at
        verdict.measure("no shift", early)
        if early > MOST_EARLY:
            verdict.expect("no shift", False, name, "got", frame, "early by", early)


def check_moves(view: View, excuses: Excuses, verdict: Verdict) -> None:
    for move in of_kind(Moved, view.rows)[1:]:
        if not excuses.own_process(view, move.since, move.at) and not excuses.outage(move.since, move.at):
            verdict.measure("moves", move.at - move.since)
            verdict.expect("moves", move.at - move.since <= RESUME_WITHIN, view.output.name, move)


def starts_of_doubts(view: View) -> set[Gap]:
    """The gaps that name the first frame of which an encoder is unsure."""
    keyframes = [gop[0] for gop, _inside in view.subscribed_gops]
    return {gap for before, after in zip(keyframes, keyframes[1:]) if after.sent.doubted and not before.sent.doubted
            for gap in view.gaps_naming(after)}


def check_recorder_pace(view: View, excuses: Excuses, verdict: Verdict) -> None:
    """A recorder may wait for a camera, but not for a node."""
    doubts = starts_of_doubts(view)
    for before, after in zip(view.groups, view.groups[1:]):
        pause = after.at - before.at
        if not excuses.planned.any_node(before.at, after.at) or excuses.outage(before.at, after.at):
            continue
        if doubts.intersection(before.gaps) and pause <= WAIT_FOR_A_DOUBT:
            continue
        if not excuses.output(view, before.at, after.at) and not excuses.any_camera(before.at, after.at):
            verdict.measure("recorders go on", pause)
            verdict.expect("recorders go on", pause <= RESUME_WITHIN, view.output.name, "paused from", before.at)


def check_subscriptions(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    """Without this, an output could meet the other promises by leaving cameras out."""
    name, changes = view.output.name, [group for group in view.groups if group.added or group.dropped]
    requests = of_kind(Asked, view.rows)
    first_capture = min(frame.sent.capture for frame in ledger.frames.values())
    verdict.expect("subscriptions", bool(requests), name, "never started")
    for request in requests:
        for camera in request.add + request.drop:
            answer = next((group for group in changes if group.at >= request.at
                           and camera in (group.added if camera in request.add else group.dropped)), None)
            heeded_at = (answer.at if answer else view.groups[-1].at if view.groups else 2 * request.at)
            if answer and view.output.complete:
                first = next((frame for gop in ledger.gops.get(camera, []) for frame in gop
                              if frame.instant >= answer.instant), None)
                heeded_at = first.sent.capture + nanoseconds(view.output.rewind_s) if first else heeded_at
            wait = heeded_at - max(request.at, first_capture)
            since = max(request.at, heeded_at - HEED_WITHIN)  # An earlier fault leaves time enough.
            if answer and view.output.complete:
                since = request.at
            if not excuses.outage(since, heeded_at) and not excuses.output(view, since, heeded_at):
                verdict.measure("subscriptions", wait)
                verdict.expect("subscriptions", wait <= HEED_WITHIN, name, "waited", wait, "for", camera)
    for group in changes:
        for camera in group.dropped:
            verdict.expect("subscriptions", any(camera in request.drop for request in requests), name, "lost", camera)


def one_group_for_each_frame(ledger: Ledger, verdict: Verdict) -> dict[Frame, Group]:
    groups: dict[Frame, Group] = {}
    for view in ledger.views:
        for frame, group in view.released.items():
            verdict.expect("no shift", groups.setdefault(frame, group).instant == group.instant,
                           frame, "has two instants")
    blackouts = Spans([(fault.start - LONGEST_BUFFER, fault.end + CLUSTER_RECOVERS)
                       for fault in ledger.faults if fault.kind == "blackout"])
    in_order = sorted(groups, key=lambda frame: frame.sent.capture)
    for before, after in zip(in_order, in_order[1:]):
        jump = groups[after].instant - groups[before].instant - (after.sent.capture - before.sent.capture)
        if abs(jump) > WINDOW and (groups[before].era == groups[after].era
                                   or not blackouts.touch(before.sent.capture, after.sent.capture)):
            verdict.expect("no shift", False, "instants jump by", jump, "from", before, "to", after)
    return groups


def check_grouping(groups: dict[Frame, Group], excuses: Excuses, verdict: Verdict) -> None:
    exposures: dict[int, dict[int, Frame]] = defaultdict(dict)
    instants: dict[tuple[int, int], set[int]] = defaultdict(set)
    for frame, group in groups.items():
        if not excuses.clock(frame, frame.sent.at) and not excuses.unsettled(frame.sent.capture, frame.sent.at):
            if frame.camera.genlocked:
                exposures[frame.sent.capture][group.instant] = frame
            if not frame.machine.round_trip:
                instants[frame.camera.rate].add(group.instant)
    for by_instant in exposures.values():
        verdict.expect("genlock", len(by_instant) == 1, *(f"{frame} at {at};" for at, frame in by_instant.items()))
    for (frames, seconds), taken in instants.items():
        period = seconds * SECOND // frames
        most = MOST_GROUPS_A_PERIOD * -(-period // LONGEST_FOUR_WINDOW_PERIOD)
        in_order = sorted(taken)
        for first, one_too_many in zip(in_order, in_order[most:]):
            verdict.expect("four groups", one_too_many - first > period - MS, f"{frames}/{seconds} fps from", first)
