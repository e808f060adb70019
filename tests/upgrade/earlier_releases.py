"""The real programs of earlier releases, for the tests that are run by hand."""
import os
import subprocess
from pathlib import Path

from cluster import BUILD

FOLDER = Path(os.environ.get("FRAMEALIGN_RELEASES", BUILD / "releases")).absolute()


def program_of(commit: str) -> Path:
    """It is built from that commit, in FOLDER/COMMIT/build, unless it is there already."""
    source = FOLDER / commit
    build = source / "build"
    if not (build / "framealign").exists():
        source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "archive", commit], cwd=Path(__file__).parents[2])
        subprocess.run(["tar", "-x"], input=archive, cwd=source, check=True)
        subprocess.run(["cmake", "-S", source, "-B", build, "-GNinja", "-DCMAKE_BUILD_TYPE=Release"], check=True)
        subprocess.run(["ninja", "-C", build, "programs"], check=True)
    return build / "framealign"
