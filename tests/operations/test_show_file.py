"""What a show file may say, and how an agent keeps its programs running."""
import os
import re
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import BUILD, Cluster, free_node_port, processes_under, wait_until

CAMERA = '[[camera]]\nname = "a"\nmachine = "pc"\n'
OUTPUT = '[[output]]\nname = "o"\nmachine = "pc"\n'
FEED = OUTPUT + 'run = "serve"\ncameras = ["a"]\n'
ARENA = """
[[camera]]
name = "player-{01..60}-{face,screen,hands,wide}"
machine = "pc-{1}"
from = "rtp://127.0.0.1:{port}"
first_port = 5000
genlocked = true

[[camera]]
name = "player-07-*"
off = true

[[camera]]
name = "player-08-hands"
from = "rtsp://admin:hunter2@10.0.1.{1+100}/{2}"
declared_delay_ms = 180.5

[[output]]
name = "desk-{07..08}"
machine = "truck"
run = "serve"
cameras = ["player-{1}-{face,screen}"]
to = "udp://127.0.0.1:{port}"
first_port = 9000
importance = { player-08-face = 2 }
"""


class ReadingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def show(self, text: str) -> subprocess.CompletedProcess[str]:
        (self.folder / "show.toml").write_text(text)
        return subprocess.run([BUILD / "framealign", "show", "show.toml"], cwd=self.folder, capture_output=True,
                              text=True)

    def test_a_few_blocks_make_a_large_show(self) -> None:
        done = self.show(ARENA)
        rows = [line.split() for line in done.stdout.splitlines()]
        self.assertEqual((done.stderr, " ".join(rows[-1])), ("", "cameras: 236, outputs: 2"))
        for row in ["pc-01 player-01-face ingest rtp://127.0.0.1:5000",
                    "pc-60 player-60-wide ingest rtp://127.0.0.1:5006",
                    "pc-08 player-08-hands ingest rtsp://10.0.1.108",
                    "pc-08 player-08-wide ingest rtp://127.0.0.1:5006",
                    "truck desk-08 serve udp://127.0.0.1:9002"]:
            self.assertIn(row.split(), rows)

    def test_a_mistake_is_named_with_its_line_and_no_secret(self) -> None:
        for text, line, words in [
                (CAMERA + "ofset_ms = 4", 4, "unknown key; the keys here are encoder, "),
                (CAMERA + "offset_ms = 1e6", 4, "offset_ms: Value"),
                (CAMERA + "offset_ms = nan", 4, "offset_ms: must be"),
                (CAMERA + 'offset_ms = "4,5"', 4, "offset_ms"),
                (CAMERA + "offset_ms = [1, 2]", 4, "takes one value"),
                (CAMERA + 'genlocked = "no"', 4, "must be true or false"),
                (CAMERA + "genlocked = true\nfree_running = true", 4, "genlocked excludes free_running"),
                (CAMERA + 'fps = "fast"', 4, "fps: "),
                (CAMERA + 'print_command = "ffmpeg"', 4, "unknown key"),
                (CAMERA + 'from = "-"', 4, "no standard input"),
                (CAMERA + 'from = "udb://127.0.0.1:1"', 4, "is not a udp"),
                (CAMERA + 'from = "srt://127.0.0.1:1?passphrase=hunter2"', 4, "needs HOST:PORT"),
                (CAMERA + 'from = "rtmp://a:hunter2@127.0.0.1:1/live"', 4, "needs HOST:PORT"),
                (CAMERA + 'from = "rtsp://a:hunter2@10.0.1.010/"', 4, "octal"),
                (CAMERA + 'from = "rtsp://a:hunter2@h/{nmae}"', 4, "braces here hold"),
                (CAMERA + 'from = "rtsp://a:hunter2@h/', 4, "string"),
                *((blank, 1, "the file is empty") for blank in ("", "\n", " \r\n\t", "\ufeff", "\ufeff\n")),
                (CAMERA + 'passphrase_file = "p"', 1, "only SRT and RTSP"),
                (CAMERA + 'from = "srt://0.0.0.0:1"', 4, "needs passphrase_file"),
                (CAMERA + 'from = "rtsp://a:hunter2@h/"\npassphrase_file = "p"', 4, "with a password in a file"),
                (CAMERA + 'from = "rtp://127.0.0.1:65535"', 4, "the next port up"),
                (FEED + 'to = "rtp://127.0.0.1:1"', 6, "it can send to"),
                (FEED + 'to = "udp://127.0.0.1:1"\ndelay_ms = 40', 7, "the delay must be"),
                (FEED + 'to = "udp://127.0.0.1:1"\nimportance = { b = 1 }', 7, "b is not among"),
                (OUTPUT + 'run = "router"\ndelay_ms = 500\nsrt_latency_ms = 500', 5, "the delay must be"),
                (CAMERA + OUTPUT.replace("pc", "PC") + 'run = "router"', 4, "PC is spelt pc above"),
                (CAMERA + CAMERA, 5, "line 1 has a a already"),
                (CAMERA.replace('"a"', '"a{1,2}"') + 'from = "udp://127.0.0.1:1"', 4, "a1 on pc has udp://127.0.0.1:1"),
                (CAMERA + '[[camera]]\nname = "b"\noffset_ms = 1', 5, 'no camera above is "b"'),
                (CAMERA + '[[camera]]\nname = "a"\noffset_ms = true', 6, "needs a value"),
                (CAMERA.replace("camera", "cameras"), 1, "the keys here are camera, node, output"),
                (OUTPUT + 'run = "clip"', 4, "must be one of"),
                (OUTPUT + 'run = "record"\ncameras = ["a"]', 1, "to is required"),
                (OUTPUT + 'run = "serve"\ncameras = ["a"]', 1, "to: is missing"),
                (OUTPUT + 'run = "serve"\ncameras = ["a*"]', 5, "name each camera"),
                (OUTPUT + 'run = "record"\nto = "x"\ncameras = ["b"]\n' + CAMERA, 6, 'no camera "b"')]:
            with self.subTest(text):
                done = self.show(text)
                self.assertEqual((done.returncode, done.stdout), (2, ""))
                self.assertIn(f"show.toml:{line}: ", done.stderr)
                self.assertIn(words, done.stderr)
                self.assertNotIn("hunter2", done.stderr)

    def test_the_starter_file_and_the_manuals_examples_are_right(self) -> None:
        subprocess.run([BUILD / "framealign", "init", self.folder], check=True, capture_output=True)
        starter = (self.folder / "show.toml").read_text()
        self.assertEqual(self.show(starter).stdout, "cameras: 0, outputs: 0\n")
        done = self.show(re.sub(r"^#(?! \w)", "", starter, flags=re.MULTILINE))
        self.assertEqual((done.stderr, done.stdout.splitlines()[-1:]), ("", ["cameras: 4, outputs: 3"]))
        manual = (Path(__file__).parents[2] / "docs/show.md").read_text()
        done = self.show("".join(re.findall(r"```toml\n(.*?)```", manual, re.DOTALL)))
        self.assertEqual((done.stderr, done.stdout.splitlines()[-1:]), ("", ["cameras: 240, outputs: 5"]))


class RunningTest(unittest.TestCase):
    def test_an_agent_restarts_what_dies_outlasts_a_bad_file_and_leaves_no_orphans(self) -> None:
        cluster = self.enterContext(Cluster())
        file, log = cluster.folder / "show.toml", cluster.folder / "agent.log"
        good = f"""
            [[camera]]
            name = "door"
            machine = "booth"
            from = "rtsp://admin:hunter2@127.0.0.1:{free_node_port()}/"
            declared_delay_ms = 100
            [[camera]]
            name = "hung"
            machine = "booth"
            encoder = "trap '' TERM; sleep 1000 | sleep 1001"
            [[camera]]
            name = "broken"
            machine = "booth"
            encoder = "echo >>starts; echo cannot open srt://h:1?passphrase=hunter$((1+1)) >&2; false"
            [[camera]]
            name = "absent"
            machine = "attic"
            """
        file.write_text(good)

        def start_agent() -> subprocess.Popen[str]:
            command = f"exec {cluster.program} agent --name booth --socket {cluster.folder}/b.sock 2>>{log}"
            return cluster.start("sh", "-c", command)

        def problems() -> str:
            return "\n".join(problem["text"] for problem in cluster.status()["problems"])

        def named(words: str) -> set[int]:
            return {process for process, command in processes_under(agent.pid).items() if words in command}

        def wait_until_all_run() -> set[int]:
            wait_until(lambda: len(named("--supervised")) == 3 and named("sleep\x001001"), "the show runs")
            return named("--supervised") | named("sleep")

        def wait_until_gone(processes: set[int]) -> None:
            wait_until(lambda: not processes & processes_under(0).keys(), "nothing is left")

        agent = start_agent()
        first = wait_until_all_run()
        wait_until(lambda: "broken has ended on booth, and is being started again: its encoder: cannot open srt://h:1\n"
                   in problems() + "\n", "the cause is shown")
        self.assertIn("expects the agent on attic", problems())
        self.assertEqual(named("hunter2"), set())

        door, = named("supervised\0door")
        os.kill(door, signal.SIGKILL)
        wait_until(lambda: named("supervised\0door") - {door}, "it is started again")
        self.assertEqual(first - wait_until_all_run(), {door})

        running = wait_until_all_run()
        file.write_text(good.replace('"hung"', '"other"') + "ofset_ms = 1")
        agent.send_signal(signal.SIGHUP)
        wait_until(lambda: "show.toml:18: camera absent: ofset_ms: unknown key" in problems(), "the file is refused")
        self.assertEqual(wait_until_all_run(), running)
        self.assertLess(len((cluster.folder / "starts").read_text()), 30)  # with no back-off, hundreds

        agent.kill()
        wait_until_gone(running)
        agent = start_agent()
        running = wait_until_all_run()
        self.assertTrue(named("supervised\0hung"))
        agent.terminate()
        self.assertEqual(agent.wait(), 0)
        wait_until_gone(running)
        self.assertIn("it runs the last good file", log.read_text())
        self.assertNotIn("hunter2", log.read_text() + str(cluster.status()))


if __name__ == "__main__":
    unittest.main()
