"""Promises about the nodes themselves: eras, repair, memory, and what they refuse."""
from .cue import NEVER
from .excuses import HARMLESS, Excuses
from .ledger import Ledger, View
from .plan import SEATS
from .record import Carried, Expelled, Peak, Ready, Repaired, Trial
from .store_reader import lists
from .verdict import Verdict
from .wire import MS, SECOND

REPAIR_LIMIT = 30 * SECOND
DOUBTS_LAST = 81 * SECOND
HANDOVERS_TO_BRANCH = 3  # The remote machine has no room for more.
BRANCHES_WITHIN = 8 * SECOND
BEGIN_AN_ERA = ("blackout", "promote", "usurp")
REVOCATION_SPREADS = SECOND
ENCODER_HEARS = 200 * MS
MOST_ON_A_LINE = 1.5  # Times its cameras.
MOST_NODE_BYTES = 600_000_000


def many_handovers(ledger: Ledger, since: int, at: int) -> bool:
    """Their doubts add up, until an era branches. Its instants must not jump, and it excuses no loss."""
    starts = [fault.start for fault in ledger.faults if fault.target in SEATS
              and fault.kind not in (*HARMLESS, "starved") and max(since, at - DOUBTS_LAST) <= fault.start <= at]
    nodes_are_apart = ledger.plan.node_round_trip > 0 or ledger.plan.name == "across"
    return nodes_are_apart and len(starts) >= HANDOVERS_TO_BRANCH and at - max(starts) <= BRANCHES_WITHIN


def check_eras(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    name = view.output.name
    for group in view.groups:
        for released in group.frames:
            if released.stamps and (frame := ledger.frames.get(released.hash)):
                era, instant, tick = released.stamps
                # A new era's beat changes phase as it settles, which stretches one period.
                reach = frame.camera.period * (2 if excuses.unsettled(frame.sent.capture, frame.sent.at) else 1)
                verdict.expect("stamps", (era, instant) == (group.era, group.instant) and 0 <= instant - tick <= reach,
                               name, "has", released, "in", group[:4])
    if view.output.complete:
        return
    changed_at = 0
    for before, after in zip(view.groups, view.groups[1:]):
        if after.era != before.era:
            branched = after.era > before.era and many_handovers(ledger, changed_at, after.at)
            in_outage = excuses.outage(before.at - view.output.delay, after.at - view.output.delay)
            verdict.expect("eras", in_outage or branched, name, "changed era at", after.at)
            changed_at = after.at
    for fault in [fault for fault in ledger.faults if fault.kind in BEGIN_AN_ERA]:
        eras = [group.era for group in view.groups if group.at < fault.start]
        then = min((other.start for other in ledger.faults if other.kind in BEGIN_AN_ERA and other.start > fault.end),
                   default=NEVER)
        later = max((group.era for group in view.groups if group.at < then), default=0)
        verdict.expect("eras", not eras or later > eras[-1], name, "stayed in its era after a", fault.kind)


def check_expelled(ledger: Ledger, verdict: Verdict) -> None:
    for node in ledger.everywhere(Expelled):
        for frame in ledger.frames.values():
            if frame.taken and frame.sent.at > node.revoked_at + REVOCATION_SPREADS:
                held = lists(node.held, frame.camera.name, frame.taken.run, frame.taken.position)
                verdict.expect("shut out", not held, node.node, "got", frame, "after its key was revoked")


def check_finish(ledger: Ledger, verdict: Verdict) -> None:
    for finish in [fault for fault in ledger.faults if fault.kind == "finish"]:
        for machine, acknowledgements in ledger.ack_times.items():
            verdict.expect("safe", acknowledgements[-1] <= finish.end + ENCODER_HEARS,
                           "finish returned before the frames of", machine, "were saved")


def check_nodes(ledger: Ledger, verdict: Verdict) -> None:
    check_expelled(ledger, verdict)
    check_finish(ledger, verdict)
    for carried in ledger.everywhere(Carried):
        need = sum(camera.mbps for camera in ledger.plan.cameras()) * 1e6 / 8 * ledger.plan.duration_s
        verdict.measure("one copy", round(100 * carried.size / need))
        verdict.expect("one copy", carried.size <= MOST_ON_A_LINE * need, carried, "for cameras of", need)
    for ready in ledger.everywhere(Ready):
        verdict.measure("ready", ready.at - ready.since)
        verdict.expect("ready", ready.at - ready.since <= REPAIR_LIMIT, ready)
    for repair in ledger.everywhere(Repaired):
        verdict.measure("repaired", repair.at - repair.since)
        verdict.expect("repaired", repair.at - repair.since <= REPAIR_LIMIT, repair)
    for peak in ledger.everywhere(Peak):
        verdict.measure("memory", peak.size)
        verdict.expect("memory", peak.size <= MOST_NODE_BYTES, peak)
    for trial in ledger.everywhere(Trial):
        verdict.expect(trial.promise, trial.passed, "wrong answer to", trial.what)
    for fault in ledger.faults:
        if fault.kind != "starved":
            verdict.expect("no crash", fault.kind != "crashed", fault.target, "ended by itself at", fault.start)
