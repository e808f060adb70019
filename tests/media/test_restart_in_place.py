"""An agent becomes another program, while the cameras of its show file go on."""
import json
import signal
import unittest

from cluster import PATIENCE, Cluster, processes_under, wait_until
from studio import Camera, Studio, numbers_in


class RestartInPlaceTest(unittest.TestCase):
    def test_a_recording_has_every_picture(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        studio = Studio(cluster, punctual=True)
        camera = Camera("wide", "udp")
        studio.start_exposing([camera])
        (cluster.folder / "booth.toml").write_text(
            f'[[camera]]\nname = "wide"\nmachine = "booth"\nfrom = "{studio.address_of(camera)}"\n'
            f"encoder = {json.dumps(studio.encoder_of(camera))}\n")
        installed = cluster.folder / "installed"
        installed.symlink_to(cluster.program)
        agent = studio.shell(f"exec {installed} agent --name booth --show booth.toml "
                             f"--socket {cluster.folder}/booth.sock 2>{studio.log_file('agent')}")

        def wait_for_start(number: int) -> None:
            wait_until(lambda: studio.log_of("agent").count("this machine is called") == number, "it has started")
            wait_until(lambda: ": aligned" in studio.log_of("agent").rpartition("takes encoders")[2], "it is on air")

        wait_for_start(1)
        recorder = studio.shell("exec framealign record wide --to iso")
        wait_until(lambda: list(cluster.folder.glob("iso/**/*.mp4")), "the recording has begun")
        children = processes_under(agent.pid)

        installed.unlink()
        agent.send_signal(signal.SIGUSR2)
        wait_until(lambda: "not restarting" in studio.log_of("agent"), "it finds no program")
        installed.symlink_to(cluster.program)
        for start in (2, 3):
            agent.send_signal(signal.SIGUSR2)
            wait_for_start(start)
        self.assertEqual(processes_under(agent.pid), children)

        last = studio.number_now()
        recorder.terminate()
        recorder.wait(PATIENCE)
        numbers = sorted(number for file in cluster.folder.glob("iso/**/*.mp4") for number in numbers_in(file))
        self.assertEqual(numbers, list(range(numbers[0], numbers[-1] + 1)))
        self.assertGreater(numbers[-1], last - camera.gop)

        agent.kill()
        wait_until(lambda: not children.keys() & processes_under(0).keys(), "its processes have ended with it")


if __name__ == "__main__":
    unittest.main()
