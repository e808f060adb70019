"""Only a caller that has given the stream key gets its pictures into `ingest`."""
import socket
import struct
import subprocess
import unittest
from contextlib import suppress

from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, free_port

HANDSHAKE_BYTES = 1536
COMMAND, VIDEO = 20, 9


def text(words):
    return struct.pack(">H", len(words)) + words.encode()


def message(kind, body):
    head = struct.pack(">I", 3 << 24) + len(body).to_bytes(3, "big") + struct.pack("<BI", kind, 1)
    return head + b"\xc3".join(body[at:at + 128] for at in range(0, len(body), 128))


def connect_command(application):
    return message(COMMAND, b"\2" + text("connect") + struct.pack(">Bd", 0, 1) +
                   b"\3" + text("app") + b"\2" + text(application) + b"\0\0\x09")


def video_tags(flv):
    at = 13
    while at < len(flv):
        size = int.from_bytes(flv[at + 1:at + 4], "big")
        if flv[at] == VIDEO:
            yield flv[at + 11:at + 11 + size]
        at += 11 + size + 4


class RtmpKeyTest(unittest.TestCase):
    def is_turned_away_without_publishing(self, path, application):
        cluster = self.enterContext(Cluster())
        port, log = free_port(), cluster.folder / "log"
        cluster.start("sh", "-c", f"exec {cluster.program} ingest stage --from rtmp://127.0.0.1:{port}{path} "
                                  f"--declared-delay-ms 50 --fps 30 2>{log}")
        flv = subprocess.check_output([*FFMPEG, *"-v error -f lavfi -i testsrc2=s=160x90:r=30:d=1 -c:v libx264 -bf 0 "
                                                 "-g 10 -f flv -".split()])
        link = self.enterContext(socket.socket())
        wait_until(lambda: link.connect_ex(("127.0.0.1", port)) == 0, "it listens")
        link.settimeout(PATIENCE)
        link.sendall(b"\3" + bytes(HANDSHAKE_BYTES))
        link.sendall(link.makefile("rb").read(1 + 2 * HANDSHAKE_BYTES)[1:1 + HANDSHAKE_BYTES])
        tags = list(video_tags(flv))
        with suppress(ConnectionError):
            link.sendall(connect_command(application) + b"".join(message(VIDEO, tag) for tag in [tags[0], *tags]))
        wait_until(lambda: "wrong stream key" in log.read_text() or cluster.status()["cameras"], "it has decided")
        return not cluster.status()["cameras"]

    def test_a_caller_that_never_gives_the_key_is_turned_away(self):
        self.assertTrue(self.is_turned_away_without_publishing("/live/secret", "live"))

    def test_a_path_of_one_part_is_a_key_too(self):
        self.assertTrue(self.is_turned_away_without_publishing("/secret", "guess"))

    def test_a_caller_that_names_a_path_of_one_part_is_taken(self):
        self.assertFalse(self.is_turned_away_without_publishing("/secret", "secret"))


if __name__ == "__main__":
    unittest.main()
