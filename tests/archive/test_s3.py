"""Recordings and clips in a real S3 server, which runs on loopback in a network namespace of the test's own."""
import os
import secrets
import shutil
import subprocess
import sys
import time
import unittest

from archived_show import ArchivedShow, checksums, clock_text
from cluster import BUILD, Cluster, wait_until
from studio import free_port

MINIO = shutil.which("minio", path=f"{BUILD.parent}/build/minio/bin:{os.environ['PATH']}")


class S3Server:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.address, self.secret = cluster, f"127.0.0.1:{free_port()}", secrets.token_hex()
        cluster.environment = {name: value for name, value in cluster.environment.items()
                               if not name.startswith("AWS_") and not name.lower().endswith("_proxy")}
        cluster.environment.update(HOME=str(cluster.folder), AWS_ENDPOINT_URL=f"http://{self.address}")
        (cluster.folder / ".aws").mkdir()
        (cluster.folder / ".aws/credentials").write_text(
            f"[default]\naws_access_key_id = test\naws_secret_access_key = {self.secret}\n")
        self.start()
        wait_until(lambda: self.curl("show", "-X", "PUT").returncode == 0, "the bucket is made")

    def start(self) -> None:
        self.process = self.cluster.start(
            "env", "MINIO_ROOT_USER=test", f"MINIO_ROOT_PASSWORD={self.secret}", "MINIO_BROWSER=off",
            "MINIO_UPDATE=off", str(MINIO), "server", "--quiet", "--address", self.address,
            self.cluster.folder / "objects")

    def curl(self, path: str, *options: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(["curl", "-sf", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"test:{self.secret}",
                               "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *options,
                               f"http://{self.address}/{path}"], env=self.cluster.environment)


@unittest.skipUnless(MINIO, "it needs minio; see tests/README.md")
class S3Test(unittest.TestCase):
    def test_a_store_that_is_away_costs_no_frame(self) -> None:
        cluster = self.enterContext(Cluster())
        show, server, day = ArchivedShow(cluster), S3Server(cluster), "s3://show/day one"
        show.play({"cam": "h264-b", "cam.audio": "adts"})
        recorder = show.record(day, "--rewind-s", "5")
        start = time.time() + 1
        show.wait_until_archived(day, start)
        server.process.kill()
        span = ["--start", clock_text(start), "--end", clock_text(time.time() + 2)]
        from_rings = show.clip("rings", "cam", *span)
        self.assertIsNone(recorder.poll())
        server.start()
        show.wait_until_archived(day, start + 3)
        recorder.kill()
        recorder = show.record(day)
        show.wait_until_archived(day, time.time())
        show.stop(recorder)
        show.wipe_cluster()

        self.assertIn("Every checksum is right", show.must("archive", day, "--check"))
        upload = ["clip", "cam", "--from", day, *span, "--to", "s3://show/goal"]
        show.must(*upload)
        server.curl("show/goal/cam.mp4", "-o", str(show.folder / "goal.mp4")).check_returncode()
        self.assertEqual(checksums(show.folder / "goal.mp4"), from_rings["cam.mp4"])

        self.assertIn("choose a new prefix", cluster.run(*upload).stderr)
        self.assertIn("NoSuchBucket", cluster.run("record", "cam", "--to", "s3://absent/day").stderr)
        self.assertIn("holds no archive", cluster.run("archive", "s3://show/absent").stderr)
        cluster.environment.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="wrong")
        self.assertIn("SignatureDoesNotMatch", cluster.run("archive", day).stderr)


if __name__ == "__main__":
    if MINIO and "HAS_OWN_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0), "sh", "-c",
                               'ip link set lo up && exec "$@"', "sh", sys.executable, "-B", *sys.argv],
                   {**os.environ, "HAS_OWN_NETWORK": "1"})
    unittest.main()
