"""A camera whose time is known only roughly, in everything that offers to play it."""
import socket
import struct
import threading
import time
import unittest
from contextlib import suppress

from browser import open_browser
from cluster import BUILD, Cluster, wait_until
from gallery import Looped, Obs, Pipeline, Stage, Switcher, compositor, frames_between, framealign_source
from multiview import Desk, Multiview
from studio import FPS, Machine, take_precedence
from switcher import Decoder, Router

ENCODED_FRAME = 66
BASIS_AT = struct.calcsize("<IQQQ?Q")
MEASURED_TO_20_MS = struct.pack("<Bq", 1, 20_000_000)
MARK = r"rough: it may be 2\d ms off"


def widen_bounds(listener: socket.socket, machine: Machine) -> None:
    """Stands between an encoder and its agent. tests/show has clocks that are rough because they are far away."""
    with suppress(OSError), listener.accept()[0] as encoder, socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(machine.socket))
        while len(head := encoder.recv(8, socket.MSG_WAITALL)) == 8:
            body, payload = (encoder.recv(int.from_bytes(size, "little"), socket.MSG_WAITALL)
                             for size in (head[1:4], head[4:]))
            if head[0] == ENCODED_FRAME:
                body = body[:BASIS_AT] + MEASURED_TO_20_MS + body[BASIS_AT + len(MEASURED_TO_20_MS):]
            agent.sendall(head + body + payload)
            with suppress(BlockingIOError):
                encoder.sendall(agent.recv(1 << 16, socket.MSG_DONTWAIT))


class RoughTest(unittest.TestCase):
    cluster: Cluster
    stage: Stage

    @classmethod
    def setUpClass(cls) -> None:
        take_precedence()
        cls.cluster = cls.enterClassContext(Cluster())
        cls.stage = Stage(cls.cluster, ppm=0)
        relay = Machine(cls.cluster.folder / "rough.sock")
        listener = cls.enterClassContext(socket.create_server(str(relay.socket), family=socket.AF_UNIX))
        threading.Thread(target=widen_bounds, args=(listener, cls.stage.studio.machine), daemon=True).start()
        cls.stage.roll([Looped("near", 20)])
        cls.stage.roll([Looped("far", 300, "h264-b"), Looped("far.audio", 40, "adts")], relay)
        wait_until(lambda: "on_air" in [each["state"] for each in cls.cluster.status()["cameras"]], "near is on air")

    def check_mix(self, switcher: Switcher) -> None:
        switcher.wait_until_aligned([0, 1], seconds=2)
        start_ns = time.monotonic_ns()
        switcher.wait_until_aligned([0, 1], seconds=3)
        self.assertLess(min(map(abs, switcher.sound_lags_ms(switcher.since(start_ns)))), 20)
        self.assertRegex(switcher.says["far"], MARK)
        self.assertNotIn("rough", switcher.says.get("near", ""))
        self.assertEqual(switcher.quit(), 0)

    def test_obs(self) -> None:
        obs = Obs(self.cluster, [framealign_source("far"), framealign_source("near")])
        obs.wait_for_words("far", "cannot be vouched for")
        obs.change("near", rough=True)
        self.check_mix(obs)

    def test_gstreamer(self) -> None:
        self.check_mix(Pipeline(self.cluster, compositor(["far", "near"], "far.audio", "rough=true")))

    def test_router(self) -> None:
        router = Router(self.stage.studio, "--rough --destination program=near")
        reader = Decoder(self.stage.studio, router.url("program"))
        reader.wait_for(FPS)
        self.assertEqual(router.route().stdout, "program shows near\n")
        self.assertRegex(router.route("program", "far").stdout, rf"^program shows far \({MARK}\)")
        reader.wait_for(2 * FPS)
        self.assertRegex(router.route().stdout, MARK)
        self.assertRegex(router.log.read_text(), f"far is {MARK}")
        pictures = reader.stamped()
        frames = sum(frames_between(before.number, after.number) for before, after in zip(pictures, pictures[1:]))
        self.assertEqual(round((pictures[-1].pts - pictures[0].pts) * FPS / 90000), frames)

    def test_multiview(self) -> None:
        multiview = Multiview(self.stage.studio, "--rough")
        desk = Desk(self.enterContext(open_browser(1280, 900)), multiview.port)
        desk.sign_in(multiview.issue("desk"))
        desk.wait_for("live", {"far": "locked", "near": "locked"})
        self.assertRegex(desk.text(".tile:has(.rough:not(:empty)) figcaption"), r"far\s+±2\d ms")
        self.assertIn("near", desk.text(".tile:has(.rough:empty) figcaption"))
        desk.browser.save_screenshot(str(BUILD / "tests/switcher/rough.png"))


if __name__ == "__main__":
    unittest.main()
