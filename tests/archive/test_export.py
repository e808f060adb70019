"""A recording goes to an editor. With FCPXML_DTD set to Apple's file for version 1.10, that judges it too."""
import json
import os
import subprocess
import time
import unittest
from fractions import Fraction
from pathlib import Path
from typing import Any
from urllib.parse import unquote
from xml.etree import ElementTree

from archived_show import ArchivedShow
from cluster import Cluster, wait_until
from control import Api
from multiview import Multiview
from numbered_loops import GOP, LOOP_FRAMES, MARK
from studio import FPS
from switcher import TICKS_PER_FRAME, Decoder, Router


def frames_in(element: ElementTree.Element, attribute: str) -> int:
    frames = Fraction(element.attrib[attribute].rstrip("s")) * FPS
    assert frames.denominator == 1
    return int(frames)


def otio_shots(track: Any, at: int) -> list[tuple[int, int, int]]:
    shots = []
    for item in track["children"]:
        start, length = (item["source_range"][field]["value"] for field in ("start_time", "duration"))
        if "media_reference" in item:
            shots.append((at, start, length))
        at += length
    return shots


class ExportTest(unittest.TestCase):
    def test_one_exposure_is_at_one_time_in_every_angle(self) -> None:
        cluster = self.enterContext(Cluster())
        show = ArchivedShow(cluster)
        day = show.folder / "day one"
        show.play({"left": "h264-b", "left.audio": "adts"})
        router = Router(show.studio, "--destination air=left --delay-ms 800")
        multiview = Multiview(show.studio)
        api = Api(multiview.port, multiview.issue("anna"))
        recorder = show.record(day, "--rewind-s", "5", "--keep-ledger")
        broken = show.play({"right<1>": "h264-b"})
        wait_until((day / "right%3C1%3E.mp4").exists, "it records the second camera")
        broken.kill()
        time.sleep(1)
        show.play({"right<1>": "h264-b"})
        wait_until(lambda: router.route("air", "right<1>").returncode == 0, "the router cuts")
        mark = api.ask("POST", "/marks", {"name": "1 & 0", "cameras": ["left"], "in": -0.5, "out": -0.1})
        notes = day / "notes.json"
        wait_until(lambda: notes.exists() and all(word in notes.read_text() for word in ("right", "&")), "it has both")
        show.stop(recorder)
        show.wipe_cluster()
        archived = Api(Multiview(show.studio, f"--from '{day}'").port, api.headers["Authorization"].split()[1])
        wait_until(lambda: archived.exchange("GET", "/marks") == (200, {"marks": [mark]}), "its archive has the mark")

        text = show.must("export", day, "--format", "fcpxml")
        if dtd := os.environ.get("FCPXML_DTD"):
            subprocess.run(["xmllint", "--noout", "--nonet", "--dtdvalid", dtd, "-"], input=text, text=True, check=True)
        root = ElementTree.fromstring(text)
        numbers = {}  # of each asset's pictures, by their timecodes
        for asset in root.iter("asset"):
            file = Path(unquote(asset[0].attrib["src"].removeprefix("file://")))
            self.assertNotIn(b"moov", file.read_bytes()[:100], "it is still fragmented")
            numbers[asset.get("id")] = {frames_in(asset, "start") + round(picture.pts / TICKS_PER_FRAME): picture.number
                                        for picture in Decoder(show.studio, f"file:{file}").ended()}
        shots: dict[str, list[tuple[int, int, int]]] = {}
        leads = set()  # of a picture's number over its place
        for clip in root.iter("asset-clip"):
            offset, start, length = (frames_in(clip, name) for name in ("offset", "start", "duration"))
            shots.setdefault(clip.attrib["name"], []).append((offset, start, length))
            for frame in range(length):
                if (number := numbers[clip.get("ref")].pop(start + frame, None)) is not None:
                    leads.add((number - MARK - offset - frame) % LOOP_FRAMES)
        self.assertEqual(len(leads), 1)
        self.assertFalse(any(numbers.values()), "some pictures are in no angle")
        self.assertEqual({name: len(its) for name, its in shots.items()}, {"left": 1, "right<1>": 2})
        first, second = root.findall(".//project[@name='air']//mc-clip")
        self.assertEqual([first.get("name"), second.get("name")], ["left", "right<1>"])
        self.assertEqual((frames_in(second, "offset") + leads.pop()) % GOP, 0, "the router cut at a keyframe")
        marker = root.findall(".//project[@name='air']//marker[@value='1 & 0']")[0]
        self.assertAlmostEqual(frames_in(marker, "start"), frames_in(second, "offset"), delta=2 * FPS)

        otio = json.loads(show.must("export", day, "--format", "otio"))
        origin = otio["global_start_time"]["value"]
        tracks = {track["name"]: otio_shots(track, origin)
                  for track in otio["tracks"]["children"] if track["kind"] == "Video"}
        self.assertEqual(tracks.pop("air")[-1][0], frames_in(second, "offset"))
        self.assertEqual(tracks, shots)
        self.assertEqual([(mark["name"], origin + mark["marked_range"]["start_time"]["value"])
                          for mark in otio["tracks"]["markers"]], [("1 & 0", frames_in(marker, "start"))])
        # As when a standby's file has the pictures of another file's hole.
        gaps = day / "gaps.csv"
        gaps.write_text(gaps.read_text() + gaps.read_text().replace("right<1>", "left"))
        cluster.environment["TZ"] = "XYZ-5:30"
        self.assertEqual(show.must("export", day), text)
        (day / "damaged.mp4").write_bytes(bytes(100))
        partial = cluster.run("export", str(day))
        self.assertEqual((partial.returncode, partial.stdout), (1, text))
        self.assertIn("damaged.mp4 is left out", partial.stderr)


if __name__ == "__main__":
    unittest.main()
