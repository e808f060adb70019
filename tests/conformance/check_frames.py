"""Promises that are judged from the frames that encoders sent: what became of each."""
import bisect
from collections import Counter, defaultdict

from .cue import NEVER
from .excuses import LAPSE_DOUBT, Excuses
from .ledger import WINDOW, Frame, Ledger, View
from .paths import SHORTAGE_NOTICED
from .plan import ARBITER, SHORT_DELAY, nanoseconds
from .record import Audit, Filed
from .store_reader import COPIES, lists
from .verdict import Verdict
from .wire import MS, SECOND

# A frame must reach a node 100 ms before it is due. The rest is for the way from the encoder to the node.
AT_A_NODE_BY = 100 * MS
TIMELY_BY = 120 * MS
IF_NOTHING_FAILS = 60 * MS
TAKEN_WITHIN = 200 * MS
STEADY_WITHIN = 5 * MS
LONGEST_FREEZE = 2 * SECOND
OWN_OR_NOBODYS = ("slow_output", "missed")


def check_acknowledged(ledger: Ledger, excuses: Excuses, verdict: Verdict) -> None:
    for gops in ledger.gops.values():
        for gop in gops:
            for frame in gop:
                if frame.camera.spare and frame.sent.at < excuses.spare_may_start() - SECOND:
                    verdict.expect("one owner", frame.taken is None, frame, "went on the air from a second agent")
                elif frame.spooled:
                    recorders = [view for view in ledger.views if view.output.complete]
                    verdict.expect("spooled", any(frame in view.released or view.unsynced(frame) for view in recorders),
                                   frame, "reached no recorder after its agent's death")
                elif frame.saved_at != NEVER:
                    verdict.expect("acknowledged", True)
                    if excuses.lone_node(frame.sent.at, frame.sent.at):
                        verdict.expect("two disks", not excuses.lone_node(frame.sent.at, frame.saved_at),
                                       frame, "was acknowledged by a lone node")
                    if not excuses.source(frame, frame.saved_at) and frame.machine.name not in excuses.paths.shortages:
                        verdict.measure("acknowledged", frame.saved_at - frame.sent.at)
                elif frame.taken and excuses.overflowed(frame):
                    verdict.expect("overflow", excuses.backlog_was_full(gop[0]), frame, "was dropped too soon")
                elif not excuses.died_with_agent(frame) and not excuses.name_not_granted(frame, gop[0]):
                    # A restart takes with it the rest of a bundle, without which its first frames have no numbers.
                    verdict.expect("acknowledged", frame.ready_at == NEVER, frame, "was never acknowledged")


def check_taken_at_once(ledger: Ledger, excuses: Excuses, verdict: Verdict) -> None:
    """Other checks time a frame from its hand-over, so an agent that read slowly would earn itself an excuse."""
    for frame in ledger.frames.values():
        if not excuses.machine(frame.machine.name, frame.sent.at - frame.sent.behind, frame.sent.at):
            verdict.measure("taken at once", frame.sent.behind)
            verdict.expect("taken at once", frame.sent.behind <= TAKEN_WITHIN, frame, "waited", frame.sent.behind)


def check_two_disks(ledger: Ledger, excuses: Excuses, verdict: Verdict) -> None:
    crashes: dict[int, list[Audit]] = defaultdict(list)
    for audit in ledger.everywhere(Audit):
        crashes[audit.at].append(audit)
    for crashed_at, audits in crashes.items():
        for digest, frame in ledger.frames.items():
            if frame.taken is None or frame.saved_at > crashed_at or excuses.past_history(frame, crashed_at):
                continue
            if frame.off_air:  # The protocol has no way to ask for it.
                continue
            holders = [audit.node for audit in audits
                       if lists(audit.held, frame.camera.name, frame.taken.run, frame.taken.position)]
            verdict.expect("two disks", len(holders) >= COPIES, frame, "is held by", holders)
            if ledger.plan.nodes_in_a_rack:
                racks = set(map(ledger.plan.rack_of, holders))
                verdict.expect("two racks", len(racks) >= COPIES, frame, "is held by", holders)
            if ledger.plan.buildings_round_trip:
                verdict.expect("arbiter", ARBITER not in holders, frame, "is held by the arbiter")
            if read := [audit.read[digest] for audit in audits if digest in audit.read]:
                verdict.expect("two disks", read.count(digest) >= COPIES and set(read) <= {0, digest},
                               frame, "was read back as", read)


def check_files(ledger: Ledger, verdict: Verdict) -> None:
    for filed in ledger.everywhere(Filed):
        copies = Counter(filed.frames)
        for digest, frame in ledger.frames.items():
            count = copies.pop((frame.camera.name, digest), 0)
            if count or frame.saved_at != NEVER:
                verdict.expect("in files", count == 1, frame, "was written", count, "times")
        for camera, digest in copies:
            verdict.expect("in files", False, camera, "never sent the bytes with the hash", digest)


def check_least_delay(view: View, verdict: Verdict) -> None:
    for frame, group in view.released.items():
        age = group.at - frame.sent.capture
        verdict.expect("least delay", age >= nanoseconds(view.output.least_delay_s), frame, "was given at age", age)


def check_exactly_once(view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    for frame in view.repeats:
        verdict.expect("exactly once", False, name, "got twice", frame)
    for _gop, inside in view.subscribed_gops:
        for frame in inside:
            released, gaps = (frame in view.released) + (frame in view.late_references), view.gaps_naming(frame)
            if frame.saved_at != NEVER or released:
                verdict.expect("exactly once", released + len(gaps) == 1, name, frame, "released:", released, gaps)
            elif frame.taken and excuses.overflowed(frame):
                told_why = not view.output.complete or any(gap.reason == "agent_overflow" for gap in gaps) or (
                    excuses.past_history(frame, view.reached_at(frame)))
                verdict.expect("overflow", len(gaps) == 1 and told_why, name, frame, "was dropped, and is in", gaps)
            if frame.sent.doubted:
                verdict.expect("no guess", not released, name, "got", frame)


def goes_to_decoder_only(ledger: Ledger, view: View, reference: Frame) -> bool:
    """The other source has its place, so it is only fed to the decoder. `watch` does not print what is fed."""
    return reference.camera.paired and [gap.reason for gap in view.gaps_naming(reference)] == ["superseded"] and (
        not view.output.plain or any(reference in ledger.frames_of(group.fed) for group in view.groups if group.fed))


def check_decodable(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    """B-frames go out before their reference, so a fault of the output or of its link, or a drop, can part them."""
    ends = {(camera, end) for camera, _start, end in view.subscriptions()}
    for camera in {camera for camera, _end in ends}:
        for gop in ledger.gops.get(camera, []):
            hole = None
            for frame in gop:
                if frame not in view.released:
                    hole = hole or frame
                elif hole and hole.sent.capture > frame.sent.capture and (
                        excuses.output(view, view.released[frame].at, view.lost_at(hole))
                        or goes_to_decoder_only(ledger, view, hole)
                        or any(name == camera and frame.instant < end <= hole.instant + hole.doubt
                               for name, end in ends)):
                    continue
                else:
                    verdict.expect("decodable", hole is None, view.output.name, "got", frame, "without", hole)


def owed(view: View) -> list[Frame]:
    """The subscribed frames with no earlier hole in their GOP. A hole is judged once, where it begins."""
    frames = []
    for gop, inside in view.subscribed_gops:
        for frame in gop:
            if frame in inside and not frame.sent.doubted:
                frames.append(frame)
            if not view.was_given(frame):
                break
    return frames


def acknowledged_in_time(frame: Frame, due: int) -> bool:
    return not frame.saved_apart and frame.saved_at <= due - frame.camera.b_frames * frame.camera.period - AT_A_NODE_BY


def owed_live(frame: Frame, view: View, excuses: Excuses) -> str | None:
    """The promise by which a live output must get this frame, if any does."""
    capture, camera, due = frame.sent.capture, frame.camera, view.due(frame)
    earliest_due, latest_due = due - camera.b_frames * camera.period, due + WINDOW // 2
    group_at = view.released[frame].at if frame in view.released else due
    if frame.taken is None or excuses.output(view, earliest_due, max(latest_due, group_at)):
        return None
    if excuses.stopped_while_waiting(view, frame):
        return None
    # An automatic delay must leave time for every steady camera that the greatest delay would.
    if view.output.auto_delay and frame.ready_at - capture <= camera.latency + STEADY_WITHIN:
        earliest_due += capture + view.output.delay - due
    waited = excuses.waited_for_cores(frame, latest_due)
    paths, output, excuses = excuses.paths, view.output, excuses.planned
    if paths.no_room(output.name, frame, latest_due):
        return None
    way_out = output.round_trip + paths.hold_up(output, capture, latest_due)
    way_in = frame.machine.round_trip + paths.hold_up(frame.machine, capture, latest_due)
    margin = earliest_due - frame.ready_at - way_in - way_out - waited
    if excuses.machine_kept(frame, view, latest_due) or paths.no_room(frame.machine.name, frame, latest_due):
        # Whatever befell its machine, an early acknowledgement proves that it reached a node in time.
        proven = acknowledged_in_time(frame, due - way_out - waited) and not view.unsynced(frame)
        return "timely" if proven and not excuses.outage(capture, latest_due) else None
    if excuses.outage(capture, latest_due):
        return "no majority" if margin >= TIMELY_BY and excuses.lone_node(capture, latest_due) else None
    if any(paths.too_small(name, capture, latest_due) for name in (frame.machine.name, output.name)):
        return "small links" if margin >= TIMELY_BY else None
    if output.at_site:
        return "behind relays" if margin >= max(TIMELY_BY, excuses.relay_change(output, capture, latest_due)) else None
    if output.delay <= SHORT_DELAY:
        return "short delay" if margin >= IF_NOTHING_FAILS else None
    if frame.machine.loss or output.own_host or way_in > frame.machine.round_trip:
        return "ordinary paths" if margin >= TIMELY_BY else None
    if margin >= TIMELY_BY:
        return "timely"
    fixed_and_calm = not view.output.auto_delay and not excuses.any_node(capture, latest_due)
    return "nothing fails" if margin >= IF_NOTHING_FAILS and fixed_and_calm else None


def check_timely(view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    shown: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for group in view.groups:
        for camera in [released.camera for released in group.frames] + group.dropped:
            shown[camera].append((group.instant, group.at))
    for frame in owed(view):
        if not (promise := owed_live(frame, view, excuses)):
            continue
        due = view.due(frame)
        verdict.expect(promise, frame in view.released, name, "did not get", frame, *view.gaps_naming(frame))
        pictures = shown[frame.camera.name]
        place = bisect.bisect(pictures, (frame.instant, 0))
        freeze = (pictures[place][1] if place < len(pictures) else view.groups[-1].at) - due
        promise = "plain" if view.output.plain else "failover"
        verdict.measure(promise, freeze)
        verdict.expect(promise, freeze <= LONGEST_FREEZE, name, "froze at", frame)


def check_marked_late(view: View, excuses: Excuses, verdict: Verdict) -> None:
    marks: dict[str, list[int]] = defaultdict(list)
    for group in view.groups:
        for camera in group.late:
            marks[camera].append(group.instant)
            if camera in group.blind:
                verdict.expect("marked late", False, view.output.name, "calls", camera, "both blind and late")
        if excuses.relay_change(view.output, group.at, group.at):  # It hears no node until the other relay answers.
            for camera in group.blind:
                marks[camera].append(group.instant)
    # The first group without a camera cannot mark it, so the mark of the group before lasts until then.
    for before, after in zip(view.groups, view.groups[1:]):
        for camera in set(after.dropped).intersection(before.late):
            bisect.insort(marks[camera], after.instant)
    for _gop, inside in view.subscribed_gops:
        for frame in inside:
            due, instants = frame.sent.capture + view.output.delay + WINDOW, marks[frame.camera.name]
            if frame.taken and frame.sent.at > due and not (
                    excuses.outage(frame.sent.capture, due) or excuses.output(view, view.due(frame), due)
                    or excuses.stopped_while_waiting(view, frame)
                    or excuses.paths.disturbed(view.output.name, view.due(frame), due)):
                last = frame.instant + frame.camera.period + WINDOW
                marked = bisect.bisect(instants, last) > bisect.bisect(instants, frame.instant - WINDOW)
                verdict.expect("marked late", marked, view.output.name, "has no mark for", frame)


def is_false(reason: str, frame: Frame, gop: list[Frame], view: View, excuses: Excuses) -> bool:
    capture, due = frame.sent.capture, view.due(frame)
    missed_at = max(due, view.lost_at(frame))
    if reason in ("late", "source_ended"):
        return acknowledged_in_time(frame, due) and not excuses.outage(capture, missed_at)
    if reason == "slow_output":
        if acknowledged_in_time(frame, due):
            return False
        # A gateway cannot tell a client that does not ask for groups from one whose link holds them back.
        name, until = view.output.name, missed_at + LAPSE_DOUBT
        held_back = view.output.plain and (view.output.loss or excuses.paths.disturbed(name, capture, until))
        return frame.sent.at > due + WINDOW or not (held_back or excuses.output(view, capture, until))
    if reason == "shed":  # Its camera may have been left out since its GOP began.
        since = gop[0].sent.capture
        return not (excuses.paths.too_small(view.output.name, since, missed_at)
                    or excuses.output(view, since, missed_at) or excuses.outage(since, missed_at))
    if reason == "expired":
        return not excuses.past_history(frame, view.reached_at(frame))
    if reason == "lost":
        return frame.saved_at <= due and not (
            excuses.outage(capture, missed_at) or excuses.output(view, capture, missed_at))
    if reason == "missed":
        plainly_late = frame.sent.at > due + LAPSE_DOUBT
        heard_of_by = frame.sent.at + AT_A_NODE_BY
        return view.output.complete or (plainly_late and not excuses.any_trouble(view, frame, heard_of_by))
    if reason == "unavailable":
        return not excuses.any_node(capture, missed_at)
    if reason == "superseded":
        return not excuses.has_two_sources(frame.camera.name)
    if reason == "awaiting_keyframe":
        return all(map(view.was_given, gop[:gop.index(frame)]))
    if reason == "unsynced":
        return frame.aligned and not excuses.unsettled(capture, due)
    return reason == "agent_overflow" and frame.saved_at != NEVER


def check_reasons(view: View, excuses: Excuses, verdict: Verdict) -> None:
    """A gap tells an engineer where to look, so it must not blame a party that was not at fault."""
    for gop, inside in view.subscribed_gops:
        for frame in inside:
            gaps = view.gaps_naming(frame)
            if not gaps or frame in view.released:
                continue
            if gaps[0].reason in OWN_OR_NOBODYS and not view.output.complete and owed_live(frame, view, excuses):
                continue  # Its loss is a breach already.
            for gap in gaps:
                verdict.expect("true reasons", not is_false(gap.reason, frame, gop, view, excuses),
                               view.output.name, gap, "names", frame)


def check_whole_cameras_go(view: View, excuses: Excuses, verdict: Verdict) -> None:
    """A link that is too small must not make the cameras that it leaves out come and go, or blame their source."""
    if not (shortage := excuses.paths.shortages.get(view.output.name)) or not shortage.too_small:
        return
    on_air: dict[str, list[bool]] = defaultdict(list)
    for gop, _inside in view.subscribed_gops:
        for frame in gop:
            settled = shortage.start + SHORTAGE_NOTICED <= frame.sent.capture and view.due(frame) <= shortage.end
            if not settled or not acknowledged_in_time(frame, view.due(frame) - shortage.keyframes_cross):
                continue
            reasons = {gap.reason for gap in view.gaps_naming(frame)}
            if frame in view.released or "shed" in reasons:
                on_air[frame.camera.name].append(frame in view.released)
            if frame.sent.key and frame.aligned and frame not in view.released:
                verdict.expect("shed", reasons == {"shed"} or excuses.output(view, view.due(frame), view.due(frame)),
                               view.output.name, "was told", reasons, "of", frame)
    for camera, states in on_air.items():
        losses = sum(before and not after for before, after in zip(states, states[1:]))
        verdict.expect("shed", losses <= 1, view.output.name, "lost", camera, losses, "times")


def check_recorded(view: View, excuses: Excuses, verdict: Verdict) -> None:
    for frame in owed(view):
        gaps = view.gaps_naming(frame)
        if frame.camera.paired:  # One frame of each exposure is owed.
            continue
        reasons = [gap.reason for gap in gaps]
        if reasons == ["expired"]:
            verdict.expect("expired", excuses.past_history(frame, view.reached_at(frame)), view.output.name, frame)
        elif reasons == ["unavailable"] and excuses.past_history(frame, reached := view.reached_at(frame)):
            # Only a node that is away just then may still have it.
            verdict.expect("recorded", excuses.any_node(reached - 5 * SECOND, reached), view.output.name, frame, *gaps)
        elif frame.saved_at != NEVER and not (view.unsynced(frame) and excuses.clock(frame, frame.sent.at)):
            verdict.expect("recorded", frame in view.released, view.output.name, "did not get", frame, *gaps)
