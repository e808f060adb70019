"""Bad input, sent to the run's own nodes and gateways in mid-show. Each must get a Goodbye, and harm nobody."""
from pathlib import Path

from .plan import Output
from .record import Trial, Writer
from .tls import ROLES, Key
from .watch_link import watch_body
from .wire import ENVELOPE, MS, SECOND, Link, Purpose, Type, hello, hello_as_a_node, message, now, pack

TIME_LIMIT = 5 * SECOND
MOST_PAYLOAD = 30 << 20
MOST_CAMERAS = 16_384


def watch(cameras: list[str], delay: int = 1400 * MS, cursor: bytes = b"") -> bytes:
    output = Output("bad", cameras, plain=True, delay=delay)
    return hello(Purpose.WATCH, "bad") + message(Type.WATCH, watch_body(output, 1, cursor))


BAD_AT_A_NODE = {
    "a later version": hello(Purpose.WATCH, "bad", version=3),
    "an unknown purpose": hello(99, "bad"),
    "no Hello": message(Type.READY),
    "an unknown type": hello(Purpose.READ, "bad") + message(200),
    "a write on a reader's link": hello(Purpose.READ, "bad") + message(Type.PUT, bytes(101)),
    "a body cut short": hello(Purpose.READ, "bad") + message(Type.LOOKUP, b"\1"),
    "a payload over 30 MiB": hello(Purpose.READ, "bad") + ENVELOPE.pack(Type.PUT, MOST_PAYLOAD + 1),
    "a plain client at a node": watch(["x"]),
}
BAD_AT_A_GATEWAY = {
    "a later version at a gateway": hello(Purpose.WATCH, "bad", version=3),
    "a reader at a gateway": hello(Purpose.READ, "bad"),
    "a Ready before a Watch": hello(Purpose.WATCH, "bad") + message(Type.READY),
    "65 Readies": watch(["x"]) + message(Type.READY) * 65,
    "a name of 129 bytes": watch(["x" * 129]),
    "a name with a control character": watch(["a\nb"]),
    "an empty name": watch([""]),
    "too many cameras": watch([f"c{number}" for number in range(MOST_CAMERAS + 1)]),
    "a delay over 1,480 ms": watch(["x"], delay=1481 * MS),
    "a delay under 20 ms": watch(["x"], delay=19 * MS),
    "a damaged cursor": watch(["x"], cursor=pack("IIQ", 0x55434146, 1, 0) + bytes(40)),
}


def is_refused(address: str, key: Key | None, data: bytes, proven: bool = True) -> bool:
    """A peer that has proved nothing is owed no Goodbye. It must only be dropped without a Welcome."""
    deadline = now() + TIME_LIMIT
    try:
        link = Link(address, key)
        link.write(data)
        while now() < deadline:
            for answer in link.receive(deadline - now()):
                if answer.kind == Type.GOODBYE or (answer.kind == Type.WELCOME and not proven):
                    return answer.kind == Type.GOODBYE
    except ConnectionError:
        return not proven
    return False


def send_bad_input(folder: Path, node: str, gateway: str) -> None:
    rows, key = Writer(folder, "refusals"), Key.of_run(folder, "output")
    for address, inputs in (node, BAD_AT_A_NODE), (gateway, BAD_AT_A_GATEWAY):
        for what, data in inputs.items():
            rows.write(Trial(what, is_refused(address, key, data)))
    if key is None:
        return
    rows.write(Trial("repairing as output", is_refused(node, key, hello_as_a_node("bad"))))
    try_bad_keys(folder, key, node, hello(Purpose.READ, "bad"), rows)
    try_bad_keys(folder, key, gateway, watch(["x"]), rows)


def try_bad_keys(folder: Path, key: Key, address: str, data: bytes, rows: Writer) -> None:
    for role in "agent", "viewer", "admin":
        rows.write(Trial(f"watching as {role}", is_refused(address, Key.of_run(folder, role), data)))
    for what, bad_key in {"no key": None, "a wrong secret": key._replace(secret=bytes(32) + key.secret[32:]),
                          "an edited role": key._replace(role=ROLES.index("node") + 1)}.items():
        rows.write(Trial(what, is_refused(address, bad_key, data, proven=False)))
