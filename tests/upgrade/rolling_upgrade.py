"""Upgrades a show on air, goes back, upgrades it again and commits. Run it by hand for a larger show than CI's."""
import argparse
import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from cluster import BUILD, PATIENCE, Cluster, wait_until

THIS = BUILD / "framealign"
LATER = BUILD / "tests/upgrade/later_release"
LATER_MESSAGE = "a message of protocol 4"
PERIOD_NS = 10**9 / 60


class Watch:
    """An output whose groups go to one file, through its restarts."""

    def __init__(self, cluster: Cluster, program: Path, name: str, *arguments: str) -> None:
        self.cluster = cluster
        self.log = cluster.folder / f"{name}.json"
        self.arguments = ["watch", "--json", "--name", name, *arguments]
        self.start(program)

    def start(self, program: Path) -> None:
        with self.log.open("a") as log:
            self.process = self.cluster.start(program, *self.arguments, stdout=log)
        self.await_groups(120)

    def await_groups(self, count: int) -> None:
        with self.log.open() as log:
            end = log.seek(0, 2)
            wait_until(lambda: log.seek(end) == end and len(log.readlines()) > count, f"{self.log.stem} has groups")

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(PATIENCE) == 0

    def groups(self) -> Iterator[Any]:
        with self.log.open() as log:
            yield from map(json.loads, log)

    def count_unbroken_frames(self) -> int:
        """It goes by capture times, so it also misses a frame that no agent ever took."""
        captures = defaultdict(list)
        gaps = []
        for group in self.groups():
            gaps += [(group["time"], gap["camera"], gap["reason"]) for gap in group["gaps"]]
            for frame in group["frames"]:
                captures[frame["camera"]].append(frame["capture_ns"])
        for camera, times in captures.items():
            steps = [round((later - earlier) / PERIOD_NS) for earlier, later in pairwise(times)]
            skips = [step - 1 for step in steps if step != 1]
            assert set(steps) == {1}, f"{self.log.stem} skips in {camera}: {skips}; its gaps: {gaps}"
        return sum(map(len, captures.values()))


def restart_node(cluster: Cluster, name: str, program: Path) -> None:
    cluster.nodes[name].terminate()
    assert cluster.nodes[name].wait(PATIENCE) == 0
    cluster.nodes[name] = cluster.start(program, "node", "--name", name)


def move_to(program: Path, cluster: Cluster, recorder: Watch) -> None:
    for name in cluster.nodes:
        restart_node(cluster, name, program)
        cluster.wait_until_ready(name)
    cluster.agent.terminate()
    assert cluster.agent.wait(PATIENCE) == 0
    cluster.agent = cluster.start(program, "agent", "--name", "stage")
    recorder.stop()
    recorder.start(program)
    cluster.program = program


def upgrade_on_air(cameras: int = 2, mbps: float = 0.5, ring_gb: float = 0.3) -> dict[str, int]:
    """Gives the frames that each output got, and fails if one lacked any."""
    with Cluster(ring_gb=ring_gb) as cluster:
        encoder = cluster.start_cameras(2)
        socket = cluster.folder / "steady.sock"
        cluster.start(LATER, "agent", "--name", "steady", "--socket", socket)
        cluster.start(THIS, "generate", "--socket", socket, "--prefix", "steady", "--cameras", str(cameras),
                      "--mbps", str(mbps), "--free-running", stdout=subprocess.DEVNULL)
        wait_until(lambda: [c["state"] for c in cluster.status()["cameras"]] == ["on_air"] * (cameras + 2), "on air")
        steady = [f"steady-{number}" for number in range(cameras)]
        old, new = Watch(cluster, THIS, "old", *steady), Watch(cluster, LATER, "new", *steady)
        recorder = Watch(cluster, THIS, "recorder", "--complete", "--cursor", str(cluster.folder / "cursor"),
                         "cam-0", "cam-1", *steady)

        for program in (LATER, THIS, LATER):
            move_to(program, cluster, recorder)
        refusal = cluster.run("upgrade", "--commit")
        assert refusal.returncode == 1 and "outputs: old" in refusal.stdout, refusal
        assert "releases differ" in cluster.run("status").stdout
        assert LATER_MESSAGE not in cluster.run("watch", "cam-0", "--count", "1").stderr

        old.stop()
        wait_until(lambda: "upgrade --commit" in cluster.run("status").stdout, "status asks for the last step")
        cluster.run("upgrade", "--commit").check_returncode()
        assert LATER_MESSAGE in cluster.run("watch", "cam-0", "--count", "1").stderr
        restart_node(cluster, "node1", THIS)
        assert cluster.nodes["node1"].wait(PATIENCE) != 0
        cluster.start_node("node1")
        cluster.wait_until_ready("node1")
        assert "Protocol 4 is in use" in cluster.run("upgrade").stdout

        for output in (new, recorder):
            output.await_groups(120)
            output.stop()
        encoder.terminate()
        assert encoder.wait(PATIENCE) == 0, "the encoder did not hear that every frame was saved"
        return {output.log.stem: output.count_unbroken_frames() for output in (old, new, recorder)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cameras", type=int, default=240, help="on the machine that stays up")
    parser.add_argument("--mbps", type=float, default=8)
    parser.add_argument("--ring-gb", type=float, default=3)
    print(upgrade_on_air(**vars(parser.parse_args())))
