"""A camera with two stock encoders, each run by its own agent from one show file."""
import json
import os
import signal
import time
import unittest

from cluster import Cluster, processes_under, wait_until
from studio import FPS, Camera, Studio, numbers_in, take_precedence
from switcher import Decoder, Router, marked

GOP = 30
MARKS = {"first": 1, "spare": 2}


def setUpModule() -> None:
    take_precedence()


class StandbyTest(unittest.TestCase):
    def test_a_routers_reader_and_a_recording_outlast_both_sources(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        studio = Studio(cluster, punctual=True)
        sources = {machine: Camera("wide", "udp", lookahead=0, b_frames=0, gop=GOP, mistakes=marked(mark))
                   for machine, mark in MARKS.items()}
        studio.start_exposing(list(sources.values()))
        broken = cluster.folder / "broken"  # or a killed encoder could be back before the standby's next keyframe
        once_mended = f"while [ -e {broken} ]; do sleep 0.05; done; "
        (cluster.folder / "pair.toml").write_text("".join(
            f'[[camera]]\nname = "wide"\nmachine = "{machine}"\nstandby = {json.dumps(machine == "spare")}\n'
            f'from = "{studio.address_of(camera)}"\n'
            f"encoder = {json.dumps(once_mended + studio.encoder_of(camera))}\n"
            for machine, camera in sources.items()))
        agents = {machine: studio.shell(f"exec framealign agent --name {machine} --show pair.toml "
                                        f"--socket {cluster.folder}/{machine}.sock") for machine in MARKS}

        def wait_until_both_are_ready() -> None:
            wait_until(lambda: [pair["problem"] for pair in cluster.status()["standbys"]] == [""], "both are ready")

        def signal_all_of(machine: str, number: int, program: str = "") -> None:
            for process, command in processes_under(agents[machine].pid).items():
                if program in command:
                    os.kill(process, number)

        def wait_until_shown(machine: str) -> None:
            wait_until(lambda: decoder.pictures[-1].mark == MARKS[machine], f"{machine} is shown")

        wait_until_both_are_ready()
        recorder = studio.shell("exec framealign record wide --to iso")
        decoder = Decoder(studio, Router(studio, "--destination program=wide").url("program"))
        decoder.wait_for(FPS)
        cluster.run("on-air", "first").check_returncode()
        wait_until_shown("first")
        before = len(decoder.pictures)

        broken.touch()
        signal_all_of("first", signal.SIGKILL, "ffmpeg")
        wait_until_shown("spare")
        broken.unlink()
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

    def test_a_standby_needs_a_first_source_on_another_machine(self) -> None:
        cluster = Cluster()  # which is not started
        self.addCleanup(cluster.cleanup.close)
        first, standby = '[[camera]]\nname = "a"\nmachine = "m"\n', "standby = true\n"
        for text, complaint in [(first + standby, "no block above"), (first + first + standby, "needs another")]:
            (cluster.folder / "bad.toml").write_text(text)
            self.assertIn(complaint, cluster.run("show", str(cluster.folder / "bad.toml")).stderr)


if __name__ == "__main__":
    unittest.main()
