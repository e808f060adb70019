"""Recordings and clips in a real S3 server, which runs on loopback in a network namespace of the test's own."""
import http.client
import http.server
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Callable
from functools import partial

from archived_show import ArchivedShow, checksums, clock_text
from cluster import BUILD, PATIENCE, Cluster, wait_until
from studio import FPS, free_port, numbers_in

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
                               f"http://{self.address}/{path}"], env=self.cluster.environment,
                              stdout=subprocess.PIPE)


class Relay(http.server.ThreadingHTTPServer):
    """Stands before the server. `trouble` gives the status with which it refuses a request, or LOSE_ANSWER, or None."""
    LOSE_ANSWER = 0
    daemon_threads = True

    def __init__(self, server: S3Server) -> None:
        super().__init__(("127.0.0.1", 0), Relayed)
        self.behind = server.address
        self.trouble: Callable[[Relayed], int | None] = lambda request: None
        server.cluster.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *details: object) -> None:
        self.shutdown()
        self.server_close()


class Relayed(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Relay

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, answer = self.server.trouble(self), b"<Error><Code>Trouble</Code></Error>"
        self.close_connection = status == Relay.LOSE_ANSWER
        if not status:
            server = http.client.HTTPConnection(self.server.behind)
            server.request(self.command, self.path, body, dict(self.headers))
            response = server.getresponse()
            status, answer = response.status, response.read()
            server.close()
        if not self.close_connection:
            self.send_response(status)
            self.send_header("Content-Length", str(len(answer)))
            self.end_headers()
            self.wfile.write(answer)

    do_GET = do_PUT = relay

    def log_message(self, *words: object, **more: object) -> None:
        pass


def once_each(trouble: int) -> Callable[[Relayed], int | None]:
    seen: set[tuple[str, str]] = set()

    def choose(request: Relayed) -> int | None:
        is_first = (request.command, request.path) not in seen
        seen.add((request.command, request.path))
        return trouble if is_first else None
    return choose


@unittest.skipUnless(MINIO, "it needs minio; see tests/README.md")
class S3Test(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.show, self.server = ArchivedShow(self.cluster), S3Server(self.cluster)
        self.day, self.copy = self.show.folder / "day", "s3://show/day one"
        self.show.play({"cam": "h264-b", "cam.audio": "adts"})

    def record(self, *options: str) -> subprocess.Popen[str]:
        return self.show.record(self.day, "--copy-to", self.copy, *options)

    def assert_copy_is_whole(self) -> None:
        files = [self.day / "notes.json", *self.day.glob("archive/*/*.frames"), self.day / "archive/root"]
        for file in filter(os.path.exists, files):
            stored = self.server.curl(f"show/day%20one/{file.relative_to(self.day)}")
            self.assertEqual(stored.stdout, file.read_bytes(), file)
        self.assertEqual(*(self.show.must("archive", place, "--check") for place in (self.copy, self.day)))

    def test_a_store_that_is_away_costs_no_frame(self) -> None:
        cluster, show, server, day = self.cluster, self.show, self.server, self.copy
        recorder = self.record("--rewind-s", "5")
        start = time.time() + 1
        show.wait_until_archived(day, start)
        server.process.kill()
        span = ["--start", clock_text(start), "--end", clock_text(time.time() + 2)]
        from_rings = show.clip("rings", "cam", *span)
        self.assertIsNone(recorder.poll())
        server.start()
        show.wait_until_archived(day, start + 3)
        recorder.kill()
        recorder = self.record()
        show.wait_until_archived(day, time.time())
        show.stop(recorder)
        show.wipe_cluster()

        self.assert_copy_is_whole()
        self.assertIn("Every checksum is right", show.must("archive", day, "--check"))
        upload = ["clip", "cam", "--from", day, *span, "--to", "s3://show/goal"]
        show.must(*upload)
        server.curl("show/goal/cam.mp4", "-o", str(show.folder / "goal.mp4")).check_returncode()
        self.assertEqual(checksums(show.folder / "goal.mp4"), from_rings["cam.mp4"])

        self.assertIn("choose a new prefix", cluster.run(*upload).stderr)
        self.assertIn("NoSuchBucket", cluster.run("archive", str(self.day), "--copy-to", "s3://absent/day").stderr)
        self.assertIn("--copy-to s3://show/day", cluster.run("record", "cam", "--to", "s3://show/day").stderr)
        self.assertIn("holds no archive", cluster.run("archive", "s3://show/absent").stderr)
        cluster.environment.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="wrong")
        self.assertIn("SignatureDoesNotMatch", cluster.run("archive", day).stderr)

    def test_a_store_that_hangs_holds_up_no_file_and_gets_the_rest_later(self) -> None:
        relay, asked, answers = self.enterContext(Relay(self.server)), threading.Event(), threading.Event()
        self.addCleanup(answers.set)

        def hang(_request: Relayed) -> int:
            asked.set()
            answers.wait()
            return 503
        relay.trouble = hang
        recorder = self.cluster.start("sh", "-c", 'exec "$@" 2>&1', "sh", self.cluster.program, "record", "*",
                                      "--to", self.day, "--copy-to", self.copy, stdout=subprocess.PIPE)
        wait_until(asked.is_set, "it has asked the store")
        self.show.wait_until_archived(self.day, time.time() + 2)
        self.assertGreater(len(numbers_in(self.day / "cam.mp4")), FPS)
        answers.set()
        recorder.terminate()
        self.assertRegex(recorder.communicate(timeout=PATIENCE)[0], "is not whole.*503.*sends the rest")
        self.assertEqual(recorder.returncode, 2)

        notes = {"start_ns": 1, "zone_offset_s": 0, "marks": [{"id": 1, "name": "goal", "in_ns": 2, "out_ns": 3}],
                 "cuts": []}
        (self.day / "notes.json").write_text(json.dumps(notes))
        relay.trouble = lambda request: None
        self.show.must("archive", self.day, "--copy-to", self.copy)
        self.assert_copy_is_whole()

    def test_a_shows_recording_is_run_until_its_copy_is_whole(self) -> None:
        cluster, relay = self.cluster, self.enterContext(Relay(self.server))
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        output = '[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\ncameras = ["cam"]\n'
        (cluster.folder / "show.toml").write_text(f'{output}to = "day"\ncopy_to = "{self.copy}"\n')
        gateway = cluster.start(cluster.program, "gateway", "--name", "truck", "--listen", f"unix:{cluster.folder}/g")
        self.show.wait_until_archived(self.copy, time.time())

        relay.trouble = lambda request: 403
        (cluster.folder / "show.toml").write_text(f'{output}to = "next"\n')
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: "is not whole" in str(cluster.status()["problems"]), "status names the copy")
        wait_until((cluster.folder / "next/cam.mp4").exists, "the next recording has begun")
        relay.trouble = lambda request: None
        wait_until(lambda: "is not whole" not in str(cluster.status()["problems"]), "the copy has been finished")
        root = (self.day / "archive/root").read_bytes()
        wait_until(lambda: self.server.curl("show/day%20one/archive/root").stdout == root, "it has the last pack")
        self.assert_copy_is_whole()

    def test_a_failed_request_is_repeated_or_is_an_error(self) -> None:
        relay, show = self.enterContext(Relay(self.server)), self.show
        relay.trouble = lambda request: 501 if "If-None-Match" in request.headers else None
        recorder = self.record("--rewind-s", "5")
        start = time.time() + 1
        show.wait_until_archived(self.copy, start + 2)
        show.stop(recorder)
        self.assert_copy_is_whole()
        span = ["--start", clock_text(start), "--end", clock_text(start + 2)]
        from_folder = show.clip("folder", "cam", "--from", self.day, *span)

        relay.trouble = once_each(503)
        self.assertEqual(show.clip("slowed", "cam", "--from", self.copy, *span), from_folder)
        relay.trouble = once_each(Relay.LOSE_ANSWER)
        show.must("clip", "cam", "--from", self.copy, *span, "--to", "s3://show/goal")
        self.server.curl("show/goal/cam.mp4", "-o", str(show.folder / "goal.mp4")).check_returncode()
        self.assertEqual(checksums(show.folder / "goal.mp4"), from_folder["cam.mp4"])

        packs: list[str] = []

        def refuse_all_packs_but_one(status: int, request: Relayed) -> int | None:
            packs.extend([request.path] * request.path.endswith(".frames"))
            return status if request.path in packs and request.path != packs[0] else None
        for status in (403, 503):
            relay.trouble = partial(refuse_all_packs_but_one, status)
            short = self.cluster.run("clip", "cam", "--from", self.copy, *span, "--to", f"{show.folder}/short-{status}")
            self.assertEqual((short.returncode, "could not be read" in short.stderr), (2, True), short.stderr)


if __name__ == "__main__":
    if MINIO and "HAS_OWN_NETWORK" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *["--map-root-user"] * (os.geteuid() != 0), "sh", "-c",
                               'ip link set lo up && exec "$@"', "sh", sys.executable, "-B", *sys.argv],
                   {**os.environ, "HAS_OWN_NETWORK": "1"})
    unittest.main()
