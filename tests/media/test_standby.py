"""A camera with two stock encoders, each run by its own agent from one show file."""
import json
import os
import signal
import subprocess
import time
import unittest
from itertools import groupby

from cluster import Cluster, processes_under, wait_until
from studio import FPS, Camera, Studio, numbers_in, take_precedence
from switcher import Decoder, Picture, Router, marked

GOP = 30
MARKS = {"first": 1, "spare": 2}


def setUpModule() -> None:
    take_precedence()


def start_pair(studio: Studio) -> dict[str, subprocess.Popen[str]]:
    cluster = studio.cluster
    sources = {machine: Camera("wide", "udp", lookahead=0, b_frames=0, gop=GOP, mistakes=marked(mark))
               for machine, mark in MARKS.items()}
    studio.start_exposing(list(sources.values()))
    once_mended = f"while [ -e {cluster.folder / 'broken'} ]; do sleep 0.05; done; "
    (cluster.folder / "pair.toml").write_text("".join(
        f'[[camera]]\nname = "wide"\nmachine = "{machine}"\nstandby = {json.dumps(machine == "spare")}\n'
        f'from = "{studio.address_of(camera)}"\n'
        f"encoder = {json.dumps(once_mended + studio.encoder_of(camera))}\n"
        for machine, camera in sources.items()))
    return {machine: studio.shell(f"exec framealign agent --name {machine} --show pair.toml "
                                  f"--socket {cluster.folder}/{machine}.sock") for machine in MARKS}


def wait_until_both_are_ready(cluster: Cluster) -> None:
    wait_until(lambda: [pair["problem"] for pair in cluster.status()["standbys"]] == [""], "both are ready")


class StandbyTest(unittest.TestCase):
    def test_a_routers_reader_and_a_recording_outlast_both_sources(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        studio = Studio(cluster, punctual=True)
        agents = start_pair(studio)

        def signal_all_of(machine: str, number: int, program: str = "") -> None:
            for process, command in processes_under(agents[machine].pid).items():
                if program in command:
                    os.kill(process, number)

        def wait_until_shown(machine: str) -> None:
            wait_until(lambda: decoder.pictures[-1].mark == MARKS[machine], f"{machine} is shown")

        wait_until_both_are_ready(cluster)
        recorder = studio.shell("exec framealign record wide --to iso")
        decoder = Decoder(studio, Router(studio, "--destination program=wide").url("program"))
        decoder.wait_for(FPS)
        cluster.run("on-air", "first").check_returncode()
        wait_until_shown("first")
        before = len(decoder.pictures)

        (cluster.folder / "broken").touch()  # or it could be back before the spare's next keyframe
        signal_all_of("first", signal.SIGKILL, "ffmpeg")
        wait_until_shown("spare")
        (cluster.folder / "broken").unlink()
        wait_until(lambda: cluster.run("on-air", "first").returncode == 0, "the first is back on air")
        wait_until_shown("first")
        decoder.wait_for(2 * FPS)
        agents["first"].send_signal(signal.SIGSTOP)  # it closes nothing
        wait_until_shown("spare")

        pictures = decoder.pictures[before:]
        steps = [(b.number - a.number, a.mark != b.mark) for a, b in zip(pictures, pictures[1:])]
        changes = [step for step, is_a_change in steps if is_a_change]
        print("steps at each change of source:", changes)
        death, word, power_loss = changes
        self.assertEqual({step for step, is_a_change in steps if not is_a_change}, {1})
        self.assertEqual(word, 1)
        for step in (death, power_loss):
            self.assertIn(step, range(1, 2 * GOP))

        agents["spare"].send_signal(signal.SIGSTOP)
        time.sleep(7)  # longer than SRT waits for a silent peer
        for agent in agents.values():
            agent.send_signal(signal.SIGCONT)
        decoder.wait_for(FPS)
        self.assertEqual(decoder.log.read_text(), "")

        for agent in agents.values():
            agent.terminate()
        self.assertEqual([agent.wait() for agent in agents.values()], [0, 0])
        recorder.terminate()
        self.assertEqual(recorder.wait(), 0)
        recorded = [number for file in (cluster.folder / "iso").rglob("*.mp4") for number in numbers_in(file)]
        first_is_back = next(b.number for a, b in zip(pictures, pictures[1:]) if a.mark > b.mark)
        self.assertLessEqual(set(range(pictures[0].number, first_is_back)), set(recorded))
        self.assertEqual({recorded.count(number) for number in range(first_is_back, decoder.pictures[-1].number - GOP)},
                         {2})

    def test_a_cameras_first_file_has_what_was_on_air(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        studio = Studio(cluster, punctual=True)
        start_pair(studio)
        wait_until_both_are_ready(cluster)

        def put_on_air(machine: str) -> None:
            wait_until(lambda: cluster.run("on-air", machine).returncode == 0, f"{machine} is on air")
            since = studio.number_now()
            wait_until(lambda: studio.number_now() > since + 3 * FPS, "it has been on air for a while")

        def pictures_in(file: str) -> list[Picture]:
            decoder = Decoder(studio, str(cluster.folder / file))
            pictures = decoder.ended()
            self.assertEqual(decoder.log.read_text(), "")
            return pictures

        for machine, mark in MARKS.items():
            put_on_air(machine)
            cluster.run("clip", "wide", "--last-s", "2", "--to", str(cluster.folder / machine)).check_returncode()
            self.assertEqual({picture.mark for picture in pictures_in(f"{machine}/wide.mp4")}, {mark})
            self.assertEqual((cluster.folder / machine / "on-air.tsv").read_text().split(), ["wide.2.mp4", "0", "off"])

        began = time.time()
        recorder = studio.shell("exec framealign record wide --to iso")
        wait_until((cluster.folder / "iso/wide.2.mp4").exists, "it has both sources")
        put_on_air("first")
        cluster.run("clip", "wide", "--last-s", str(time.time() - began), "--to",
                    str(cluster.folder / "change")).check_returncode()
        recorder.terminate()
        self.assertEqual(recorder.wait(), 0)

        aired = pictures_in("change/wide.mp4")
        self.assertEqual([mark for mark, _ in groupby(picture.mark for picture in aired)], [2, 1])
        self.assertEqual({b.number - a.number for a, b in zip(aired, aired[1:])}, {1})
        first, second = pictures_in("iso/wide.mp4"), pictures_in("iso/wide.2.mp4")
        self.assertEqual([{picture.mark for picture in file} for file in (first, second)], [{2}, {1}])
        rows = sorted(row.split() for row in (cluster.folder / "iso/on-air.tsv").read_text().strip().splitlines())
        self.assertEqual([(file, word) for file, _, word in rows],
                         [("wide.2.mp4", "off"), ("wide.2.mp4", "on"), ("wide.mp4", "off")])
        self.assertEqual(second[int(rows[1][1])].number, next(each.number for each in aired if each.mark == 1))

    def test_a_standby_needs_a_first_source_on_another_machine(self) -> None:
        cluster = Cluster()  # which is not started
        self.addCleanup(cluster.cleanup.close)
        first, standby = '[[camera]]\nname = "a"\nmachine = "m"\n', "standby = true\n"
        for text, complaint in [(first + standby, "no block above"), (first + first + standby, "needs another")]:
            (cluster.folder / "bad.toml").write_text(text)
            self.assertIn(complaint, cluster.run("show", str(cluster.folder / "bad.toml")).stderr)


if __name__ == "__main__":
    unittest.main()
