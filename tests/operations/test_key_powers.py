"""What a key cannot do, and what becomes of the keys of an earlier release."""
import hashlib
import hmac
import os
import shutil
import struct
import subprocess
import unittest
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until

ROLES = ("node", "agent", "output", "viewer", "admin")


def write_private(file, text):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.touch(0o600)
    file.write_text(text)


def fields_of(file):
    return dict(line.split(" ", 1) for line in Path(file).read_text().splitlines() if line)


def write_keys_of_272142c(folder):
    """One for each role, a revoked guest's, and one whose file was written elsewhere."""
    secret = os.urandom(32)
    write_private(folder / "cluster.secret", secret.hex())
    for name, role in [*zip(ROLES, ROLES), ("guest", "viewer"), ("elsewhere", "viewer")]:
        number, serial = bytes([ROLES.index(role) + 1]), os.urandom(8)
        grant = b"\1" + number + serial + struct.pack(f"<I{len(name)}sIIc", len(name), name.encode(), 1, 1, b"*")
        key_id = number + hashlib.sha256(grant).digest()[:15]
        own = hmac.digest(secret, b"framealign key" + key_id, "sha256")
        text = f"name {name}\nrole {role}\ncamera *\nserial {serial.hex()}\nsecret {own.hex()}\n"
        write_private((folder.parent if name == "elsewhere" else folder) / f"{name}.key",
                      text + f"cluster {secret.hex()}\n" * (role == "node"))
        write_private(folder / "records" / f"{key_id.hex()}.{'revoked' if name == 'guest' else 'issued'}", grant.hex())


class OldCluster(Cluster):
    def run(self, *arguments):
        done = super().run(*arguments)
        if arguments[0] == "init":
            shutil.rmtree(self.folder / "keys")
            write_keys_of_272142c(self.folder / "keys")
        return done


def make_admin_from(cluster, secret):
    write_private(cluster.folder / "thief" / "cluster.secret", secret)
    (cluster.folder / "thief" / "records").mkdir()
    made = cluster.run("key", "issue", "made", "--role", "admin", "--folder", str(cluster.folder / "thief"))
    made.check_returncode()
    return made.stdout.strip()


class KeyPowersTest(unittest.TestCase):
    def test_a_nodes_key_makes_no_key_that_the_cluster_takes(self):
        cluster = self.enterContext(Cluster())
        made = make_admin_from(cluster, fields_of(cluster.folder / "keys/node.key")["cluster"])
        self.assertIn("the key was refused", cluster.run("status", "--key", made).stdout)

    def test_a_machine_that_returns_with_a_narrower_key_closes_its_own_record(self):
        cluster = self.enterContext(Cluster())
        words = cluster.program, "agent", "--name", "booth", "--socket", "booth.sock"
        agent = cluster.start(*words)
        wait_until(lambda: "booth" in cluster.run("finish", "--timeout", "0").stdout, "the nodes know of it")
        agent.kill()
        agent.wait(PATIENCE)
        key = cluster.run("key", "issue", "booth", "--role", "agent", "--cameras", "red-*").stdout.strip()
        cluster.start(*words, "--key", key)
        wait_until(lambda: cluster.run("finish", "--timeout", "5").returncode == 0, "it is safe")

    def test_an_output_gets_no_higher_priority_than_its_key_allows(self):
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(1)
        for name, limit in ("guest", []), ("switcher", ["--priority", "7"]):
            key = cluster.run("key", "issue", name, "--role", "output", *limit).stdout.strip()
            cluster.start(cluster.program, "watch", "cam-0", "--name", name, "--key", key, "--priority", "100",
                          stdout=subprocess.DEVNULL)
        wait_until(lambda: len(cluster.status()["outputs"]) == 2, "both are listed")
        self.assertEqual({output["name"]: output["priority"] for output in cluster.status()["outputs"]},
                         {"guest": 0, "switcher": 7})

    def test_old_keys_work_beside_their_secret_and_an_upgrade_keeps_the_history(self):
        cluster = self.enterContext(OldCluster())
        keys = cluster.folder / "keys"
        self.assertIn("key upgrade", cluster.run("status", "--key", str(cluster.folder / "elsewhere.key")).stderr)
        cameras = cluster.start_cameras(1)
        wait_until(lambda: "cam-0#" in cluster.run("watch", "cam-0", "--for", "2").stdout, "a frame has gone out")
        for process in cameras, cluster.agent, *cluster.nodes.values():
            process.kill()
            process.wait(PATIENCE)
        stolen = fields_of(keys / "node.key")["cluster"]
        listed = cluster.run("key", "list").stdout

        cluster.run("key", "upgrade").check_returncode()
        upgraded = (keys / "node.key").read_text()
        cluster.run("key", "upgrade").check_returncode()
        self.assertEqual((keys / "node.key").read_text(), upgraded)
        self.assertEqual(cluster.run("key", "list").stdout, listed)
        for name in cluster.ports:
            cluster.start_node(name)
        for name in cluster.ports:
            cluster.wait_until_ready(name)

        self.assertIn("cam-0#", cluster.run("watch", "cam-0", "--complete", "--rewind", "100", "--for", "5").stdout)
        self.assertIn("nodes", cluster.run("status", "--json", "--key", str(keys / "elsewhere.key")).stdout)
        self.assertIn("earlier release", cluster.run("status", "--key", str(keys / "guest.key")).stderr)
        self.assertIn("the key was refused", cluster.run("status", "--key", make_admin_from(cluster, stolen)).stdout)


if __name__ == "__main__":
    unittest.main()
