"""Applies a plan's events. Each is a generator that yields whenever it waits, so that faults can overlap."""
import json
import shutil
import signal
import subprocess
from collections.abc import Callable, Generator, Iterator
from dataclasses import replace

from .plan import GATEWAYS, LINE, RECORD, SEATS, TCP_GATEWAYS, Event, nanoseconds
from .record import Fault, Trial
from .stage import LATER_PROGRAM, STUDIO, Process, Stage
from .wire import SECOND, now

Steps = Iterator[None]
CONDUCTOR = "conductor"
IMPOSTOR = "other"
SWITCH_QUEUE_MS = 20
SETTLES_IN = 4 * SECOND
CALM_ENDING_S = 6
DAMAGED_PLACES = 200
DAMAGED_SPAN = 64 << 20


def until(time: int) -> Steps:
    while now() < time:
        yield


def finished(process: Process) -> Steps:
    while process.poll() is None:
        yield


class Faults:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._network = stage.network
        self._repairing = False

    def apply(self, event: Event, at: int) -> Steps:
        yield from until(at)
        target = event.target
        if target == CONDUCTOR:
            target = yield from self._conductor()
        act: Callable[[str, Event], Steps] = getattr(self, event.kind)
        start = now()
        yield from act(target, event)
        self._stage.rows.write(Fault(event.kind, target, start, now()))

    def kill(self, target: str, event: Event) -> Steps:
        yield from finished(self._stage.stop(target))
        yield from self._come_back(target, event)

    def restart(self, target: str, event: Event) -> Steps:
        yield from finished(self._stage.stop(target, signal.SIGTERM))
        yield from self._come_back(target, event)

    def power_loss(self, target: str, event: Event) -> Steps:
        yield from self._switch_off([target])
        yield from self._come_back(target, event)
        self._network.heal(target)

    def wipe(self, target: str, event: Event) -> Steps:
        """A power loss that costs the disk. It waits for the last one's repair, and for that node to settle."""
        while self._repairing:
            yield
        self._repairing = True
        yield from self.apply(replace(event, kind="power_loss", disk="wiped"), now())
        settled_at = now() + SETTLES_IN
        surveyor = self._stage.client(STUDIO, "repair", target, *self._stage.addresses.values())
        yield from self._succeed(surveyor, "repair")
        yield from until(settled_at)
        self._repairing = False

    def await_refill(self, target: str, _event: Event) -> Steps:
        """So that the audit does not come sooner than repair is allowed to take."""
        yield from self._await_ready([target])

    def renew_each(self, _target: str, event: Event) -> Steps:
        """Each node in turn loses its disk, as soon as the one before says that it is ready."""
        for node in SEATS:
            yield from self.apply(replace(event, kind="power_loss", target=node, disk="wiped"), now())
            yield from self._await_ready([node])

    def lose_rack(self, target: str, event: Event) -> Steps:
        """The target is a rack, or a node in it."""
        plan = self._stage.plan
        nodes = self._nodes_in(plan.rack_of(target) if target in plan.nodes() else target)
        yield from self._switch_off(nodes)
        yield from self._last(event)
        for node in nodes:
            yield from self._come_back(node, replace(event, for_s=0))
            self._network.heal(node)

    def cut_line(self, _target: str, event: Event) -> Steps:
        """The far building runs on by itself."""
        start = now()
        self._network.cut_line(LINE)
        yield from self._last(event)
        self._network.heal(LINE)
        for machine in self._stage.plan.machines:
            if machine.in_far_building:
                self._stage.rows.write(Fault("cut", machine.name, start, now()))

    def await_ready(self, _target: str, _event: Event) -> Steps:
        return self._await_ready(self._stage.plan.nodes())

    def renew_racks(self, _target: str, event: Event) -> Steps:
        """Each rack in turn loses its disks, as soon as the one before says that it is ready."""
        for rack in map(self._stage.plan.rack_of, SEATS):
            yield from self.apply(replace(event, kind="lose_rack", target=rack, disk="wiped"), now())
            yield from self._await_ready(self._nodes_in(rack))

    def roll(self, _target: str, _event: Event) -> Steps:
        """The manual's steps for an upgrade on air, and then the same steps to go back."""
        stage, plan = self._stage, self._stage.plan
        others = [*(machine.name for machine in plan.machines), *GATEWAYS,
                  *(output.name for output in plan.outputs if output.keeps_cursor)]
        for release in stage.folder / LATER_PROGRAM, None:
            stage.use_release(release)
            for node in plan.nodes():
                yield from self.apply(Event("restart", node, 0), now())
                yield from self._await_ready([node])
            for name in others:
                yield from self.apply(Event("restart", name, 0), now() + SECOND)

    def churn(self, target: str, event: Event) -> Steps:
        """It is killed again and again until near the end, `for_s` apart."""
        start = now()
        for turn in range(int((self._stage.plan.duration_s - CALM_ENDING_S - event.at_s) / event.for_s)):
            yield from self.apply(Event("kill", target, 0), start + nanoseconds(turn * event.for_s))

    def lose_network(self, target: str, event: Event, senders: list[str] | None = None) -> Steps:
        self._network.cut_network(target, senders or [])
        yield from self._last(event)
        self._network.heal(target)

    def lose_direction(self, target: str, event: Event) -> Steps:
        """The network carries nothing from the nodes."""
        return self.lose_network(target, event, self._stage.plan.nodes())

    def on_air(self, target: str, _event: Event) -> Steps:
        return self._succeed(self._stage.command("on-air", target), "on-air")

    def peek(self, target: str, _event: Event) -> Steps:
        """A live output is opened with the key of one that has a least delay."""
        stage = self._stage
        live = stage.command("watch", *stage.own_key(target), "--json", "--count", "1", "--for", "4",
                             stage.plan.cameras()[0].name, stdout=subprocess.PIPE)
        yield from finished(live)
        refused = b'"seq"' not in live.communicate()[0]
        stage.rows.write(Trial("a live output with a least delay", refused, "least delay"))

    def impersonate(self, target: str, event: Event) -> Steps:
        """Another node answers at this one's address. Then it loses its disk, and each gets its own address."""
        stage = self._stage
        yield from finished(stage.stop(target))
        stage.start_node(IMPOSTOR, target)
        yield from self._last(event)
        yield from finished(stage.stop(IMPOSTOR))
        shutil.rmtree(stage.ring(IMPOSTOR).parent)
        stage.start(target)
        yield from self.join(IMPOSTOR, event)

    def expel(self, target: str, event: Event) -> Steps:
        """Its key is revoked, and it is restarted with that key. Its disk is read before it gets a new one."""
        stage, half = self._stage, replace(event, for_s=event.for_s / 2)
        yield from self._succeed(stage.key("revoke", stage.key_files[target].stem), "revoke")
        revoked_at = now()
        yield from self._last(half)
        yield from self.kill(target, replace(event, for_s=0))
        restarted = stage.processes.pop(target)  # It may refuse to run.
        yield from self._last(half)
        conductor = yield from self._conductor()
        stage.rows.write(Trial("a revoked node no longer conducts", conductor != target, "keys"))
        restarted.kill()
        yield from finished(restarted)
        self._network.cut(target)
        stage.issue_key(target, f"new-{target}", "node")
        stage.start(target)
        surveyor = stage.client(target, "expelled", target, stage.addresses[target], str(revoked_at))
        yield from self._succeed(surveyor, "survey")
        self._network.heal(target)

    def finish(self, _target: str, _event: Event) -> Steps:
        return self._succeed(self._stage.command("finish"), "finish")

    def pack_up(self, target: str, _event: Event) -> Steps:
        """`record` is killed as soon as `finish` allows. An unknown codec counts as a loss, so that is accepted."""
        stage, start = self._stage, now()
        yield from self._succeed(stage.command("finish", "--accept-losses", "--timeout", "60"), "finish")
        stage.rows.write(Fault("finish", target, start, now()))
        yield from finished(stage.stop(RECORD))
        yield from self._succeed(stage.client(STUDIO, "take", RECORD), "take")

    def old_recording(self, _target: str, _event: Event) -> Steps:
        return self._succeed(self._stage.old_recording_client(), "old recording")

    def upgrade(self, _target: str, _event: Event) -> Steps:
        self._stage.use_release()
        return self._succeed(self._stage.key("upgrade"), "key upgrade")

    def promote(self, target: str, _event: Event) -> Steps:
        yield from self._succeed(self._stage.command("promote", target), "promote")
        yield from until(now() + SETTLES_IN)
        conductor = yield from self._conductor()
        self._stage.rows.write(Trial("promote", conductor == target, "promote"))

    def usurp(self, target: str, event: Event) -> Steps:
        """A promotion by mistake. It lasts until the halves meet."""
        halves_meet_at = now() + nanoseconds(event.for_s)
        unforced = self._stage.command("promote", target)
        yield from finished(unforced)
        self._stage.rows.write(Trial("promote", unforced.returncode != 0, "promote was refused"))
        command = self._stage.command("promote", "--force", target)  # It may notice the mistake, and never succeed.
        yield from until(halves_meet_at)
        command.kill()

    def revoke(self, _target: str, _event: Event) -> Steps:
        return self._succeed(self._stage.revocation_client(), "revoke")

    def destroy(self, target: str, _event: Event) -> Steps:
        yield from self._switch_off([target])

    def pause(self, target: str, event: Event) -> Steps:
        self._stage.processes[target].send_signal(signal.SIGSTOP)
        yield from self._last(event)
        self._stage.processes[target].send_signal(signal.SIGCONT)

    def cut(self, target: str, event: Event, inward: bool = True, outward: bool = True) -> Steps:
        self._network.cut(target, inward, outward)
        yield from self._last(event)
        self._network.heal(target)

    def deafen(self, target: str, event: Event) -> Steps:
        return self.cut(target, event, outward=False)

    def mute(self, target: str, event: Event) -> Steps:
        return self.cut(target, event, inward=False)

    def isolate(self, target: str, event: Event) -> Steps:
        """The node loses the other nodes, but not its clients."""
        self._network.cut_between(target, [node for node in self._stage.addresses if node != target])
        yield from self._last(event)
        self._network.heal(target)

    def split(self, target: str, event: Event) -> Steps:
        """The node and two machines lose the other nodes and machines. Outputs reach both halves."""
        machines = [machine.name for machine in self._stage.plan.machines]
        half, start = [target, *machines[:2]], now()
        for host in half:
            self._network.cut_between(host, [other for other in [*SEATS, *machines] if other not in half])
        yield from self._last(event)
        for host in half:
            self._network.heal(host)
        for machine in half[1:]:  # They lose two nodes at once.
            self._stage.rows.write(Fault("cut", machine, start, now()))

    def throttle(self, target: str, event: Event) -> Steps:
        self._network.throttle(target, True)
        yield from self._last(event)
        self._network.throttle(target, False)

    def narrow(self, target: str, event: Event, queue_ms: float = SWITCH_QUEUE_MS) -> Steps:
        """The direction in which its frames go gets less room."""
        inward = any(output.name == target for output in self._stage.plan.outputs)
        self._network.narrow(target, inward, event.mbps, queue_ms)
        yield from self._last(event)
        self._network.narrow(target, inward, 0)

    def cap(self, target: str, event: Event) -> Steps:
        """It leaves room for all that is live, so it excuses nothing."""
        return self.narrow(target, event)

    def shallow(self, target: str, event: Event) -> Steps:
        return self.narrow(target, event, queue_ms=1)

    def drain(self, target: str, _event: Event) -> Steps:
        command = self._stage.command("drain", target)
        node = self._stage.processes.pop(target)
        yield from self._succeed(command, "drain")
        node.kill()
        shutil.rmtree(self._stage.ring(target).parent)
        del self._stage.addresses[target]

    def blackout(self, _target: str, event: Event) -> Steps:
        yield from self.crash_and_audit()
        yield from self._last(event)
        for node in self._stage.addresses:
            self._stage.start(node)
            self._network.heal(node)

    def join(self, target: str, _event: Event) -> Steps:
        self._stage.add_node(target)
        self._stage.start(target)
        yield

    def copy_disk(self, target: str, _event: Event) -> Steps:
        ring = self._stage.ring(target)
        yield from finished(subprocess.Popen(["cp", "--sparse=always", ring, ring.with_suffix(".old")]))

    def bad_input(self, target: str, _event: Event) -> Steps:
        addresses = self._stage.addresses[target], self._stage.gateways[TCP_GATEWAYS[0]]
        return self._succeed(self._stage.client(STUDIO, "refusals", target, *addresses), "refusals")

    def crash_and_audit(self) -> Steps:
        """Each node is then read alone, so that nothing can be repaired or served from memory."""
        stage, nodes = self._stage, list(self._stage.addresses)
        crashed_at = now()
        yield from self._switch_off(nodes)
        for together in [nodes] if stage.plan.namespaces else [[node] for node in nodes]:
            for node in together:
                stage.start(node)
            for auditor in [stage.client(node, "audit", node, stage.addresses[node], str(crashed_at))
                            for node in together]:
                yield from self._succeed(auditor, "audit")
            yield from self._switch_off(together)

    def _switch_off(self, hosts: list[str]) -> Steps:
        """Peers hear nothing: no reset and no end of stream."""
        for host in hosts:
            self._stage.processes[host].send_signal(signal.SIGSTOP)
        for host in hosts:
            self._network.cut(host)
        for host in hosts:
            yield from finished(self._stage.stop(host))
            if host in self._stage.plan.nodes():
                self._network.forget_connections(host)

    def _nodes_in(self, rack: str) -> list[str]:
        return [node for node in self._stage.plan.nodes() if self._stage.plan.rack_of(node) == rack]

    def _await_ready(self, nodes: list[str]) -> Steps:
        for asker in [self._stage.client(STUDIO, "ready", node, self._stage.addresses[node]) for node in nodes]:
            yield from self._succeed(asker, "ready")

    def _conductor(self) -> Generator[None, None, str]:
        status = self._stage.command("status", "--json", stdout=subprocess.PIPE)
        yield from finished(status)
        return str(json.loads(status.communicate()[0])["conductor"])

    def _succeed(self, process: Process, what: str) -> Steps:
        yield from finished(process)
        if process.returncode != 0:
            self._stage.rows.write(Fault("crashed", what, now(), now()))

    def _last(self, event: Event) -> Steps:
        return until(now() + nanoseconds(event.for_s))

    def _come_back(self, target: str, event: Event) -> Steps:
        ring = self._stage.ring(target)
        if event.disk == "wiped":
            shutil.rmtree(ring.parent)
        elif event.disk == "old":
            ring.with_suffix(".old").replace(ring)
        elif event.disk == "corrupt":
            with ring.open("r+b") as file:
                for _ in range(DAMAGED_PLACES):
                    file.seek(self._stage.random.randrange(DAMAGED_SPAN))
                    file.write(self._stage.random.randbytes(8))
        yield from self._last(event)
        self._stage.start(target)
