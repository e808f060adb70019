"""Revoked keys and unencrypted nodes, with each machine's key in a folder of its own."""
import json
import resource
import shutil
import socket
import subprocess
import unittest
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from cluster import PATIENCE, Cluster, throughout, wait_until
from small_show import groups_in, numbers_in

LONGER_THAN_AN_ELECTION = 4


class SeparateMachines(Cluster):
    def install(self, machine: str, key: str) -> Path:
        folder = self.folder / "machines" / machine
        folder.mkdir(parents=True, exist_ok=True)
        return Path(shutil.copy(self.folder / "keys" / f"{key}.key", folder))

    def start_node(self, name: str, *options: str) -> None:
        super().start_node(name, "--key", str(self.install(name, f"node-{name}")), *options)

    def start(self, *command: str | Path, stdout: Any = None) -> subprocess.Popen[str]:
        key = ["--key", str(self.install("stage", "agent"))] if command[1] == "agent" else []
        return super().start(*command, *key, stdout=stdout)

    def stop_node(self, name: str, clear_data: bool = False, clear_machine: bool = False) -> None:
        self.nodes[name].kill()
        self.nodes[name].wait(PATIENCE)
        if clear_data or clear_machine:
            shutil.rmtree(self.folder / "data" / name)
        if clear_machine:
            shutil.rmtree(self.folder / "machines" / name)

    def restart_all_nodes(self, *options: str, **clear: bool) -> None:
        for name in self.nodes:
            self.stop_node(name, **clear)
        for name in self.nodes:
            self.start_node(name, *options)
        if clear.get("clear_machine"):
            self.run("begin", "--afresh").check_returncode()
        for name in self.nodes:
            self.wait_until_ready(name)

    def own_page_of(self, node: str) -> Any:
        def rows() -> list[Any]:
            status = json.loads(self.fetch(node, "status.json") or '{"nodes": []}')
            return [row for row in status["nodes"] if row["name"] == node and row["ring_bytes"] > 0]

        return wait_until(rows, f"{node} reports on itself")[0]


class KeysTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(SeparateMachines())

    def test_a_revoked_node_gets_no_frames_and_no_vote_even_if_it_forgets(self) -> None:
        cluster = self.cluster
        cluster.start_cameras(8)
        record = cluster.folder / "record"
        with record.open("w") as file:
            recorder = cluster.start(cluster.program, "watch", "--json", "--complete", "cam-0", stdout=file)
        wait_until(lambda: '"seq"' in record.read_text(), "the recorder has a frame")
        thief = wait_until(lambda: cluster.status()["conductor"], "a node conducts")
        first, second = (name for name in cluster.nodes if name != thief)
        for _attempt in range(2):
            revoked = cluster.run("key", "revoke", f"node-{thief}")
            self.assertEqual(revoked.returncode, 0, revoked.stdout)
        wait_until(lambda: cluster.status()["conductor"] in (first, second), "another node conducts")

        cluster.stop_node(thief, clear_machine=True)
        cluster.start_node(thief)
        size = record.stat().st_size
        cluster.own_page_of(thief)
        for _ in throughout(LONGER_THAN_AN_ELECTION):
            self.assertEqual(cluster.own_page_of(thief)["cameras"], 0)
            self.assertFalse(cluster.fetch(thief, "readyz"))
        wait_until(lambda: record.stat().st_size > size + 20_000, "the recorder has gone on")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        numbers = numbers_in(groups_in(record.read_text()), "cam-0")
        self.assertEqual(numbers, list(range(numbers[0], numbers[-1] + 1)))

        # The two that are left would be a majority, and the agent needs a second store.
        cluster.stop_node(second)
        cluster.stop_node(first, clear_data=True)
        cluster.start_node(first)
        cluster.own_page_of(first)
        for _ in throughout(LONGER_THAN_AN_ELECTION):
            self.assertFalse(cluster.status()["conductor"])
            self.assertEqual(cluster.own_page_of(thief)["cameras"], 0)

    def test_repeating_an_unfinished_revocation_spares_the_new_key(self) -> None:
        cluster = self.cluster
        old = cluster.run("key", "issue", "guest", "--role", "viewer", "--output", str(cluster.folder / "old")).stdout
        cluster.stop_node("node3")
        self.assertEqual(cluster.run("key", "revoke", "guest").returncode, 1)
        new = cluster.run("key", "issue", "guest", "--role", "viewer").stdout
        cluster.start_node("node3")
        cluster.wait_until_ready("node3")

        def work() -> list[bool]:
            return [cluster.run("status", "--key", key.strip()).returncode == 0 for key in (old, new)]
        self.assertIn("has a new key", cluster.run("key", "revoke", "guest").stderr)
        cluster.run("key", "revoke", "--again").check_returncode()
        self.assertEqual(work(), [False, True])
        cluster.run("key", "revoke", "guest").check_returncode()
        self.assertEqual(work(), [False, False])

    def test_revocations_outlast_the_machines_and_check_notices_if_all_is_lost(self) -> None:
        cluster = self.cluster
        backup = {file: file.read_text() for file in (cluster.folder / "keys").glob("node-*.key")}
        guest = cluster.run("key", "issue", "guest", "--role", "viewer").stdout.strip()
        cluster.run("status", "--key", guest).check_returncode()
        cluster.run("key", "revoke", "guest").check_returncode()

        cluster.restart_all_nodes(clear_data=True)
        self.assertIn("is revoked", cluster.run("status", "--key", guest).stdout)
        self.assertIn("ok    revoked keys", cluster.run("check").stdout)

        cluster.restart_all_nodes(clear_machine=True)
        self.assertIn("is revoked", cluster.run("status", "--key", guest).stdout)
        self.assertIn("ok    revoked keys", cluster.run("check").stdout)

        for file, text in backup.items():
            file.write_text(text)
        cluster.restart_all_nodes(clear_machine=True)
        self.assertRegex(cluster.run("check").stdout, r'FAIL  revoked keys.*\n.*node1 still takes 1 .*"guest"')
        cluster.run("key", "revoke", "guest").check_returncode()
        self.assertIn("ok    revoked keys", cluster.run("check").stdout)

    def test_a_revoked_password_stays_refused_when_a_running_node_loses_its_data_folder(self) -> None:
        cluster = self.cluster
        guest = cluster.run("key", "issue", "guest", "--role", "viewer").stdout.strip()
        password = cluster.run("status", "--password", "--key", guest).stdout.strip()
        # Under another name than loopback's, not even the node's own user gets in without a password.
        request = urllib.request.Request(cluster.page("node1") + "status.json",
                                         headers={"Host": "node1", "Authorization": f"Bearer {password}"})
        urllib.request.urlopen(request).close()
        cluster.run("key", "revoke", "guest").check_returncode()
        shutil.rmtree(cluster.folder / "data/node1")
        self.assertRaisesRegex(urllib.error.HTTPError, "401", urllib.request.urlopen, request)

    def test_one_node_without_encryption_gets_no_frames_and_the_show_goes_on(self) -> None:
        cluster = self.cluster
        plain = cluster.folder / "plain.toml"
        plain.write_text(cluster.settings.read_text().replace("encrypt = true", "encrypt = false"))
        cluster.stop_node("node1", clear_data=True)
        cluster.start_node("node1", "--settings", str(plain))
        cluster.start_cameras(8)
        cluster.run("watch", "cam-0", "--count", "60").check_returncode()
        self.assertEqual(cluster.own_page_of("node1")["cameras"], 0)
        self.assertIn("offers no encryption", cluster.run("status").stdout)

    def test_after_a_rotation_only_the_new_keys_work(self) -> None:
        cluster = self.cluster
        keys, old, new = (cluster.folder / name for name in ("keys", "old", "new"))
        cluster.run("key", "revoke", "output").check_returncode()
        cluster.run("key", "rotate", str(new)).check_returncode()
        self.assertFalse((new / "output.key").exists())
        keys.rename(old)
        new.rename(keys)
        cluster.restart_all_nodes("--adopt-ring")
        cluster.run("status").check_returncode()
        self.assertIn("the key was refused", cluster.run("status", "--key", str(old / "node-node1.key")).stdout)

    def test_a_node_out_of_descriptors_says_so_and_recovers(self) -> None:
        cluster = self.cluster
        cluster.stop_node("node1")
        log = cluster.folder / "log"
        with log.open("w") as file:
            node = self.enterContext(subprocess.Popen([cluster.program, "node", "--name", "node1"],
                                                      env=cluster.environment, stderr=file))
        self.addCleanup(node.kill)
        cluster.wait_until_ready("node1")
        limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (8, limits[1]))
        with socket.create_connection(("127.0.0.1", cluster.ports["node1"])):
            wait_until(lambda: "Too many open files" in log.read_text(), "the node has logged it")
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
        wait_until(lambda: [row["state"] for row in cluster.status()["nodes"]] == ["up"] * 3, "it answers again")


if __name__ == "__main__":
    unittest.main()
