"""Runs a file of tests, and describes the machine and the clusters at each failure: with_diagnosis.py FILE [OPTION...]

That happens before the test cleans up, while its processes still run."""
import os
import runpy
import shutil
import sys
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from cluster import Cluster

STEAL_COLUMN = 8  # of the first line of /proc/stat


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[STEAL_COLUMN]) / os.sysconf("SC_CLK_TCK")


class DiagnosingResult(unittest.TextTestResult):
    began = time.monotonic()
    stolen_before = stolen_seconds()

    def addError(self, test: unittest.TestCase, err: Any) -> None:
        super().addError(test, err)
        self.diagnose()

    def addFailure(self, test: unittest.TestCase, err: Any) -> None:
        super().addFailure(test, err)
        self.diagnose()

    def addSubTest(self, test: unittest.TestCase, subtest: unittest.TestCase, err: Any) -> None:
        super().addSubTest(test, subtest, err)
        if err:
            self.diagnose()

    def diagnose(self) -> None:
        folder = tempfile.gettempdir()
        lines = [f"free in {folder}: {shutil.disk_usage(folder).free / 1e9:.1f} GB",
                 f"load: {os.getloadavg()[0]:.1f} on {os.cpu_count()} cores",
                 f"stolen by the host: {stolen_seconds() - self.stolen_before:.1f} s of CPU "
                 f"in {time.monotonic() - self.began:.0f} s"]
        for file in sorted(Path("/proc/pressure").glob("*")):
            lines += [f"pressure on {file.name}: {line}" for line in file.read_text().splitlines()]
        print(*lines, *(cluster.describe() for cluster in Cluster.running), sep="\n", file=sys.stderr)


if __name__ == "__main__":
    del sys.argv[0]
    sys.path.insert(0, str(Path(sys.argv[0]).parent))
    unittest.TextTestRunner.resultclass = DiagnosingResult
    runpy.run_path(sys.argv[0], run_name="__main__")
