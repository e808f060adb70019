"""What `finish` knows of the recordings of a gateway that was stopped."""
import unittest

from cluster import Cluster, wait_until


class StoppedGatewayTest(unittest.TestCase):
    def test_finish_still_names_a_recording_that_was_failing(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        (cluster.folder / "disk").touch()  # no folder can be made in it
        (cluster.folder / "show.toml").write_text(
            '[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\ncameras = ["*"]\nto = "disk/iso"\n')
        gateway = cluster.start(cluster.program, "gateway", "--name", "truck",
                                "--listen", f"unix:{cluster.folder}/gateway.sock")
        wait_until(lambda: "iso has ended on truck" in str(cluster.status()["problems"]), "the recording fails")
        gateway.terminate()
        self.assertEqual(gateway.wait(), 0)

        def awaits_it() -> bool:
            done = cluster.run("finish", "--timeout", "3", "--without", "truck")
            self.assertNotEqual(done.returncode, 0, done.stdout)
            return "the show file expects iso;" in done.stdout + done.stderr
        wait_until(lambda: "iso has ended" not in str(cluster.status()["problems"]), "the nodes know of the stop")
        wait_until(awaits_it, "`finish` names it")


if __name__ == "__main__":
    unittest.main()
