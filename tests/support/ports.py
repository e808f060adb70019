"""Loopback ports for tests that run side by side."""
import random
import socket

ADDRESS_BYTES = 108  # A drill claims its ports by the same names, and fills the whole address.


def is_free(port: int) -> bool:
    with socket.socket() as stream, socket.socket(type=socket.SOCK_DGRAM) as datagrams:
        try:
            stream.bind(("127.0.0.1", port))
            datagrams.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def claim(port: int) -> bool:
    """A port may not be bound until long after it was chosen, so tests keep off each other's until they end."""
    mark = socket.socket(socket.AF_UNIX)
    try:
        mark.bind(f"\0framealign-test-port-{port}".ljust(ADDRESS_BYTES, "\0"))
    except OSError:
        mark.close()
        return False
    mark.detach()
    return is_free(port)


def claim_port(*offsets: int) -> int:
    """Below the range that the kernel hands out, so that it stays free while a node restarts. So are those offsets."""
    while True:
        port = random.SystemRandom().randrange(10000, 30000)
        if all(claim(port + offset) for offset in (0, *offsets)):
            return port
