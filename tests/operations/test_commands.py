"""What an engineer types, against real processes."""
import os
import re
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import BUILD, PATIENCE, free_node_port, wait_until
from small_show import ShowTest, groups_in, numbers_in


def framealign(*arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([BUILD / "framealign", *arguments], capture_output=True, text=True, timeout=PATIENCE)


class UsageTest(unittest.TestCase):
    def test_every_subcommand_has_help_and_a_version_and_refuses_nonsense(self) -> None:
        names = re.findall(r"^  ([a-z]+) ", framealign("--help").stdout, re.MULTILINE)
        self.assertLessEqual({"node", "agent", "watch", "status", "check", "finish", "drain", "promote"}, set(names))
        for name in names:
            with self.subTest(name):
                self.assertIn("Usage:", framealign(name, "--help").stdout)
                self.assertRegex(framealign(name, "--version").stdout, r"^framealign \d")
                self.assertEqual(framealign(name, "--nonsense").returncode, 2)

    def test_a_reload_while_an_agent_or_a_gateway_reads_its_settings_does_not_kill_it(self) -> None:
        settings = Path(self.enterContext(tempfile.TemporaryDirectory())) / "framealign.toml"
        os.mkfifo(settings)
        for command in ("agent", "gateway"):
            process = self.enterContext(subprocess.Popen([BUILD / "framealign", command, "--settings", settings]))
            self.addCleanup(process.kill)
            with settings.open("w") as file:
                process.send_signal(signal.SIGHUP)
                file.write("a mistake")
            self.assertEqual(process.wait(PATIENCE), 2)

    def test_commands_say_so_when_no_node_answers(self) -> None:
        nowhere = ["--settings", "/dev/null", "--nodes", f"127.0.0.1:{free_node_port()}"]
        for command in (["status"], ["check"], ["finish", "--timeout", "0"], ["drain", "node1"]):
            with self.subTest(command):
                result = framealign(*command, *nowhere)
                self.assertNotEqual(result.returncode, 0)
                self.assertIn("no node", result.stdout + result.stderr)

    def test_a_list_in_place_of_an_address_is_named(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        done = framealign("node", "--settings", "/dev/null", "--name", "d", "--data", folder,
                          "--advertise", "127.0.0.4:7500,127.0.0.5:7500")
        self.assertIn("give just one address", done.stderr)

    def test_no_encoder_command_is_printed_that_could_never_be_aligned(self) -> None:
        options = ["ingest", "cam", "--from", "udp://0.0.0.0:5100", "--print-command", "ffmpeg"]
        refused = framealign(*options)
        self.assertEqual(refused.stdout, "")
        self.assertIn("--declared-delay-ms", refused.stderr)
        self.assertIn("ffmpeg", framealign(*options, "--declared-delay-ms", "80").stdout)

    def test_the_routers_help_gives_the_least_delay_that_it_takes(self) -> None:
        (least,) = re.findall(r"must be from (\d+)", framealign("router", "--delay-ms", "60").stderr)
        self.assertIn(f"so {least} by default", framealign("router", "--help").stdout)

    def test_init_makes_a_key_for_each_machine(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            printed = framealign("init", folder, "--nodes", "a=h:1,b=h:2,../c=h:3", "--agents", "stage,booth",
                                 "--outputs", "truck").stdout
            files = {machine: file for file, machine in re.findall(r"(\S+) goes to (\S+),", printed)}
            self.assertEqual(set(files), {"a", "b", "../c", "stage", "booth", "truck"})
            self.assertEqual({Path(file).parent for file in files.values()}, {Path(folder) / "keys"})
            self.assertEqual(len({Path(file).read_text().split("\nsecret ")[1] for file in files.values()}), 6)


class WholeShowTest(ShowTest):
    def test_from_the_check_to_pulling_the_power(self) -> None:
        cluster = self.cluster
        wait_until(lambda: cluster.run("check", "--cameras", "2").returncode == 0, "the check passes")
        too_few = cluster.run("check", "--cameras", "3")
        self.assertEqual(too_few.returncode, 1)
        self.assertIn("the show needs 3", too_few.stdout)
        self.assertRegex(cluster.run("watch", "cam-0", "cam-1", "--count", "90").stdout, r"cam-0#\d+K? cam-1#\d+")

        watch = ["watch", "--json", "--complete", "--count", "100", "--cursor", str(cluster.folder / "cursor")]
        groups = groups_in(cluster.run(*watch, "cam-0").stdout) + groups_in(cluster.run(*watch).stdout)
        self.assertEqual(len(numbers_in(groups, "cam-0")), 200)
        self.assert_unbroken(numbers_in(groups, "cam-0"))

        self.assertIn("still capturing", cluster.run("finish", "--timeout", "0").stdout)
        self.cameras.terminate()
        self.assertEqual(self.cameras.wait(PATIENCE), 0)
        self.assertIn("safe to pull the power", cluster.run("finish").stdout)
        cluster.agent.terminate()
        self.assertEqual(cluster.agent.wait(PATIENCE), 0)

    def test_names_in_square_brackets_are_taken_as_they_are(self) -> None:
        watched = self.cluster.run("watch", "[cam-0]", "[a,b]", "cam-1", "--json", "--count", "60")
        added = {name for group in groups_in(watched.stdout) for name in group["added"]}
        self.assertEqual(added, {"[cam-0]", "[a,b]", "cam-1"})

    def test_a_clip_says_that_it_takes_no_patterns(self) -> None:
        done = self.cluster.run("clip", "gen*", "--last-s", "1", "--to", str(self.cluster.folder / "clip"))
        self.assertIn("takes no patterns", done.stderr)

    def test_spaces_around_a_keys_patterns_are_no_part_of_them(self) -> None:
        key = self.cluster.run("key", "issue", "guest", "--role", "output", "--cameras", "x, cam-1").stdout.strip()
        watched = self.cluster.run("watch", "cam-1", "--count", "60", "--for", "10", "--key", key)
        self.assertIn("cam-1#", watched.stdout)

    def test_a_camera_that_the_key_does_not_cover_is_named_though_groups_come(self) -> None:
        key = self.cluster.run("key", "issue", "guest", "--role", "output", "--cameras", "cam-0").stdout.strip()
        watched = self.cluster.run("watch", "cam-0", "cam-1", "--count", "60", "--key", key)
        self.assertNotIn("cam-1#", watched.stdout)
        self.assertEqual(watched.stderr.count('may not watch the camera "cam-1"'), 1)


if __name__ == "__main__":
    unittest.main()
