"""What a test of real processes prints when it fails."""
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import with_diagnosis

FAILING = """
import unittest
from cluster import Cluster

class Failing(unittest.TestCase):
    def runTest(self):
        node = self.enterContext(Cluster()).nodes["node2"]
        node.kill()
        self.assertEqual(node.wait(), 0)

unittest.main()
"""


class DiagnosisTest(unittest.TestCase):
    def test_a_failure_describes_the_machine_and_the_cluster_before_it_is_ended(self) -> None:
        file = Path(self.enterContext(tempfile.TemporaryDirectory())) / "failing.py"
        file.write_text(FAILING)
        failed = subprocess.run([sys.executable, "-B", with_diagnosis.__file__, file], capture_output=True, text=True)
        self.assertEqual(failed.returncode, 1)
        for line in ("free in .* GB", "stolen by the host", "running: .* node --name node1",
                     "exit code -9: .* node --name node2", "(?s)status:\n.*node3"):
            self.assertRegex(failed.stderr, line)


if __name__ == "__main__":
    unittest.main()
