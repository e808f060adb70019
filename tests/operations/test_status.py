"""What status says of real processes that die, stop, clash and mistype."""
import signal
import subprocess
import sys
import unittest
from typing import Any

from cluster import Cluster, wait_until

FFMPEG = "ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=160x90:30 -c:v libx264 -tune zerolatency -g 15 -f mpegts -"
FAILING_PROGRAM = """
import framealign
subscriber = framealign.Subscriber("cam-0", name="script", priority=3)
subscriber.set_importance("cam-0", 1)
for group in subscriber:
    if group.number > 200:
        raise RuntimeError("a planted fault")
"""


class StatusTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.cameras = self.cluster.start_cameras(2)

    def watch(self, name: str, *arguments: str) -> subprocess.Popen[str]:
        process = self.cluster.start(self.cluster.program, "watch", "--name", name, *arguments,
                                     stdout=subprocess.DEVNULL)
        wait_until(lambda: self.output(name).get("frames"), f"{name} has frames")
        return process

    def output(self, name: str) -> Any:
        return next((output for output in self.cluster.status()["outputs"] if output["name"] == name), {})

    def problems(self, *causes: str) -> list[str]:
        return [problem["text"] for problem in self.cluster.status()["problems"] if problem["cause"] in causes]

    def test_a_death_and_its_history_outlast_a_restart_of_every_node(self) -> None:
        truck = self.watch("truck", "cam-0", "cam-1", "--priority", "-5", "--importance", "cam-1=2")
        desk = self.watch("desk", "cam-0")
        status = self.cluster.status()
        self.assertEqual(len(status["cameras"][0]["holders"]), 2)
        self.assertEqual(status["cameras"][0]["watchers"], ["desk", "truck"])
        self.assertEqual([node["page"] for node in status["nodes"]], [self.cluster.page(n) for n in self.cluster.ports])
        self.assertEqual(self.output("truck")["priority"], -5)
        for process in (status["machines"][0], status["outputs"][1]):
            self.assertTrue(any(link["spare_ms"] and link["mbps"] for link in process["links"]), process)

        desk.terminate()
        truck.kill()
        wait_until(lambda: self.problems("vanished"), "the death shows")
        for name, node in list(self.cluster.nodes.items()):
            node.kill()
            wait_until(lambda: self.problems("node_down"), f"{name} is missed")
            self.cluster.start_node(name)
            self.cluster.wait_until_ready(name)
        self.assertRegex("\n".join(self.problems("vanished")), r"\Atruck has been silent.*\Z")
        self.assertRegex(self.cluster.run("check").stdout, r"FAIL  outputs.*\n +truck has been silent")
        history = self.cluster.run("status", "--history").stdout
        self.assertRegex(history, r"(?s)node node1 is down.*truck has been silent")

        viewer = self.cluster.run("key", "issue", "guest", "--role", "viewer").stdout.strip()
        self.assertEqual(self.cluster.run("dismiss", "truck", "--key", viewer).returncode, 1)
        self.assertEqual(self.cluster.run("dismiss", "desk").returncode, 1)
        self.assertEqual(self.cluster.run("dismiss", "truck").returncode, 0)
        self.assertEqual(self.problems("vanished"), [])

    def test_a_death_outlasts_restarts_of_nodes_that_have_no_pages(self) -> None:
        def restart_in_turn() -> None:
            for name, node in list(self.cluster.nodes.items()):
                node.kill()
                wait_until(lambda: self.problems("node_down"), f"{name} is missed")
                self.cluster.start_node(name, "--status", "off")
                wait_until(lambda: all(each["state"] == "up" for each in self.cluster.status()["nodes"]), "it is back")

        restart_in_turn()
        self.watch("truck", "cam-0").kill()
        wait_until(lambda: self.problems("vanished"), "the death shows")
        restart_in_turn()
        self.assertRegex("\n".join(self.problems("vanished")), r"\Atruck has been silent.*\Z")

    def test_mistakes_show_and_what_stops_on_purpose_does_not(self) -> None:
        self.watch("desk", "cam-0", "cam_1")
        wait_until(lambda: self.problems("unknown_camera"), "the mistyped name shows")
        self.assertIn("(there is a cam-1)", self.problems("unknown_camera")[0])

        twins = self.cluster.start_cameras(2)
        wait_until(lambda: len(self.problems("duplicate_name")) == 2, "the duplicates show")
        twins.kill()
        wait_until(lambda: not self.problems("duplicate_name"), "they have gone")

        self.assertEqual(self.cluster.start(sys.executable, "-c", FAILING_PROGRAM).wait(), 1)
        wait_until(lambda: self.problems("vanished"), "the script is missed")
        self.assertEqual(self.cluster.run("dismiss", "--all").returncode, 0)

        self.cameras.kill()
        wait_until(lambda: len(self.problems("no_frames")) == 2, "the cameras are missed")
        self.cluster.start_cameras(2).send_signal(signal.SIGTERM)
        wait_until(lambda: [c["state"] for c in self.cluster.status()["cameras"]] == ["stopped"] * 2, "they stop")
        self.cluster.agent.terminate()
        wait_until(lambda: not self.cluster.status()["machines"][0]["online"], "the agent has ended")
        self.assertEqual(self.problems("vanished", "no_frames", "unknown_camera"), [])

    def test_only_a_signal_ends_ingest_or_serve_on_purpose(self) -> None:
        cluster = self.cluster
        encoders, ingests, servers = {}, {}, {}
        for name in ("crashed", "stopped"):
            encoders[name] = cluster.start(*FFMPEG.split(), stdout=subprocess.PIPE)
            ingests[name] = self.enterContext(subprocess.Popen(
                [cluster.program, "ingest", name, "--declared-delay-ms", "50"], stdin=encoders[name].stdout,
                env=cluster.environment))
            self.addCleanup(ingests[name].kill)
            servers[name] = cluster.start(cluster.program, "serve", name, "cam-0", "--name", f"{name}-feed",
                                          "--priority", "7", "--importance", "cam-0=1", stdout=subprocess.DEVNULL)

        def cameras() -> dict[str, Any]:
            return {camera["name"]: camera for camera in cluster.status()["cameras"]}

        wait_until(lambda: all(cameras().get(name, {}).get("watchers") for name in ingests), "both are served")
        self.assertEqual((cameras()["stopped"]["codec"], self.output("stopped-feed")["priority"]), ("H.264", 7))
        self.assertEqual(self.problems("unknown_camera"), [])
        encoders["crashed"].kill()
        servers["crashed"].kill()
        ingests["stopped"].terminate()
        servers["stopped"].terminate()
        wait_until(lambda: self.problems("vanished") and not self.output("stopped-feed")["online"], "the feeds end")
        wait_until(lambda: [cameras()[name]["state"] for name in ingests] == ["offline", "stopped"], "the cameras end")
        self.assertEqual([text.split()[0] for text in self.problems("vanished", "no_frames")],
                         ["crashed", "crashed-feed"])


if __name__ == "__main__":
    unittest.main()
