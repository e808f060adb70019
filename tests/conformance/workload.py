"""Draws a show from a seed: uneven bit rates, a hot camera, several frame rates, and every kind of output."""
import random
from dataclasses import replace

from .plan import Camera, Machine, Output, Plan
from .wire import MS, SECOND

GENLOCKED_RATES = [(60, 1)] * 6 + [(30, 1), (120, 1), (50, 1)]
FREE_RATES = [(60, 1), (60, 1), (60000, 1001), (25, 1)]
MOST_DRIFT_PPB = 60_000
HOT_SHARE = 0.25
REMOTE_ROUND_TRIP = 40 * MS
LOW_DELAY = 500 * MS
NEVER_LIVE_BUFFER = 2 * SECOND
# With 1.4 s of delay, this leaves 100 ms for a failure and 30 ms to reach a node.
EDGE_BUFFER = 1270 * MS
SLOWEST_FOR_AUTO = 900 * MS


class Workload:
    def __init__(self, seed: int, duration_s: float) -> None:
        self.random = random.Random(seed)
        self._duration_s = duration_s
        self._house_phase = self.random.randrange(SECOND)
        self._house_drift = self.random.randint(-MOST_DRIFT_PPB, MOST_DRIFT_PPB)

    def camera(self, name: str, genlocked: bool) -> Camera:
        draw = self.random
        return Camera(
            name, rate=draw.choice(GENLOCKED_RATES if genlocked else FREE_RATES), mbps=draw.lognormvariate(0, 1),
            buffer=draw.randint(10 * MS, draw.choice([300, 300, 1000]) * MS), gop=draw.choice([1, 15, 30, 60, 60]),
            b_frames=draw.choice([0, 0, 2, 3]), genlocked=genlocked,
            phase=self._house_phase if genlocked else draw.randrange(SECOND),
            drift_ppb=self._house_drift if genlocked else draw.randint(-MOST_DRIFT_PPB, MOST_DRIFT_PPB),
            wrap_bits=draw.choice([32, 33, 64]))

    def machines(self, count: int, cameras_each: int, mbps: float, namespaces: bool) -> list[Machine]:
        """A quarter of the cameras run free. With namespaces, each machine has its own clock and the last is remote."""
        machines = [
            Machine(f"m{number}", [self.camera(f"m{number}-cam{slot}", slot % 4 != 3) for slot in range(cameras_each)],
                    clock_offset_s=self.random.randrange(10**6) if namespaces else 0) for number in range(count)]
        if namespaces:
            machines[-1].round_trip = REMOTE_ROUND_TRIP
        cameras = [camera for machine in machines for camera in machine.cameras]
        for camera in cameras:  # The second machine's encoders are too old to say.
            camera.declared = not camera.name.startswith("m1-")
        scale = mbps * (1 - HOT_SHARE) / sum(camera.mbps for camera in cameras[1:])
        for camera in cameras:
            camera.mbps *= scale
        self._give_roles(cameras, mbps)
        return machines

    def _give_roles(self, cameras: list[Camera], mbps: float) -> None:
        hot, never_live, edge, restarting, stalling, doubting, oddly_named, *_rest = cameras
        hot.mbps = mbps * HOT_SHARE
        never_live.buffer = NEVER_LIVE_BUFFER
        edge.buffer, edge.b_frames = EDGE_BUFFER, 0
        restarting.restarts_s = [self._moment(), self._moment()]
        stalling.stalls_s = [(start := self._moment(), start + self.random.uniform(1.5, 3))]
        doubting.doubts_s = [(start := self._moment(), start + 3)]
        oddly_named.name = 'caméra "<7>" ../x'

    def _moment(self) -> float:
        return self.random.uniform(2, self._duration_s - 5)

    def outputs(self, machines: list[Machine], switchers: int) -> list[Output]:
        names = [camera.name for machine in machines for camera in machine.cameras]
        middle_s = self._duration_s / 2
        outputs = [
            Output("live", names, plain=False),
            Output("recorder", names, plain=False, complete=True, keeps_cursor=True),
            Output("quick", self._some(names), plain=False, delay=LOW_DELAY),
            Output("replay", self._some(names), plain=False, complete=True, start_s=middle_s, rewind_s=middle_s / 2),
            Output("resumer", self._some(names), plain=False, keeps_cursor=True),
        ]
        outputs += [Output(f"switcher{number}", self._some(names), plain=False) for number in range(switchers)]
        outputs += [Output("plain-recorder", self._some(names), plain=True, complete=True)]
        outputs += [self._plain_switcher(f"plain{number}", names) for number in range(max(1, switchers))]
        return outputs

    def outputs_with_options(self, machines: list[Machine]) -> list[Output]:
        names = [camera.name for machine in machines for camera in machine.cameras]
        quick = [camera.name for machine in machines for camera in machine.cameras if not machine.round_trip and (
            camera.latency < SLOWEST_FOR_AUTO or camera.buffer == NEVER_LIVE_BUFFER)]
        return [
            Output("auto", quick, plain=False, auto_delay=True, keeps_cursor=True),
            Output("plain-auto", quick[1:], plain=True, auto_delay=True),
            replace(self._plain_switcher("decoder", names), decode_order=True, instant_picture=True),
            self._readding_decoder(names), self.archive(machines),
        ]

    def more_plain_clients(self, machines: list[Machine]) -> list[Output]:
        """Some share the local gateway's cameras at another delay, and some come over TCP."""
        names = [camera.name for machine in machines for camera in machine.cameras]
        return [replace(self._plain_switcher("plain-quick", names), delay=LOW_DELAY),
                replace(self._plain_switcher("remote0", names), remote=True),
                replace(self._plain_switcher("remote1", names), remote=True),
                Output("remote-recorder", self._some(names), plain=True, complete=True, remote=True)]

    def _readding_decoder(self, names: list[str]) -> Output:
        """It adds each camera that it drops again at once."""
        output = self._plain_switcher("readder", names)
        changes: list[tuple[float, list[str], list[str]]] = []
        for when_s, _add, _drop in output.changes:
            camera = self.random.choice(output.cameras)
            changes += [(when_s, [], [camera]), (when_s + self.random.uniform(0.3, 1), [camera], [])]
        return replace(output, changes=changes, decode_order=True, instant_picture=True)

    @staticmethod
    def archive(machines: list[Machine]) -> Output:
        """It sees the header of every saved frame, so the checker need guess no instant."""
        return Output("archive", [camera.name for machine in machines for camera in machine.cameras], plain=True,
                      complete=True, keep_unaligned=True, looks_up=True)

    @staticmethod
    def whole_replay(plan: Plan) -> Output:
        start_s = plan.duration_s - 4
        return Output("whole-replay", plan.outputs[0].cameras, False, complete=True, start_s=start_s, rewind_s=start_s)

    def _some(self, names: list[str]) -> list[str]:
        """Always with the hot camera and the two slowest."""
        return names[:3] + self.random.sample(names[3:], min(len(names) // 3, 24))

    def _plain_switcher(self, name: str, names: list[str]) -> Output:
        output = Output(name, self._some(names), plain=True)
        current = set(output.cameras)
        for when_s in range(3, int(self._duration_s), 3):
            add, drop = self.random.choice(sorted(set(names) - current)), self.random.choice(sorted(current))
            current ^= {add, drop}
            output.changes.append((when_s + self.random.random(), [add], [drop]))
        return output
