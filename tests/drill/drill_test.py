"""Whole drills, as a user runs them. They are small and have a lot of slack, so that a busy machine passes."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ports import claim_port

PROGRAM = sys.argv.pop(1)
PATIENCE_S = 120
SHOW = """
[[machines]]
count = 2
cameras = 2
mbps = 0.5
fps = "30"
gop_frames = 15
buffer_ms = [20, 60]

[[outputs]]
name = "switcher"
delay_ms = 900

[[outputs]]
name = "recorder"
mode = "complete"
"""


def event(at_s: float, do: str, target: str, **keys: object) -> str:
    fields = {"at_s": at_s, "do": do, "target": target, **keys}
    return "[[events]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


def wait_until(holds: Callable[[], bool]) -> None:
    limit = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > limit:
            raise TimeoutError
        time.sleep(0.05)


def processes_in(folder: Path) -> list[str]:
    """The names of the processes that run in a folder, which a drill's parts do in its workspace."""
    names = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cwd").readlink().is_relative_to(folder):
                names.append((process / "comm").read_text().strip())
    return names


def count_at(drill: int, name: str, protocol: str, counter: str) -> int:
    """The kernel's count, for the network namespace of one of a drill's processes."""
    for child in Path(f"/proc/{drill}/task/{drill}/children").read_text().split():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{child}/comm").read_text().strip() == name:
                lines = Path(f"/proc/{child}/net/snmp").read_text().splitlines()
                names, counts = (line.split() for line in lines if line.startswith(f"{protocol}:"))
                return int(counts[names.index(counter)])
    return 0


class Drill(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp"))).resolve()
        self.rings = self.folder / "rings"
        self.rings.mkdir()
        self.scenario = self.folder / "show.toml"

    def start(self, *arguments: object, stderr: int | None = None) -> "subprocess.Popen[str]":
        command = [PROGRAM, *map(str, arguments)]
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr, text=True))
        self.addCleanup(process.kill)
        return process

    def start_drill(self, text: str, *options: object) -> "subprocess.Popen[str]":
        self.scenario.write_text(text)
        return self.start("drill", self.scenario, "--dir", self.rings, "--json", *options)

    def verdict_of(self, process: "subprocess.Popen[str]") -> Any:
        output, _ = process.communicate(timeout=PATIENCE_S)
        self.assertEqual(process.returncode, 0, output)
        return json.loads(output)

    def is_clean(self) -> bool:
        return not processes_in(self.rings) and not any(self.rings.iterdir())

    def test_a_killed_node_costs_nothing(self) -> None:
        kill = event(1.5, "kill", "node:timebase", for_s=1, disk="empty")
        record = self.folder / "record"
        self.verdict_of(self.start_drill(f"duration_s = 4\n{SHOW}{kill}", "--record", record))
        run = json.loads((record / "run.json").read_text())
        self.assertEqual([fault["do"] for fault in run["events"]], ["kill"])
        self.assertEqual([use["role"] for use in run["processes"]], ["node"] * 3 + ["agent"] * 2 + ["output"] * 2)
        self.assertTrue(all(use["cpu_s"] > 0 and use["peak_rss_mb"] > 0 for use in run["processes"]))
        self.assertGreater((record / "output-0.csv").read_text().count("\nframe,"), 400)
        self.assertTrue(self.is_clean())

    def test_nodes_can_have_cores_of_their_own(self) -> None:
        cores = os.sched_getaffinity(0)
        self.assertNotEqual(self.start_drill(f"cluster = {{node_cores = {len(cores)}}}\n{SHOW}").wait(PATIENCE_S), 0)
        if len(cores) < 2:
            self.skipTest("it takes two cores")
        drill = self.start_drill(f"cluster = {{nodes = 1, node_cores = 1}}\n{SHOW}")
        wait_until(lambda: {"node-0", "agent-0"} <= set(processes_in(self.rings)))
        parts = {Path(f"/proc/{child}/comm").read_text().strip(): int(child)
                 for child in Path(f"/proc/{drill.pid}/task/{drill.pid}/children").read_text().split()}
        wait_until(lambda: os.sched_getaffinity(parts["node-0"]) == {max(cores)})
        self.assertEqual(os.sched_getaffinity(parts["agent-0"]), cores - {max(cores)})
        drill.send_signal(signal.SIGINT)
        drill.wait(PATIENCE_S)

    def test_a_power_loss_with_keys_and_strangers(self) -> None:
        faults = event(1.5, "power_loss", "node:busiest", for_s=1, disk="old") + event(1, "kill", "output:1", for_s=1)
        self.verdict_of(self.start_drill(f"duration_s = 4\n[cluster]\ntls = true\n{SHOW}{faults}", "--strangers", 30))

    def test_a_distant_lossy_path_costs_nothing(self) -> None:
        path = "rtt_ms = 20\nloss = 0.02\njitter_ms = 0.2\nreordered = 0.02\n"
        far = (f"[[machines]]\ncameras = 2\nbuffer_ms = 20\ndeclared_asymmetry_ms = 2\nloss_burst_ms = 5\n{path}"
               f"[[outputs]]\n{path}[[outputs]]\nmode = 'complete'\n{path}")
        self.scenario.write_text(f"duration_s = 6\n{SHOW}{far}{event(2, 'power_loss', 'node:1', for_s=2)}")
        drill = self.start("drill", self.scenario, "--dir", self.rings, "--json", stderr=subprocess.PIPE)
        assert drill.stderr
        network = next(line for line in drill.stderr if line.startswith("network: "))
        print(network, end="")
        if "real packets" in network:
            wait_until(lambda: sum(count_at(drill.pid, f"node-{n}", "Tcp", "RetransSegs") for n in range(3)) > 20)
            wait_until(lambda: count_at(drill.pid, "output-2", "Udp", "InDatagrams") > 3000)  # by its lanes
        self.assertGreater(self.verdict_of(drill)["figures"]["timely"]["whole"], 2000)

    def test_a_crash_fails_the_drill(self) -> None:
        drill = self.start_drill(f"duration_s = 4\n{SHOW}")
        wait_until(lambda: "node-1" in processes_in(self.rings))
        children = Path(f"/proc/{drill.pid}/task/{drill.pid}/children").read_text().split()
        (node,) = (child for child in children if Path(f"/proc/{child}/comm").read_text() == "node-1\n")
        os.kill(int(node), signal.SIGKILL)
        output, _ = drill.communicate(timeout=PATIENCE_S)
        self.assertEqual(drill.returncode, 1)
        self.assertIn("node 1 was ended by signal 9", output)

    def test_nothing_is_left_after_ctrl_c_or_a_kill(self) -> None:
        for number, status in ((signal.SIGINT, 130), (signal.SIGKILL, -signal.SIGKILL)):
            with self.subTest(number.name):
                drill = self.start_drill(f"duration_s = 100\n{SHOW}")
                wait_until(lambda: len(list(self.rings.glob("*/*.ring"))) == 3)
                drill.send_signal(number)
                self.assertEqual(drill.wait(PATIENCE_S), status)
                wait_until(self.is_clean)

    def test_bad_input_is_refused_before_anything_starts(self) -> None:
        too_big = "duration_s = 80000\n[cluster]\nhistory_s = 80000\n[[machines]]\ncount = 600\n[[outputs]]\n"
        for text in ("duraton_s = 4", too_big):
            with self.subTest(text):
                self.assertEqual(self.start_drill(text).wait(PATIENCE_S), 2)
                self.assertTrue(self.is_clean())

    def test_shares_are_merged_after_a_fault_from_outside(self) -> None:
        self.scenario.write_text(f"duration_s = 4\n{SHOW}")
        reference, *nodes = (f"127.0.0.1:{claim_port()}" for _ in range(4))
        start = int(time.time()) + 15
        common = ["drill-share", self.scenario, "--nodes", ",".join(nodes), "--start-at", start, "--drain", 6]
        roles = [["--node", node] for node in "012"] + [["--clients", f"{i}/2", "--reference", reference] for i in "01"]
        files = [self.folder / f"share-{place}" for place in range(len(roles))]
        self.start("drill-reference", "--listen", reference)
        shares = [self.start(*common, "--dir", self.rings, "--out", out, *role) for out, role in zip(files, roles)]
        wait_until(lambda: time.time() > start + 2)
        shares[0].terminate()
        faults = self.folder / "faults.toml"
        faults.write_text(event(time.time() - start, "kill", "node:0"))
        self.assertEqual([share.wait(PATIENCE_S) for share in shares], [130, 0, 0, 0, 0])

        verdict = self.verdict_of(self.start("drill-merge", *files, "--faults", faults, "--json"))
        self.assertGreater(verdict["reference_error"]["worst_ms"], 0)
        self.assertGreater(verdict["bare_timer_late_ms"], 0)
        self.assertEqual(self.start("drill-merge", *files[:-1]).wait(PATIENCE_S), 2)


if __name__ == "__main__":
    unittest.main()
