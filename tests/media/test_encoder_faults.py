"""`framealign ingest` with encoders that die, links that lose packets, and stamps that mislead."""
import select
import shlex
import signal
import socket
import subprocess
import time
import unittest

import numpy

from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, FPS, TS_MUXER, Camera, Studio, free_port, number_reader, raw_now, read_numbers

TS_PACKET = 188
SRT_HEADER = 16


class EncoderFaultsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)

    def ingest(self, name: str, options: str) -> None:
        self.studio.shell(f"exec framealign ingest {name} {options} 2>{self.studio.log_file(name)}")
        wait_until(lambda: self.studio.log_of(name), f"{name} is awaited")

    def test_a_second_srt_caller_is_heard_while_the_first_is_connected(self) -> None:
        camera = Camera("cam", "srt")
        self.studio.roll([camera])
        self.studio.wait_until_aligned(["cam"])
        self.studio.shell(f"exec {shlex.join(FFMPEG)} -v quiet -re -f lavfi -i testsrc2=s=64x36:d=60 -c:v libx264 "
                          f"-preset ultrafast -f mpegts {self.studio.address_of(camera)}")
        wait_until(lambda: "turned away" in self.studio.log_of("cam"), "the second caller is heard")

    def test_what_srt_gives_up_on_is_a_loss_whatever_the_counters_say(self) -> None:
        near, far = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        near.bind(("127.0.0.1", 0))
        there = ("127.0.0.1", free_port())
        self.ingest("cam", f"--from srt://127.0.0.1:{there[1]} --declared-delay-ms 100")
        self.studio.shell(f"exec {shlex.join(FFMPEG)} -v error -re -f lavfi -i testsrc2=s=64x36:r=120 -c:v libx264 "
                          f"-tune zerolatency -g 5000 -sc_threshold 0 -b:v 50k {TS_MUXER} "
                          f"srt://127.0.0.1:{near.getsockname()[1]}?latency=40000")
        caller, passed, lost, doomed = None, 0, 0, set()
        while passed < 600:
            for side in select.select([near, far], [], [], PATIENCE)[0]:
                datagram, sender = side.recvfrom(2048)
                if side is far:
                    near.sendto(datagram, caller)
                    continue
                caller, is_data, is_repeat = sender, datagram[0] < 128, datagram[4] & 4
                if is_data and not is_repeat:
                    pids = [datagram[at + 1:at + 3] for at in range(SRT_HEADER, len(datagram), TS_PACKET)]
                    pictures = [pid for pid in pids if pid[0] & 31 == 1 and pid[1] == 0]
                    starts_frame = bool(pictures and pictures[0][0] & 64)
                    if passed == 300 and not (lost and lost % 16 == 0 and starts_frame):
                        lost += len(pictures)
                        doomed.add(datagram[:4])
                    elif passed != 299 or pictures and datagram[-TS_PACKET + 3] & 32:
                        passed += 1
                if not is_data or datagram[:4] not in doomed:
                    far.sendto(datagram, there)
        wait_until(lambda: "packets were lost" in self.studio.log_of("cam"), "the loss is seen")

    def test_mp3_alone_stays_aligned_as_its_reservoir_fills(self) -> None:
        address = f"udp://127.0.0.1:{free_port()}"
        self.ingest("voice", f"--from {address}")
        self.studio.shell(f"exec {shlex.join(FFMPEG)} -v error -f lavfi -i anoisesrc=r=48000:a=0.2:n=1152,arealtime,"
                          f"asetpts=N+RTCSTART*0.048 -copyts -c:a libmp3lame {TS_MUXER} -pes_payload_size 0 {address}")
        wait_until(lambda: ": aligned" in self.studio.log_of("voice"), "it is aligned")
        time.sleep(8)
        self.assertNotIn("fallen behind", self.studio.log_of("voice"))

    def test_sound_keeps_step_with_a_picture_whose_time_is_guessed(self) -> None:
        late_sound = {"-c:a aac": "-af atrim=start_sample=24000 -c:a aac"}
        self.studio.roll([Camera("cam", audio=True, lookahead=20,
                                 mistakes={"-muxdelay 0": "-muxdelay 0.1", **late_sound})])
        wall_at_zero = (self.studio.start_ns + time.time_ns() - raw_now()) / 1e9
        recorder = self.studio.shell("exec framealign record --to take --rewind-s 30 cam")
        file = self.cluster.folder / "take/cam.mp4"
        wait_until(file.exists, "it records")
        time.sleep(8)
        recorder.send_signal(signal.SIGINT)
        self.assertEqual(recorder.wait(PATIENCE), 0)

        def decode(*options: str) -> bytes:
            return subprocess.check_output([*FFMPEG, "-v", "error", "-copyts", "-i", file, *options, "-"])

        pictures = ["-an", "-vf", number_reader(), "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f"]
        times = [int(line.split(",")[2]) / 90000 for line in decode(*pictures, "framecrc").decode().splitlines()
                 if not line.startswith("#")]
        wall_at_start = numpy.median(wall_at_zero + read_numbers(decode(*pictures, "rawvideo"))[:, 0] / FPS - times)
        sound = decode("-vn", "-af", "aresample=async=1:min_hard_comp=0.002:first_pts=0", "-f", "s16le")
        loud = numpy.flatnonzero(numpy.abs(numpy.frombuffer(sound, numpy.int16)) > 2000)
        beeps = loud[1:][numpy.diff(loud) > 24000] / 48000 + wall_at_start
        self.assertLess(numpy.median(numpy.abs(beeps - beeps.round())), 0.1)

    def test_the_printed_address_states_its_latency_in_milliseconds(self) -> None:
        key = self.cluster.run("key", "issue", "desk", "--role", "output").stdout.strip()
        self.assertIn("?latency=40&", self.cluster.run("srt-url", "cam", "--key", key).stdout)


if __name__ == "__main__":
    unittest.main()
