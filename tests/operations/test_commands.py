"""What an engineer types, against real processes."""
import json
import re
import subprocess
import unittest
from typing import Any

from cluster import BUILD, PATIENCE, Cluster, free_node_port, wait_until


def framealign(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BUILD / "framealign", *arguments], capture_output=True, text=True, timeout=PATIENCE)


def groups_in(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def numbers_in(groups: list[Any], camera: str) -> list[int]:
    return [frame["seq"] for group in groups for frame in group["frames"] if frame["camera"] == camera]


class UsageTest(unittest.TestCase):
    def test_every_subcommand_has_help_and_a_version_and_refuses_nonsense(self) -> None:
        names = re.findall(r"^  ([a-z]+) ", framealign("--help").stdout, re.MULTILINE)
        self.assertLessEqual({"node", "agent", "watch", "status", "check", "finish", "drain", "promote"}, set(names))
        for name in names:
            with self.subTest(name):
                self.assertIn("Usage:", framealign(name, "--help").stdout)
                self.assertRegex(framealign(name, "--version").stdout, r"^framealign \d")
                self.assertEqual(framealign(name, "--nonsense").returncode, 2)

    def test_commands_say_so_when_no_node_answers(self) -> None:
        nowhere = ["--settings", "/dev/null", "--nodes", f"127.0.0.1:{free_node_port()}"]
        for command in (["status"], ["check"], ["finish", "--timeout", "0"], ["drain", "node1"]):
            with self.subTest(command):
                result = framealign(*command, *nowhere)
                self.assertNotEqual(result.returncode, 0)
                self.assertIn("no node", result.stdout + result.stderr)


class ShowTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.cameras = self.cluster.start_cameras(2)

    def assert_unbroken(self, numbers: list[int]) -> None:
        self.assertEqual(numbers, list(range(numbers[0], numbers[-1] + 1)))

    def test_from_the_check_to_pulling_the_power(self) -> None:
        cluster = self.cluster
        wait_until(lambda: cluster.run("check", "--cameras", "2").returncode == 0, "the check passes")
        too_few = cluster.run("check", "--cameras", "3")
        self.assertEqual(too_few.returncode, 1)
        self.assertIn("the show needs 3", too_few.stdout)
        self.assertRegex(cluster.run("watch", "cam-0", "cam-1", "--count", "90").stdout, r"cam-0#\d+K? cam-1#\d+")

        watch = ["watch", "--json", "--complete", "--count", "100", "--cursor", str(cluster.folder / "cursor")]
        groups = groups_in(cluster.run(*watch, "cam-0").stdout) + groups_in(cluster.run(*watch).stdout)
        self.assertEqual(len(numbers_in(groups, "cam-0")), 200)
        self.assert_unbroken(numbers_in(groups, "cam-0"))

        self.assertIn("still capturing", cluster.run("finish", "--timeout", "0").stdout)
        self.cameras.terminate()
        self.assertEqual(self.cameras.wait(PATIENCE), 0)
        self.assertIn("safe to pull the power", cluster.run("finish").stdout)
        cluster.agent.terminate()
        self.assertEqual(cluster.agent.wait(PATIENCE), 0)

    def test_a_recorder_misses_nothing_through_a_rolling_restart_and_a_drain(self) -> None:
        cluster = self.cluster
        record = cluster.folder / "record"
        with record.open("w") as file:
            recorder = cluster.start(cluster.program, "watch", "--json", "--complete", "cam-0", stdout=file)
        for name in list(cluster.nodes):
            cluster.nodes[name].terminate()
            self.assertEqual(cluster.nodes[name].wait(PATIENCE), 0)
            cluster.start_node(name)
            cluster.wait_until_ready(name)

        self.assertIn("no running node is named node9", cluster.run("drain", "node9").stderr)
        self.assertEqual(cluster.run("drain", "node1").returncode, 0)
        self.assertEqual(cluster.nodes["node1"].wait(PATIENCE), 0)
        self.assertIn("two other nodes must be up", cluster.run("drain", "node2").stderr)

        size = record.stat().st_size
        wait_until(lambda: record.stat().st_size > size + 50_000, "the recorder has gone on")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assert_unbroken(numbers_in(groups_in(record.read_text()), "cam-0"))

    def test_the_page_outlives_the_conductor_and_a_last_node_can_be_promoted(self) -> None:
        cluster = self.cluster
        dead = cluster.status()["conductor"]
        second, last = (name for name in cluster.nodes if name != dead)
        cluster.nodes[dead].kill()

        def page_shows_the_handover() -> bool:
            status = json.loads(cluster.fetch(last, "status.json"))
            return status["conductor"] in (second, last) and f"node {dead} is down" in str(status["problems"]) and [
                camera["state"] for camera in status["cameras"]] == ["on_air", "on_air"]

        wait_until(page_shows_the_handover, "the page shows a new conductor")
        self.assertIn(f'framealign_node_up{{node="{dead}"}} 0', cluster.fetch(last, "metrics"))
        self.assertIn("FAIL  one node down", cluster.run("check").stdout)

        cluster.nodes[second].kill()
        wait_until(lambda: "framealign promote" in cluster.run("status").stdout, "status advises a promotion")
        self.assertEqual(cluster.run("promote", last).stdout, f"{last} is the conductor\n")


if __name__ == "__main__":
    unittest.main()
