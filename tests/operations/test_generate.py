"""The generator, against a real agent."""
import re
import unittest

from cluster import Cluster, wait_until


class GenerateTest(unittest.TestCase):
    def test_every_generated_frame_is_saved(self) -> None:
        cluster = self.enterContext(Cluster())
        result = cluster.run("generate", "--cameras", "2", "--prefix", "stage", "--mbps", "1", "--b-frames", "2",
                             "--buffer-ms", "20,200", "--drift-ppm", "200", "--duration-s", "2")
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        taken, saved = map(int, re.findall(r"(\d+) frames taken, (\d+) saved", result.stdout)[-1])
        self.assertAlmostEqual(taken, 240, delta=2)
        self.assertEqual(saved, taken)

        refused = cluster.run("generate", "--fps", "59,94")
        self.assertEqual(refused.returncode, 2)
        self.assertIn("60000/1001", refused.stderr)

    def test_a_signal_closes_its_cameras(self) -> None:
        cluster = self.enterContext(Cluster())
        generator = cluster.start(cluster.program, "generate", "--cameras", "2", "--mbps", "0.2")

        def states() -> list[str]:
            return [camera["state"] for camera in cluster.status()["cameras"]]
        wait_until(lambda: states() == ["on_air"] * 2, "its cameras are on air")
        generator.terminate()
        self.assertEqual(generator.wait(), 0)
        wait_until(lambda: states() == ["stopped"] * 2, "its cameras are stopped")


if __name__ == "__main__":
    unittest.main()
