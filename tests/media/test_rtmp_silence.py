"""An RTMP encoder's silence may be a still picture, or its end."""
import shlex
import signal
import socket
import subprocess
import unittest
from urllib.parse import urlsplit

from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, Studio, free_port


class RtmpSilenceTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)
        self.url = f"rtmp://127.0.0.1:{free_port()}/live/key"
        self.ingest = self.studio.shell(
            f"exec framealign ingest stage --from {self.url} --declared-delay-ms 50 --fps 30 2>ingest.log")
        self.log = self.cluster.folder / "ingest.log"
        wait_until(lambda: self.log.exists() and "waiting for a keyframe" in self.log.read_text(), "it listens")

    def encoder(self, seconds, keep="1"):
        return self.studio.shell(
            f"exec {shlex.join(FFMPEG)} -v error -re -f lavfi -i testsrc2=s=64x36:r=30:d={seconds} "
            f"-vf \"select='{keep}'\" -fps_mode passthrough -c:v libx264 -tune zerolatency -g 200 -f flv {self.url}")

    def test_a_long_still_costs_no_picture(self) -> None:
        self.assertEqual(self.encoder(18, "not(between(n,90,479))").wait(18 + PATIENCE), 0)
        self.ingest.terminate()
        self.ingest.wait(PATIENCE)
        self.assertIn("150 of 150 frames are saved", self.log.read_text())

    def test_a_new_encoder_replaces_only_one_that_has_fallen_silent(self) -> None:
        first = self.encoder(600)
        wait_until(lambda: any(camera["mbps"] for camera in self.cluster.status()["cameras"]), "pictures come")
        self.assertNotEqual(self.encoder(600).wait(PATIENCE), 0)
        self.assertIsNone(first.poll())
        self.studio.signal(first, signal.SIGSTOP)
        self.assertEqual(self.encoder(4).wait(PATIENCE), 0)
        self.studio.signal(first, signal.SIGCONT)
        self.assertNotEqual(first.wait(PATIENCE), 0)

    def test_an_encoder_that_hangs_ends_its_run(self) -> None:
        encoder = self.encoder(600)
        wait_until(lambda: any(camera["mbps"] for camera in self.cluster.status()["cameras"]), "pictures come")
        self.studio.signal(encoder, signal.SIGSTOP)
        self.addCleanup(self.studio.signal, encoder, signal.SIGKILL)
        wait_until(lambda: self.log.read_text().count("waiting for a keyframe") > 1, "its run has ended")

    def test_an_idle_connection_does_not_keep_a_restarted_encoder_out(self) -> None:
        first = self.encoder(600)
        wait_until(lambda: any(camera["mbps"] for camera in self.cluster.status()["cameras"]), "pictures come")
        idle = self.enterContext(socket.create_connection(("127.0.0.1", urlsplit(self.url).port), timeout=4))
        self.studio.signal(first, signal.SIGKILL)
        self.assertEqual(idle.recv(1), b"")
        listeners = ["ss", "-Hltn", f"sport = :{urlsplit(self.url).port}"]
        wait_until(lambda: subprocess.check_output(listeners), "it listens again")
        self.assertEqual(self.encoder(2).wait(PATIENCE), 0)


if __name__ == "__main__":
    unittest.main()
