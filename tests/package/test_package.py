"""The Debian packages, unpacked into folders. Nothing is installed."""
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
import urllib.request
from pathlib import Path

from cluster import BUILD, PATIENCE, Cluster, free_node_port, wait_until
from gallery import Looped, Obs, Stage, framealign_source
from ports import claim_port
from studio import FPS, Camera, Studio, numbers_in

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
                     "usr/share/doc/framealign/CHANGELOG.md", "usr/share/doc/framealign/README.md",
                     "usr/share/doc/framealign/running.md", "usr/share/doc/framealign/show.md",
                     "usr/lib/sysctl.d/10-framealign.conf",
                     "usr/lib/modules-load.d/framealign.conf",
                     "usr/lib/sysusers.d/framealign.conf", "usr/lib/tmpfiles.d/framealign.conf"]:
            self.assertTrue((self.root / name).is_file(), name)
        for script in ["postinst", "prerm"]:
            self.assertTrue((self.root / "DEBIAN" / script).stat().st_mode & 0o100, script)
        depends = output_of("dpkg-deb", "--field", self.package, "Depends")
        for needed in ["adduser", "procps", "libssl", "libavformat"]:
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

    def test_one_file_runs_sixteen_encoders_two_switcher_feeds_a_recording_and_a_multiview(self) -> None:
        cluster = self.enterContext(Cluster(self.root / "usr/bin/framealign"))
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        studio = Studio(cluster)
        first_port = claim_port(*range(1, 17))
        names = [f"cam-{number}" for number in range(1, 17)]
        cameras = [Camera(name, lookahead=0, b_frames=0, picture_port=first_port + number, stream_port=0)
                   for number, name in enumerate(names, 1)]
        encoder = studio.ffmpeg(cameras[0]).replace(f":{first_port + 1}?", f":{{1+{first_port}}}?").partition(" | ")[0]
        router, multiview = (f"127.0.0.1:{free_node_port()}" for _ in range(2))
        (cluster.folder / "show.toml").write_text(f"""
            camera = [
              {{ name = "cam-{{1..8}}", machine = "stage" }},
              {{ name = "cam-{{9..16}}", machine = "booth" }},
              {{ name = "cam-*", genlocked = true, encoder = "{encoder}" }}]
            output = [
              {{ name = "iso", machine = "truck", run = "record", cameras = ["cam-*"], to = "iso" }},
              {{ name = "operators", machine = "truck", run = "multiview", listen = "{multiview}" }},
              {{ name = "switchers", machine = "truck", run = "router", listen = "{router}" }},
              {{ name = "switchers", destination = {{ program = "cam-1", preview = "cam-16" }} }}]
            """)
        studio.start_exposing(cameras)
        cluster.agent.send_signal(signal.SIGHUP)
        studio.add_machine("booth", raw_ppm=0)
        gateway = cluster.start(cluster.program, "gateway", "--name", "truck", "--listen", f"unix:{cluster.folder}/g")
        wait_until(lambda: [c["state"] for c in cluster.status()["cameras"]] == ["on_air"] * 16, "all are on air")
        readers = [studio.shell(f'ffmpeg -v error -i "$(framealign srt-url {to} --at {router})" -c copy -t 3 {to}.ts')
                   for to in ["program", "preview"]]
        with urllib.request.urlopen(f"http://{multiview}/") as page:
            self.assertIn(b"Multiview", page.read())
        self.assertEqual([reader.wait(PATIENCE) for reader in readers], [0, 0])
        self.assertEqual({output["name"] for output in cluster.status()["outputs"]}, {"iso", "operators", "switchers"})
        gateway.terminate()
        self.assertEqual(gateway.wait(), 0)
        for file in ["program.ts", "preview.ts", *(f"iso/{name}.mp4" for name in names)]:
            numbers = numbers_in(cluster.folder / file)
            self.assertGreater(len(numbers), 2 * FPS, file)
            self.assertEqual(numbers, list(range(numbers[0], numbers[-1] + 1)), file)

    def test_gstreamer_finds_its_elements_where_it_looks_for_plugins(self) -> None:
        folder = output_of("pkg-config", "--variable=pluginsdir", "gstreamer-1.0").strip()
        environment = {"GST_PLUGIN_SYSTEM_PATH": f"{self.root}{folder}", "GST_REGISTRY": str(self.folder / "registry")}
        for element in ["framealignsrc", "framealignsink"]:
            self.assertIn("camera", output_of("gst-inspect-1.0", element, environment=environment))

    def test_the_plugin_for_obs_is_a_package_of_its_own_with_its_licence(self) -> None:
        self.assertNotIn("obs", output_of("dpkg-deb", "--field", self.package, "Depends"))
        package, = self.folder.glob("framealign-obs_*.deb")
        self.assertIn("libobs", output_of("dpkg-deb", "--field", package, "Depends"))
        root = self.folder / "obs"
        output_of("dpkg-deb", "--raw-extract", package, root)
        self.assertFalse((root / "DEBIAN/postinst").exists())
        self.assertIn("General Public License", (root / "usr/share/doc/framealign-obs/copyright").read_text())
        plugin, = root.glob("usr/lib/*/obs-plugins/*")
        self.assertTrue(("/" / plugin.relative_to(root)).with_name("obs-ffmpeg.so").exists())
        cluster = self.enterContext(Cluster(self.root / "usr/bin/framealign"))
        Stage(cluster, ppm=0).roll([Looped("quick", 20), Looped("slow", 800)])
        Obs(cluster, [framealign_source("quick"), framealign_source("slow")], plugin).wait_until_aligned([0, 1])

    def test_systemd_finds_nothing_wrong_with_its_units(self) -> None:
        machine = self.folder / "machine"
        shutil.copytree(self.root, machine, symlinks=True)
        shutil.copy("/bin/kill", machine / "usr/bin")
        for target in Path("/lib/systemd/system").glob("*.target"):
            shutil.copy(target, machine / UNITS)
        self.assertEqual(output_of("systemd-analyze", "verify", f"--root={machine}", "--recursive-errors=no",
                                   "framealign-agent.service", "framealign-gateway.service",
                                   "framealign-node@a.service", "framealign-relay.service"), "")
        for unit in (self.root / UNITS).iterdir():
            for command in re.findall(r"^Exec(?:Start=|Reload=(?!kill ))(.*)", unit.read_text(), re.MULTILINE):
                program, *arguments = command.split()
                accepted = output_of(self.root / "usr/bin" / program, arguments[0], "--help")
                for option in arguments[1::2]:
                    self.assertIn(f"{option} ", accepted)

    def test_units_outlive_a_child_that_is_killed_for_memory_and_wait_for_mounts(self) -> None:
        agent, gateway = ((self.root / UNITS / f"framealign-{name}.service").read_text()
                          for name in ["agent", "gateway"])
        for unit in [agent, gateway]:
            self.assertIn("\nOOMPolicy=continue\n", unit)
        self.assertRegex(gateway, "\nAfter=.*remote-fs.target")


if __name__ == "__main__":
    unittest.main()
