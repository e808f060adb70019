"""The Debian package, unpacked into a folder. Nothing is installed."""
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from cluster import BUILD, Cluster

UNITS = "usr/lib/systemd/system"


def output_of(*command: str | Path, environment: dict[str, str] | None = None) -> str:
    done = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if done.returncode != 0:
        raise AssertionError(f"{command} exited with {done.returncode}: {done.stdout}")
    return done.stdout


class PackageTest(unittest.TestCase):
    folder: Path
    package: Path
    root: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        output_of("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", cls.folder)
        cls.package, = cls.folder.glob("framealign_*.deb")
        cls.root = cls.folder / "root"
        output_of("dpkg-deb", "--raw-extract", cls.package, cls.root)

    def test_it_has_what_the_docs_name_and_depends_on_what_it_links(self) -> None:
        for name in ["usr/include/framealign/framealign.h", "usr/share/framealign/framealign.toml",
                     "usr/share/framealign/alerts.yml", "usr/share/framealign/scenarios/demo.toml",
                     "usr/share/doc/framealign/running.md", "usr/lib/sysctl.d/10-framealign.conf",
                     "usr/lib/modules-load.d/framealign.conf",
                     "usr/lib/sysusers.d/framealign.conf", "usr/lib/tmpfiles.d/framealign.conf"]:
            self.assertTrue((self.root / name).is_file(), name)
        for script in ["postinst", "prerm"]:
            self.assertTrue((self.root / "DEBIAN" / script).stat().st_mode & 0o100, script)
        depends = output_of("dpkg-deb", "--field", self.package, "Depends")
        for needed in ["adduser", "libssl", "libavformat"]:
            self.assertIn(needed, depends)

    def test_its_programs_carry_a_show_to_its_python_library(self) -> None:
        cluster = self.enterContext(Cluster(self.root / "usr/bin/framealign"))
        cluster.start_cameras(1)
        self.assertIn("history", cluster.run("clip", "--help").stdout)  # which is another program's
        script = ("import framealign; print(framealign.__file__)\n"
                  "with framealign.Subscriber(['cam-0']) as subscriber:\n"
                  "    print(next(group for group in subscriber if group.frames).frames[0].camera)")
        packages = self.root / "usr/lib/python3/dist-packages"
        printed = output_of("timeout", "90", sys.executable, "-B", "-c", script,
                            environment={**cluster.environment, "PYTHONPATH": str(packages)})
        self.assertEqual(printed.splitlines(), [str(packages / "framealign/__init__.py"), "cam-0"])

    def test_systemd_finds_nothing_wrong_with_its_units(self) -> None:
        machine = self.folder / "machine"
        shutil.copytree(self.root, machine, symlinks=True)
        for target in Path("/lib/systemd/system").glob("*.target"):
            shutil.copy(target, machine / UNITS)
        self.assertEqual(output_of("systemd-analyze", "verify", f"--root={machine}", "--recursive-errors=no",
                                   "framealign-agent.service", "framealign-gateway.service",
                                   "framealign-node@a.service"), "")
        for unit in (self.root / UNITS).iterdir():
            program, *arguments = re.findall(r"^ExecStart=(.*)", unit.read_text(), re.MULTILINE)[0].split()
            accepted = output_of(self.root / "usr/bin" / program, arguments[0], "--help")
            for option in arguments[1::2]:
                self.assertIn(f"{option} ", accepted)


if __name__ == "__main__":
    unittest.main()
