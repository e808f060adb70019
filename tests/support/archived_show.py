"""Numbered cameras that a recorder archives."""
import os
import shutil
import subprocess
import time
from pathlib import Path

import numbered_loops
from cluster import LIBRARY_PYTHON, PATIENCE, Cluster, wait_until
from studio import FFMPEG, Studio


def clock_text(seconds: float) -> str:
    return time.strftime("%H:%M:%S", time.localtime(seconds)) + f".{int(seconds % 1 * 1000):03}"


def checksums(file: Path) -> list[str]:
    """Of each decoded picture and frame of sound, with its time."""
    done = subprocess.run([*FFMPEG, "-v", "error", "-copyts", "-i", file, "-fps_mode", "passthrough", "-f", "framemd5",
                           "-"], capture_output=True, text=True, check=True)
    assert not done.stderr, done.stderr
    return [row for row in done.stdout.splitlines() if not row.startswith("#")]


class ArchivedShow:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.studio, self.folder = cluster, Studio(cluster), cluster.folder
        self.house_start = time.monotonic_ns()

    def play(self, kinds: dict[str, str]) -> subprocess.Popen[str]:
        plans = [f"{name}:{numbered_loops.make_loop(self.folder, kind)}:20:0" for name, kind in kinds.items()]
        player = self.cluster.start(*LIBRARY_PYTHON, numbered_loops.__file__, self.studio.machine.socket,
                                    str(self.house_start), "0", *plans)
        wait_until(lambda: kinds.keys() <= {camera["name"] for camera in self.cluster.status()["cameras"]
                                            if camera["state"] == "on_air"}, "the cameras are on air")
        return player

    def must(self, *words: str | Path) -> str:
        done = self.cluster.run(*map(str, words))
        assert done.returncode == 0, done.stderr
        return done.stdout

    def record(self, place: str | Path, *options: str) -> subprocess.Popen[str]:
        return self.cluster.start(self.cluster.program, "record", "*", "--to", place, *options)

    def wait_until_archived(self, place: str | Path, moment: float) -> None:
        wanted = time.strftime("%F %T", time.localtime(moment + 1))

        def holds() -> bool:
            rows = self.cluster.run("archive", str(place)).stdout.splitlines()[1:]
            return bool(rows) and all(" ".join(row.split()[3:5]) >= wanted for row in rows)
        wait_until(holds, "the archive has that moment")

    @staticmethod
    def stop(process: subprocess.Popen[str]) -> None:
        process.terminate()
        assert process.wait(PATIENCE) == 0

    def wipe_cluster(self) -> None:
        for process in [self.cluster.agent, *self.cluster.nodes.values()]:
            process.kill()
            process.wait()
        shutil.rmtree(self.folder / "data")

    def clip(self, name: str, *words: str | Path) -> dict[str, list[str]]:
        self.must("clip", *words, "--to", self.folder / name)
        return {file: checksums(self.folder / name / file) for file in os.listdir(self.folder / name) if "mp4" in file}
