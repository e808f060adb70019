"""The generator, against a real agent."""
import re
import unittest

from cluster import Cluster


class GenerateTest(unittest.TestCase):
    def test_every_generated_frame_is_saved(self) -> None:
        cluster = self.enterContext(Cluster())
        result = cluster.run("generate", "--cameras", "2", "--prefix", "stage", "--mbps", "1", "--b-frames", "2",
                             "--buffer-ms", "20,200", "--drift-ppm", "200", "--duration-s", "2")
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        taken, saved = map(int, re.findall(r"(\d+) frames taken, (\d+) saved", result.stdout)[-1])
        self.assertAlmostEqual(taken, 240, delta=2)
        self.assertEqual(saved, taken)

        refused = cluster.run("generate", "--fps", "59.94")
        self.assertEqual(refused.returncode, 2)
        self.assertIn("60000/1001", refused.stderr)


if __name__ == "__main__":
    unittest.main()
