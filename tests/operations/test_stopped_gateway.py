"""What becomes of the outputs of a gateway that is stopped."""
import os
import signal
import time
import unittest

from cluster import Cluster, free_node_port, processes_under, wait_until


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

    def test_a_router_stays_on_air_while_a_recording_finishes(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        (cluster.folder / "show.toml").write_text(
            '[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\ncameras = ["*"]\nto = "iso"\n'
            f'[[output]]\nname = "desks"\nmachine = "truck"\nrun = "router"\nlisten = "127.0.0.1:{free_node_port()}"\n')
        gateway = cluster.start(cluster.program, "gateway", "--name", "truck",
                                "--listen", f"unix:{cluster.folder}/gateway.sock")

        def running(command: str) -> list[int]:
            return [pid for pid, words in processes_under(gateway.pid).items() if f"\0{command}\0" in words]
        wait_until(lambda: running("router") and running("record") and (cluster.folder / "iso").exists(), "both run")
        (recorder,), router = running("record"), running("router")
        os.kill(recorder, signal.SIGSTOP)  # as slow to finish as any
        try:
            gateway.terminate()
            time.sleep(2)
            self.assertEqual(running("router"), router)
        finally:
            os.kill(recorder, signal.SIGCONT)
        self.assertEqual(gateway.wait(), 0)


if __name__ == "__main__":
    unittest.main()
