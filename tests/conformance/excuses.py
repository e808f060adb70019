"""The only things that excuse a missed promise, as README.md lists them. One node's fault is not one."""
import bisect
import itertools
from collections import defaultdict

from .cue import NEVER
from .ledger import FORGETFUL, SPOOLED_WITHIN, Frame, Ledger, View, of_kind
from .paths import CUTS, Paths, is_brief_outage
from .plan import GATEWAYS, LOCAL_GATEWAY, NETWORKS, RECORD, RELAYS, Machine, Output
from .record import Fault, Moved
from .starvation import EVERYTHING
from .wire import MS, SECOND

MACHINE_RECOVERS = 5 * SECOND
OUTPUT_RECOVERS = 2 * SECOND
NODE_RECOVERS = 3 * SECOND
CLUSTER_RECOVERS = 10 * SECOND  # Until a new era's beats have settled.
RESUMES_WITHIN = 2 * SECOND
# An output cannot tell more closely when its link stopped.
LAPSE_DOUBT = 200 * MS
STALL = 500 * MS
LONGEST_WAIT = 10 * SECOND  # For a core.
# Frames travel to an output this long before they are due.
LEAD = 250 * MS
# A group that comes this long after it was due is still fit to use.
SHELF_LIFE = 90 * MS
RELAY_CHANGE = 150 * MS
RELAY_CHANGE_ROUND_TRIPS = 6
HARMLESS = ("bad_input", "copy_disk", "join", "crashed", "wipe", "promote", "revoke", "renew_each", "finish", "upgrade",
            "old_recording", "narrow", "cap", "shallow", "renew_racks", "roll", "churn", "on_air", "peek", "pack_up",
            "await_refill", "await_ready")
OF_THE_CLUSTER = ("blackout", "usurp")
STAYS_READY = ("pause", "cut", "deafen", "mute", "isolate", "throttle")
Span = tuple[int, int]


class Spans:
    def __init__(self, spans: list[Span]) -> None:
        spans = sorted(spans)
        self._starts = [start for start, _end in spans]
        self._ends: list[int] = list(itertools.accumulate((end for _start, end in spans), max))

    def touch(self, start: int, end: int) -> bool:
        count = bisect.bisect(self._starts, end)
        return count > 0 and self._ends[count - 1] >= start


class Excuses:
    """With `starvation` off, only planned faults count."""

    def __init__(self, ledger: Ledger, starvation: bool) -> None:
        self._faults: dict[str, list[Fault]] = defaultdict(list)
        for fault in ledger.faults:
            if fault.kind in HARMLESS or is_brief_outage(fault, ledger):
                continue
            if starvation or fault.kind != "starved":
                self._faults[fault.target].append(fault._replace(end=NEVER) if fault.kind == "destroy" else fault)
        plan = ledger.plan
        self._ledger = ledger
        self.paths = Paths(ledger)
        self.planned = Excuses(ledger, starvation=False) if starvation else self
        clients = {machine.name for machine in plan.machines} | {output.name for output in plan.outputs}
        others = {*clients, *GATEWAYS, *NETWORKS, *RELAYS, RECORD, EVERYTHING}
        nodes = [name for name in self._faults if name not in others]  # A whole rack counts as one.
        self._waits = {machine.name: sorted((fault.end, fault.start) for name in (machine.name, *nodes, EVERYTHING)
                                            for fault in self._faults[name] if fault.kind == "starved")
                       for machine in plan.machines}
        self._outages = Spans(self._find_outages(nodes, settled=False))
        self._unsettled = Spans(self._find_outages(nodes, settled=True))
        self._node_faults = Spans([span for name in (*nodes, *NETWORKS) for span in self._spans(name, NODE_RECOVERS)])
        self._relay_faults = Spans([span for relay in RELAYS for span in self._spans(relay, OUTPUT_RECOVERS)])
        self._lone_spans = self._find_lone_spans(nodes)
        self._machines = {machine.name: Spans(self._spans(machine.name, MACHINE_RECOVERS)) for machine in plan.machines}
        # A new agent holds frames up until its clock has locked.
        self._resuming = {machine.name: Spans(self._spans(machine.name, RESUMES_WITHIN) + self._spans(
            machine.name, MACHINE_RECOVERS, but=STAYS_READY)) for machine in plan.machines}
        self._processes = {output.name: Spans(self._spans(output.name, OUTPUT_RECOVERS)) for output in plan.outputs}
        self._clocks = {machine.name: Spans(self._clock_spans(machine)) for machine in plan.machines}
        self._outputs = {output.name: Spans([(0, NEVER)] if output.nap else self._spans(output.name, OUTPUT_RECOVERS)
                                            + self._gateway_spans(output)) for output in plan.outputs}
        self._stopped = {output.name: Spans(self._spans(output.name, 0)) for output in plan.outputs}
        self._cameras = Spans(self._find_silences(ledger) + [
            span for machine in plan.machines for span in self._spans(machine.name, MACHINE_RECOVERS)])

    def _clock_spans(self, machine: Machine) -> list[Span]:
        """A clock coasts through a cut of a minute, unless its agent is new, or so far away that it has no room to."""
        faults = self._faults[machine.name]
        spans = self._spans(machine.name, MACHINE_RECOVERS, but=(*CUTS, "throttle"))
        for cut in [fault for fault in faults if fault.kind in CUTS]:
            starts = [cut.start] if machine.round_trip else [
                death.start for death in faults
                if death.kind in FORGETFUL and death.start <= cut.end and cut.start <= death.end + MACHINE_RECOVERS]
            spans += [(start, cut.end + MACHINE_RECOVERS) for start in starts]
        return spans

    def _gateway_spans(self, output: Output) -> list[Span]:
        """A client with one gateway shares its faults. One that can move has only the time to leave its own."""
        if output.at_site:
            return [(fault.start, fault.end) for relay in RELAYS for fault in self._faults[relay]
                    if fault.kind == "starved"]
        if not output.remote:
            return self._spans(LOCAL_GATEWAY, OUTPUT_RECOVERS) if output.plain else []
        moves = of_kind(Moved, self._ledger.rows.get(output.name, []))
        stays = [(move.gateway, move.since, left_at)
                 for move, left_at in zip(moves, [*(later.at for later in moves[1:]), NEVER])]
        return [(fault.start, fault.end if fault.kind == "starved" else fault.start + OUTPUT_RECOVERS)
                for gateway, since, left_at in stays for fault in self._faults[gateway]
                if since <= fault.start <= left_at]

    @staticmethod
    def _find_silences(ledger: Ledger) -> list[Span]:
        """When an encoder stalled, started over, or had not yet begun."""
        spans = []
        for gops in ledger.gops.values():
            sent = [frame.sent for gop in gops for frame in gop]
            spans += [(0, sent[0].at), (sent[-1].at, NEVER)]
            spans += [(before.at, after.at + MACHINE_RECOVERS * (after.life != before.life))
                      for before, after in zip(sent, sent[1:])
                      if after.at - before.at > STALL or after.life != before.life]
        return spans

    def _spans(self, target: str, recovery: int, but: tuple[str, ...] = ()) -> list[Span]:
        """A starved process has nothing to recover: it only waited."""
        return [(fault.start, fault.end + (0 if fault.kind == "starved" else recovery))
                for fault in self._faults[target] + self._faults[EVERYTHING] if fault.kind not in but]

    def _find_outages(self, nodes: list[str], settled: bool) -> list[Span]:
        """Frames must flow 2 s after enough nodes are ready again. Beats take longer to be `settled`."""
        def down_until(fault: Fault) -> int:
            return fault.end + (0 if fault.kind == "starved" else NODE_RECOVERS)

        def ready_at(fault: Fault) -> int:
            return fault.end if fault.kind in STAYS_READY else down_until(fault)

        faults = [fault for node in nodes for fault in self._faults[node]]
        recovery = CLUSTER_RECOVERS if settled else RESUMES_WITHIN
        outages = [(fault.start, down_until(fault) + recovery * (fault.kind == "blackout"))
                   for fault in faults if fault.kind in OF_THE_CLUSTER]
        for pair in itertools.combinations(faults, 2):
            start, end = max(fault.start for fault in pair), min(map(down_until, pair))
            if pair[0].target == pair[1].target or start > end:
                continue
            if any(fault.kind == "starved" for fault in pair):
                outages.append((start, end))
            else:
                outages.append((start, (end if settled else max(start, min(map(ready_at, pair)))) + recovery))
        return outages

    def _find_lone_spans(self, nodes: list[str]) -> list[Span]:
        """Two of three nodes are down, and the third is well."""
        faults = [fault for node in nodes for fault in self._faults[node]]
        spans = []
        for one, other in itertools.combinations([fault for fault in faults if fault.kind != "starved"], 2):
            start, end = max(one.start, other.start) + NODE_RECOVERS, min(one.end, other.end) - SECOND
            if one.target != other.target and start < end:
                troubles = sorted((fault.start, fault.end) for fault in faults + self._faults[EVERYTHING]
                                  if fault.target not in (one.target, other.target))
                for trouble_start, trouble_end in [*troubles, (end, end)]:
                    spans.append((start, min(end, trouble_start)))
                    start = max(start, trouble_end)
        return [(start, end) for start, end in spans if start < end]

    def waited_for_cores(self, frame: Frame, until: int) -> int:
        """How long its agent and the nodes did, if that held it up at all. One starved node holds nothing up."""
        if self is self.planned or not self.source(frame, until):
            return 0
        waits = self._waits[frame.machine.name]
        near = waits[bisect.bisect(waits, (frame.sent.capture, 0)):bisect.bisect(waits, (until + LONGEST_WAIT, 0))]
        return sum(end - start for end, start in near if start <= until)

    def lone_node(self, start: int, end: int) -> bool:
        """This takes an outage's excuse away: the show must go on, and nothing may be acknowledged."""
        return any(first <= start and end <= last for first, last in self._lone_spans)

    def any_node(self, start: int, end: int) -> bool:
        return self._node_faults.touch(start, end)

    def relay_change(self, output: Output, start: int, end: int) -> int:
        """The time that a frame must have to spare, if a relay failed then."""
        failed = output.at_site and self._relay_faults.touch(start, end)
        return RELAY_CHANGE + RELAY_CHANGE_ROUND_TRIPS * output.round_trip if failed else 0

    def any_camera(self, start: int, end: int) -> bool:
        return self._cameras.touch(start, end)

    def machine(self, name: str, start: int, end: int) -> bool:
        return self._machines[name].touch(start, end)

    def machine_kept(self, frame: Frame, view: View, due: int) -> bool:
        """Its machine may have kept it from being live. Once that has had time to resume, only its clock can have."""
        spans = self._machines if view.unsynced(frame) else self._resuming
        return spans[frame.machine.name].touch(frame.sent.capture, due)

    def overflowed(self, frame: Frame) -> bool:
        """Its machine has a backlog too small for a fault that it suffered."""
        machine, at = frame.machine, frame.sent.at
        return bool(machine.backlog_mb) and self.machine(machine.name, at, at + SECOND)

    def backlog_was_full(self, keyframe: Frame) -> bool:
        """The oldest go first. Nine tenths of a backlog of newer frames came before its machine was heard again."""
        machine = keyframe.machine
        healed_at = min((fault.end for fault in self._faults[machine.name]
                         if fault.kind != "starved" and fault.end > keyframe.sent.at), default=0)
        acks = self._ledger.ack_times[machine.name]
        heard_at = acks[min(bisect.bisect(acks, healed_at), len(acks) - 1)]
        newer_megabits = sum(camera.mbps * max(0, heard_at - keyframe.sent.capture - camera.buffer) / SECOND
                             for camera in machine.cameras)
        return newer_megabits / 8 >= 0.9 * (machine.backlog_mb or 0)

    def past_history(self, frame: Frame, at: int) -> bool:
        history_s = self._ledger.plan.history_s
        return history_s is not None and at - frame.sent.capture > history_s * SECOND

    def outage(self, start: int, end: int) -> bool:
        return self._outages.touch(start, end)

    def unsettled(self, start: int, end: int) -> bool:
        return self._unsettled.touch(start, end)

    def clock(self, frame: Frame, until: int) -> bool:
        start = frame.sent.capture
        return self._clocks[frame.machine.name].touch(start, until) or self.outage(start, until)

    def two_halves(self, capture: int) -> bool:
        """Two halves conducted then, so their eras' groups may take turns, though still in true order."""
        return any(fault.start <= capture <= fault.end + NODE_RECOVERS
                   for fault in self._ledger.faults if fault.kind == "usurp")

    def source(self, frame: Frame, until: int) -> bool:
        """Its own machine, or more than one node, was in trouble between its capture and then."""
        start = frame.sent.capture
        return self.machine(frame.machine.name, start, until) or self.outage(start, until)

    def output(self, view: View, start: int, end: int) -> bool:
        return self._outputs[view.output.name].touch(start - LEAD, end)

    def any_trouble(self, view: View, frame: Frame, until: int) -> bool:
        """Something on its way to that output was not well."""
        start, ends = frame.sent.capture, (frame.machine, view.output)
        return (self.source(frame, until) or self.any_node(start, until) or self.output(view, start, until)
                or self.relay_change(view.output, start, until) > 0
                or any(end.loss or self.paths.hold_up(end, start, until) for end in ends))

    def has_two_sources(self, camera: str) -> bool:
        return [source.name for source in self._ledger.plan.cameras()].count(camera) > 1

    def stopped_while_waiting(self, view: View, frame: Frame) -> bool:
        """A planned fault stopped the output while the frame's group had yet to come, and could still be in time."""
        due = view.due(frame)
        return any(fault.kind != "starved" and due <= fault.start <= min(due + SHELF_LIFE, view.reached_at(frame))
                   for fault in self._faults[view.output.name])

    def own_process(self, view: View, start: int, end: int) -> bool:
        """Its gateway's faults do not count."""
        return self._processes[view.output.name].touch(start - LEAD, end)

    def held_up(self, view: View, start: int, end: int) -> bool:
        """The output's own process stood still, so the time at which it got a group cannot be told."""
        return self._stopped[view.output.name].touch(start, end)

    def died_with_agent(self, frame: Frame) -> bool:
        """It had not waited long enough to be in the spool."""
        return any(fault.kind in FORGETFUL and frame.sent.at <= fault.end and self._still_held(frame, fault)
                   for fault in self._faults[frame.machine.name])

    def _still_held(self, frame: Frame, crash: Fault) -> bool:
        if crash.kind == "restart":
            return frame.taken is None and frame.sent.at >= crash.start - SECOND
        return frame.ready_at >= crash.start - SPOOLED_WITHIN

    def name_not_granted(self, frame: Frame, keyframe: Frame) -> bool:
        """An agent that has just started, or a spare, takes frames from its first keyframe after it has the name."""
        if frame.taken is not None:
            return False
        if frame.camera.spare:
            return keyframe.sent.at < self.spare_may_start() + MACHINE_RECOVERS
        return any(fault.kind in FORGETFUL and fault.start <= keyframe.sent.at <= fault.end + MACHINE_RECOVERS
                   for fault in self._faults[frame.machine.name])

    def spare_may_start(self) -> int:
        return min((fault.start for fault in self._ledger.faults if fault.kind == "destroy"), default=NEVER)
