"""Ordinary streams of many kinds, through `ingest` to `record`, `serve` and `clip`, against their sources."""
import csv
import json
import shlex
import subprocess
import time
import unittest
from array import array
from contextlib import closing
from pathlib import Path

import framealign
from cluster import PATIENCE, Cluster, wait_until
from rtsp_camera import RtspCamera
from studio import FFMPEG, Studio, free_port

SECONDS = 10
PICTURE = f"-f lavfi -i testsrc2=s=320x96:r=30:d={SECONDS}"
X264 = "-c:v libx264 -preset veryfast -threads 1 -g 15 -sc_threshold 0"
X265 = "-c:v libx265 -preset ultrafast -g 15 -x265-params log-level=none:pools=none"
TS = "-f mpegts -muxdelay 0 -flush_packets 1"
DECLARED = "--declared-delay-ms 100"


def tone(hertz: int, seconds: float = SECONDS) -> str:
    return f"-f lavfi -i sine=f={hertz}:r=48000:d={seconds}"


def decoded(file: Path, stream: str = "v:0") -> list[tuple[float, str]]:
    """Each frame's time and checksum."""
    listing = subprocess.run([*FFMPEG, "-v", "fatal", "-copyts", "-i", file, "-map", f"0:{stream}", "-fps_mode",
                              "passthrough", "-enc_time_base", "1:90000", "-f", "framemd5", "-"], capture_output=True,
                             text=True).stdout
    rows = [line.split(",") for line in listing.splitlines() if not line.startswith("#")]
    return [(int(row[2]) / 90000, row[5]) for row in rows]


def leading_silence(file: Path) -> float:
    """In seconds, by the count of samples."""
    samples = subprocess.run([*FFMPEG, "-v", "fatal", "-i", file, "-map", "0:a:0", "-ac", "1", "-ar", "48000", "-f",
                              "s16le", "-"], capture_output=True).stdout
    return next(place for place, sample in enumerate(array("h", samples)) if abs(sample) > 1000) / 48000


def streams_in(file: Path) -> list[tuple[str, int]]:
    listing = subprocess.run(["ffprobe", "-v", "fatal", "-show_streams", "-of", "json", file], stdout=subprocess.PIPE)
    return [(stream["codec_name"], stream.get("channels", 0)) for stream in json.loads(listing.stdout)["streams"]
            if stream["codec_type"] != "data"]


class StreamsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)
        self.folder = self.studio.folder
        self.senders: list[str] = []

    def make(self, file: str, options: str) -> Path:
        subprocess.run([*FFMPEG, "-v", "error", *shlex.split(options), self.folder / file], check=True)
        return self.folder / file

    def ingest(self, name: str, source: str, options: str = "") -> None:
        self.studio.ingests[name] = self.studio.shell(
            f"exec framealign ingest {name} --from {source} {DECLARED} {options} 2>{self.studio.log_file(name)}")
        wait_until(lambda: self.studio.log_of(name), f"{name} is awaited")

    def over_udp(self, name: str, *files: Path, muxer: str = TS, options: str = "", wait: float = 0) -> None:
        address = f"udp://127.0.0.1:{free_port()}"
        self.ingest(name, address, options)
        self.senders.append(f"sleep {wait};" + ";".join(
            f"ffmpeg -v error -re -i {file} -map 0 -c copy {muxer} {address}" for file in files))

    def start(self, *names: str) -> None:
        self.outputs = [self.studio.shell(f"exec framealign record --to take {' '.join(names)}")]
        self.outputs += [self.studio.shell(f"exec framealign serve {name} >{name}.served.ts") for name in names]
        time.sleep(1)
        self.sending = [self.studio.shell(sender) for sender in self.senders]

    def finish(self) -> None:
        for sender in self.sending:
            self.assertEqual(sender.wait(PATIENCE), 0, sender.args)
        for group, pause in ((list(self.studio.ingests.values()), 1), (self.outputs, 2)):
            time.sleep(pause)
            for process in group:
                process.terminate()
            for process in group:
                self.assertEqual(process.wait(PATIENCE), 0, process.args)

    def file_of(self, name: str) -> Path:
        files = list((self.folder / "take").glob(f"{name}.m*")) + list((self.folder / "take").glob(f"{name}.*.m*"))
        self.assertEqual(len(files), 1, name)
        return files[0]

    def assert_pictures(self, name: str, *sources: Path) -> None:
        """All are recorded, but for a last one that nothing ends. Most go out live."""
        sent = [row for source in sources for row in decoded(source)]
        recorded = [checksum for _, checksum in decoded(self.file_of(name))]
        log = self.studio.log_of(name)
        self.assertGreaterEqual(len(recorded), len(sent) - len(sources), log)
        remaining = iter(checksum for _, checksum in sent)
        self.assertTrue(all(checksum in remaining for checksum in recorded), log)
        served = decoded(self.folder / f"{name}.served.ts")
        self.assertGreater(len(served), len(sent) / 2, log)
        self.assertLessEqual({checksum for _, checksum in served}, {checksum for _, checksum in sent})

    def aligned_frames(self, names: list[str], since: float, or_assumed: bool = False) -> list[framealign.Frame]:
        frames: list[framealign.Frame] = []
        end = time.time()
        with framealign.Subscriber(names, settings=self.cluster.settings, complete=True, rewind=end - since,
                                   decode_order=or_assumed) as replay:
            while (group := replay.next(PATIENCE)) and group.time_of_day_ns < end * 1e9:
                frames += group.to_decode if or_assumed else group.frames
        return frames

    def assert_spacing(self, name: str, frames: list[framealign.Frame]) -> None:
        """Aligned frames keep their source's spacing. A file rounds them to timecodes, so it cannot show that."""
        captures = {frame.seq: frame.capture_ns / 1e6 for frame in frames if frame.camera == name}
        errors_ms = [abs(captures[seq + 1] - captures[seq] - 1000 / 30) for seq in captures if seq + 1 in captures]
        self.assertGreater(len(errors_ms), 30 * SECONDS / 2, self.studio.log_of(name))
        self.assertLess(max(errors_ms), 8.3, self.studio.log_of(name))

    def assert_sound(self, name: str, streams: list[tuple[str, int]], seconds: float = SECONDS) -> None:
        for file, least in ((self.file_of(name), seconds - 0.5), (self.folder / f"{name}.served.ts", seconds / 2)):
            # MP4 has one name for both layers of MPEG audio.
            self.assertEqual([(codec.replace("mp3", "mp2"), count) for codec, count in streams_in(file)], streams, file)
            for track in range(sum(channels > 0 for _, channels in streams)):
                sound = subprocess.run([*FFMPEG, "-v", "error", "-i", file, "-map", f"0:a:{track}", "-ac", "1", "-ar",
                                        "8000", "-f", "s16le", "-"], capture_output=True)
                self.assertEqual(sound.stderr, b"", (file, track))
                self.assertGreater(len(sound.stdout) / 16000, least, (file, track, self.studio.log_of(name)))

    def reason_on_status_page(self, name: str) -> str:
        return json.dumps([camera for camera in self.cluster.status()["cameras"] if camera["name"] == name])

    def test_rtsp_rtmp_sdp_and_mpeg_ts_in_rtp(self) -> None:
        movie = self.make("movie.mp4", f"{PICTURE} {tone(440)} {X264} -x264-params b-adapt=0 -c:a aac")
        hevc = self.make("hevc.mp4", f"{PICTURE} {tone(440)} {X265}:b-adapt=0 -c:a libopus -ac 2")
        play = "ffmpeg -v error -re -i"

        def as_rtp(source: Path, sdp: str, ports: list[int], options: str = "") -> str:
            return f"{play} {source} -sdp_file {sdp} " + " ".join(
                f"-map 0:{track} -c copy {options} -f rtp rtp://127.0.0.1:{port}" for track, port in enumerate(ports))

        def described(source: Path, sdp: str, ports: list[int]) -> str:
            self.assertEqual(self.studio.shell(as_rtp(source, sdp, ports, "-t 0")).wait(PATIENCE), 0)
            return (self.folder / sdp).read_text()

        ports = [free_port(), free_port()]
        described(hevc, "hevc.sdp", ports)
        self.ingest("sdp", "hevc.sdp")
        self.senders.append(as_rtp(hevc, "unused.sdp", ports))

        ports = [free_port(), free_port()]
        described(movie, "prompt.sdp", ports)
        self.ingest("prompt", "prompt.sdp")
        self.senders.append(as_rtp(movie, "unused.sdp", ports).replace(
            " -sdp_file", f" -re -i {movie} -sdp_file").replace("-map 0:1", "-map 1:1"))

        ports = [free_port(), free_port()]
        description = described(movie, "camera.sdp", ports)
        camera = self.enterContext(closing(RtspCamera(ports, description, "admin:pass word")))
        (self.folder / "password").write_text("pass word\n")
        self.ingest("wrong-password", f"rtsp://admin:secret@127.0.0.1:{camera.port}/main")
        wait_until(lambda: "401" in self.reason_on_status_page("wrong-password"), "the password is refused")
        self.assertNotIn("secret", self.studio.log_of("wrong-password"))
        self.studio.ingests["wrong-password"].terminate()
        self.studio.ingests.pop("wrong-password").wait(PATIENCE)
        self.ingest("rtsp", f"rtsp://admin@127.0.0.1:{camera.port}/main", "--passphrase-file password")
        self.senders.append(as_rtp(movie, "unused.sdp", ports))

        ports = [free_port()]
        lossy = self.enterContext(closing(RtspCamera(ports, described(movie, "lossy.sdp", ports), "a:b")))
        lossy.loses = (100, 201, 302)
        self.ingest("lossy", f"rtsp://a:b@127.0.0.1:{lossy.port}")
        self.senders.append(as_rtp(movie, "unused.sdp", ports))

        rtmp = f"rtmp://127.0.0.1:{free_port()}/live"
        self.ingest("rtmp", f"{rtmp}/key")
        self.studio.shell(f"ffmpeg -v quiet -re -i {movie} -c copy -f flv {rtmp}/guess").wait(PATIENCE)
        self.assertIn("wrong stream key", self.studio.log_of("rtmp"))
        self.senders.append(f"{play} {movie} -c copy -f flv -flvflags no_duration_filesize {rtmp}/key")

        address = f"rtp://127.0.0.1:{free_port()}"
        self.ingest("ts-in-rtp", address)
        self.senders.append(f"{play} {movie} -an -c copy -f rtp_mpegts {address}")

        start = time.time()
        self.start("sdp", "prompt", "rtsp", "rtmp", "ts-in-rtp", "lossy")
        self.finish()
        aligned = self.aligned_frames(["prompt", "rtmp", "ts-in-rtp"], start)
        # From one input, ffmpeg holds these pictures for their sound and polls too, which hides their least delay.
        aligned += self.aligned_frames(["sdp", "rtsp"], start, or_assumed=True)
        kept = {checksum for _, checksum in decoded(self.file_of("lossy"))}
        self.assertLess(kept, {checksum for _, checksum in decoded(movie)})
        self.assertGreater(len(kept), 30 * SECONDS - 3 * 17)
        usual = [("h264", 0), ("aac", 1)]
        for name, source, streams in (("sdp", hevc, [("hevc", 0), ("opus", 2)]), ("rtsp", movie, usual),
                                      ("rtmp", movie, usual), ("ts-in-rtp", movie, [("h264", 0)]),
                                      ("prompt", movie, usual)):
            with self.subTest(name):
                self.assert_pictures(name, source)
                self.assert_spacing(name, aligned)
                self.assert_sound(name, streams)

    def test_every_track_of_sound_sound_alone_and_sound_that_starts_late(self) -> None:
        maps = "-map 0 " + "-map 1 " * 6
        many = self.make("many.ts", f"{PICTURE} {tone(440)} {maps} {X264} -bf 0 -c:a:0 aac -c:a:1 mp2 -c:a:2 ac3 "
                         "-ac:a:2 6 -c:a:3 libopus -ac:a:3 6 -c:a:4 aac -filter:a:4 aformat=channel_layouts=quad "
                         "-c:a:5 aac -ac:a:5 6 -muxdelay 0")
        self.over_udp("many", many)
        self.over_udp("alone", self.make("alone.ts", f"{tone(440)} -c:a libopus"))
        late = self.make("late.ts", f"{PICTURE} -itsoffset 4 {tone(440, SECONDS - 4)} {X264} -bf 0 -c:a ac3")
        self.over_udp("late", late, muxer=f"{TS} -max_interleave_delta 1")
        self.start("many", "alone", "late")
        self.finish()
        clipped = self.cluster.run("clip", "--to", str(self.folder / "clip"), "--format", "mov", "--last-s", "25",
                                   "many", "alone", "late")
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        expected = {"many": [("h264", 0), ("aac", 1), ("mp2", 1), ("ac3", 6), ("opus", 6), ("aac", 4), ("aac", 6)],
                    "alone": [("opus", 1)], "late": [("h264", 0), ("ac3", 1)]}
        self.assertEqual(sorted(file.name for file in (self.folder / "clip").iterdir()),
                         ["alone.mov", "gaps.csv", "late.mov", "many.mov"])
        for name, streams in expected.items():
            with self.subTest(name):
                self.assertEqual([count for _, count in streams_in(self.folder / "clip" / f"{name}.mov")],
                                 [count for _, count in streams])
                self.assert_sound(name, streams, SECONDS - 4 if name == "late" else SECONDS)
        self.assert_pictures("late", late)
        picture_start, sound_start = (decoded(self.file_of("late"), stream)[0][0] for stream in ("v:0", "a:0"))
        self.assertAlmostEqual(sound_start, picture_start, delta=0.05)
        self.assertAlmostEqual(sound_start + leading_silence(self.file_of("late")) - picture_start, 4, delta=0.05)

    def test_restarts_programs_variable_rates_and_intra_refresh(self) -> None:
        halves = [self.make(f"half{crf}.ts", f"{PICTURE} -ss {start} -t 5 {X264} -bf 0 -crf {crf}")
                  for start, crf in ((0, 20), (5, 30))]
        self.over_udp("new-pps", *halves)
        varying = self.make("varying.ts", f"{PICTURE} -vf settb=1/90000,setpts='N*3000+(N*N-7*trunc(N*N/7))*300' "
                            f"{X264} -bf 0 -fps_mode passthrough -enc_time_base 1:90000")
        self.over_udp("varying", varying)
        two = self.make("two.nut", f"{PICTURE} -f lavfi -i testsrc=s=64x64:r=30:d={SECONDS},format=yuv420p {tone(440)} "
                        f"-map 0 -map 1 -map 2 {X264} -bf 0 -c:a mp2")
        for name, options in (("first", ""), ("second", "--program 2")):
            self.over_udp(name, two, muxer=f"{TS} -program st=0 -program st=1:st=2", options=options)
        hevc = self.make("hevc.ts", f"{PICTURE} -t 6 {X265}:b-adapt=0:open-gop=0")
        self.over_udp("hevc", hevc, wait=4)
        refreshing = self.make("refreshing.ts",
                               f"{PICTURE} {X264} -g 30 -tune zerolatency -x264-params intra-refresh=1")
        refreshed = [f"refresh{number}" for number in range(3)]
        for number, name in enumerate(refreshed):
            self.over_udp(name, refreshing, wait=number / 3)
        self.over_udp("long-gop", self.make("long.ts", f"{PICTURE} {X264} -g 90"))
        self.over_udp("mpeg2", self.make("mpeg2.ts", f"{PICTURE} {tone(440)} -c:v mpeg2video -c:a eac3"))
        self.over_udp("matroska", two, muxer="-f matroska -cluster_time_limit 100 -flush_packets 1")

        self.start("new-pps", "varying", "first", "second", "hevc")
        both = self.studio.shell("exec framealign serve first hevc >both.ts")
        for name, cause in (("mpeg2", "MPEG-2 video"), ("mpeg2.audio", "eac3"), ("matroska", "Matroska")):
            wait_until(lambda: cause in self.reason_on_status_page(name), f"the status page names {cause}")
            wait_until(lambda: cause in self.studio.log_of(name.removesuffix(".audio")), f"the log names {cause}")
        time.sleep(3)
        clipped = self.cluster.run("clip", "--to", str(self.folder / "clip"), "--last-s", "2", *refreshed)
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        self.outputs.append(both)
        self.finish()

        for name, sources in (("new-pps", halves), ("varying", [varying]), ("first", [two]), ("hevc", [hevc])):
            with self.subTest(name):
                self.assert_pictures(name, *sources)
        self.assert_sound("first", [("h264", 0)])
        self.assert_sound("second", [("h264", 0), ("mp2", 1)])
        self.assertEqual(streams_in(self.folder / "both.ts"), [("h264", 0), ("hevc", 0)])
        self.assertIn("more than 2 s apart", self.studio.log_of("long-gop"))
        self.assertNotIn("more than 2 s apart", self.studio.log_of("first"))
        whole = {checksum for _, checksum in decoded(refreshing)}
        for name in refreshed:
            pictures = decoded(self.folder / "clip" / f"{name}.mp4")
            self.assertEqual(pictures[0][0], 0, name)
            self.assertLessEqual({checksum for _, checksum in pictures}, whole)
        rows = csv.DictReader((self.folder / "take/gaps.csv").read_text().splitlines())
        self.assertEqual([row for row in rows if row["camera"] == "first" and row["in_file"] == "no"], [])


if __name__ == "__main__":
    unittest.main()
