"""NTP from an agent, in a cluster that follows an outside reference."""
import socket
import struct
import threading
import time
import unittest
from contextlib import suppress

from clocked_encoders import NTP_ERA
from cluster import Cluster, wait_until
from ports import claim_port

AHEAD_NS = 3600 * 10**9


def serve_reference(server: socket.socket) -> None:
    with suppress(OSError):
        while True:
            question, asker = server.recvfrom(48)
            now = (time.time_ns() + AHEAD_NS + NTP_ERA << 32) // 10**9 % 2**64
            server.sendto(struct.pack(">BBHII4sQ8sQQ", 0x24, 1, 0, 0, 7, b"GPS", now, question[40:], now, now), asker)


class HouseTimeTest(unittest.TestCase):
    def test_an_agent_serves_the_time_of_the_nodes_reference(self) -> None:
        server, client = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        server.bind(("127.0.0.1", 0))
        threading.Thread(target=serve_reference, args=(server,), daemon=True).start()
        port = claim_port()
        self.enterContext(Cluster(more_settings=f'ntp = "127.0.0.1:{port}"\n'
                                                f'[clock]\nreference = "127.0.0.1:{server.getsockname()[1]}"\n'))
        client.connect(("127.0.0.1", port))
        client.settimeout(10)

        def serves_it() -> bool:
            asked = time.time_ns()
            client.send(b"too short")
            client.send(b"\x23" + bytes(39) + b"a nonce.")
            flags, nonce, sent = struct.unpack(">B23x8s8xQ", client.recv(99))
            self.assertEqual(nonce, b"a nonce.")
            served = ((sent * 10**9 >> 32) - NTP_ERA - AHEAD_NS) % (2**32 * 10**9)
            return bool(flags == 0x24 and asked - 5e6 < served < time.time_ns() + 5e6)
        wait_until(serves_it, "the agent serves the reference's time")


if __name__ == "__main__":
    unittest.main()
