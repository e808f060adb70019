"""A long or lossy cable between two namespaces, since the kernel may have no netem: DELAY_NS JITTER_NS LOSS
DEVICE DEVICE. Each packet takes up to the jitter less than the delay, and none passes another."""
import contextlib
import fcntl
import os
import random
import select
import struct
import sys
from collections import deque

from .wire import SECOND, now

TUNSETIFF = 0x400454CA
TUN_WITHOUT_HEADER = 0x1001
LARGEST_PACKET = 65536


def open_tunnel(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
    return device


def carry(delay: int, jitter: int, loss: float, near: int, far: int) -> None:
    in_flight: deque[tuple[int, int, bytes]] = deque()
    while True:
        wait_s = max(0, in_flight[0][0] - now()) / SECOND if in_flight else None
        for device in select.select([near, far], [], [], wait_s)[0]:
            packet = os.read(device, LARGEST_PACKET)
            if random.random() >= loss:
                in_flight.append((now() + delay - random.randint(0, jitter), far if device == near else near, packet))
        while in_flight and in_flight[0][0] <= now():
            _due, device, packet = in_flight.popleft()
            try:
                os.write(device, packet)
            except OSError:
                pass  # That end is not up yet.


if __name__ == "__main__":
    ends = open_tunnel(sys.argv[4]), open_tunnel(sys.argv[5])
    print("open", flush=True)
    with contextlib.suppress(OSError):  # A host that loses power takes its end with it.
        carry(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]), *ends)
