"""Plays one plan in real time and leaves its record: PROGRAM FOLDER [NODE NODE NODE]."""
import shutil
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from .cue import Cue, Progress
from .faults import Faults, Steps, until
from .network import bytes_sent_to
from .plan import GATEWAYS, LINE, RECORD, RELAYS, nanoseconds
from .record import Carried, Fault, load_plan
from .stage import Stage
from .starvation import StarvationMeter
from .watch_link import PATIENCE
from .wire import MS, SECOND, now

TURN = 10 * MS
START_LIMIT = 90 * SECOND
LEAD_S = 1.5
WIND_DOWN_S = 4
RECORDERS_LIMIT = 90 * SECOND
CATCH_UP_LIMIT = 15 * SECOND  # once a recorder's patience is over


class Runner:
    def __init__(self, stage: Stage, own_nodes: bool) -> None:
        self._stage = stage
        self._plan = stage.plan
        self._own_nodes = own_nodes
        self._cue = Cue(stage.folder)
        self._faults = Faults(stage)
        self._meter = StarvationMeter(stage.rows)

    def run(self) -> None:
        plan, cue = self._plan, self._cue
        self._together([self._set_up(), until(plan.not_before - nanoseconds(LEAD_S))])
        cue.give(now() + nanoseconds(LEAD_S))
        print(f"{plan.name}: capture starts at {time.time() + LEAD_S:.2f}", file=sys.stderr, flush=True)
        steps = [self._faults.apply(event, cue.time_of(event.at_s)) for event in plan.events]
        steps += [self._start_at(output.name, output.start_s) for output in plan.outputs if output.start_s]
        steps += [self._start_at(machine.name, 0) for machine in plan.machines if machine.cameras[0].spare]
        self._together([*steps, until(cue.time_of(plan.duration_s + WIND_DOWN_S))])
        self._together([self._let_recorders_finish()])
        if plan.line_round_trip:
            self._stage.rows.write(Carried(bytes_sent_to(LINE)))
        for name in set(self._stage.processes) - set(self._stage.addresses):
            self._stage.stop(name).wait()
        if self._own_nodes:
            for _ in self._faults.crash_and_audit():
                time.sleep(TURN / SECOND)

    def _set_up(self) -> Steps:
        clients = [machine.name for machine in self._plan.machines if not machine.cameras[0].spare]
        clients += [output.name for output in self._plan.outputs if output.start_s is None]
        gateways = GATEWAYS if any(output.plain for output in self._plan.outputs) else ()
        nodes = self._plan.nodes() if self._own_nodes else []
        relays = RELAYS if self._plan.line_round_trip else ()
        for name in [*nodes, *gateways, *relays, *[RECORD] * self._plan.records, *clients]:
            self._stage.start(name)
        # A recorder waits for cameras that are open, so it has no group until they have frames.
        never_ready = {output.name for output in self._plan.outputs if output.complete}
        never_ready |= {machine.name for machine in self._plan.machines if machine.undeclared}
        clients = [name for name in clients if name not in never_ready]
        deadline = now() + START_LIMIT
        while waiting := [name for name in clients if not Progress(self._stage.folder, name).get()]:
            if now() > deadline:
                raise TimeoutError(f"not ready: {' '.join(waiting)}")
            yield

    def _let_recorders_finish(self) -> Steps:
        outputs = [Progress(self._stage.folder, output.name) for output in self._plan.outputs]
        end, deadline = max(output.get() for output in outputs), now() + RECORDERS_LIMIT
        for event in self._plan.events:
            if event.kind == "destroy":  # A dead machine is awaited for as long as the plain recorders ask.
                deadline = max(deadline, self._cue.time_of(event.at_s) + PATIENCE + CATCH_UP_LIMIT)
        while min(output.get() for output in outputs) < end and now() < deadline:
            yield

    def _start_at(self, name: str, seconds: float) -> Steps:
        yield from until(self._cue.time_of(seconds))
        self._stage.start(name)

    def _together(self, all_steps: Iterable[Steps]) -> None:
        running = list(all_steps)
        while running := [steps for steps in running if next(steps, False) is None]:
            wake = now() + TURN
            time.sleep(TURN / SECOND)
            self._meter.note_wake_up(wake)
            self._watch_processes()

    def _watch_processes(self) -> None:
        for name, process in list(self._stage.processes.items()):
            if process.poll() is None:
                self._meter.sample(name, process.pid)
            else:
                self._stage.rows.write(Fault("crashed", name, now(), now()))
                del self._stage.processes[name]
        for name, helper in list(self._stage.helpers.items()):
            if helper.poll() is not None:
                self._stage.rows.write(Fault("crashed", f"the client of {name}", now(), now()))
                del self._stage.helpers[name]
        for output in self._plan.outputs:
            if reader := self._stage.helpers.get(output.name):
                self._meter.sample(output.name, reader.pid)


def main(program: str, path: str, *remote_nodes: str) -> None:
    folder = Path(path)
    stage = Stage(Path(program), folder, load_plan(folder), list(remote_nodes))
    try:
        Runner(stage, own_nodes=not remote_nodes).run()
    finally:
        stage.stop_all()
        shutil.rmtree(folder / "disks", ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
