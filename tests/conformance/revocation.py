"""A key for some cameras only is used at the TCP gateways, and then revoked in mid-show."""
import fnmatch
import subprocess
import sys
from pathlib import Path

from .plan import Output, Plan
from .record import Trial, Writer
from .refusals import is_refused, watch
from .tls import Key
from .watch_link import Sealed, WatchLink
from .wire import SECOND, Purpose, hello, now

NAME = "guest"
PATTERN = "m0-*"
WATCH_FOR = 2 * SECOND
ENDS_WITHIN = SECOND
READER = hello(Purpose.READ, NAME)


def cameras_seen(links: list[WatchLink], span: int) -> list[set[str] | None]:
    """The cameras of which each link got a frame, or None if it was closed."""
    seen: list[set[str] | None] = [set() for _ in links]
    deadline = now() + span
    while now() < deadline:
        for number, link in enumerate(links):
            if (cameras := seen[number]) is None:
                continue
            try:
                for answer in link.receive(SECOND // 1000):
                    if isinstance(answer, Sealed):
                        cameras.update(released.camera for released in answer.group.frames)
                        link.ready()
            except OSError:
                seen[number] = None
    return seen


def open_watch(gateway: str, key: Key | None, cameras: list[str]) -> WatchLink:
    link = WatchLink(gateway, key, Output(NAME, cameras, plain=True), connect_limit=5 * SECOND)
    link.watch(b"", set(), set())
    return link


def use_and_revoke(folder: Path, plan: Plan, nodes: list[str], gateways: list[str], key_command: list[str]) -> None:
    def run(action: str, *arguments: str) -> None:
        subprocess.run([*key_command[:2], action, *key_command[2:], NAME, *arguments], check=True, stdout=sys.stderr)

    rows = Writer(folder, NAME)
    run("issue", "--role", "output", "--cameras", PATTERN)
    key, names = Key.of_run(folder, NAME), [camera.name for camera in plan.cameras()]
    covered = fnmatch.filter(names, PATTERN)
    others = sorted(set(names) - set(covered))
    for seen in cameras_seen([open_watch(gateway, key, others) for gateway in gateways], WATCH_FOR):
        rows.write(Trial("a camera that the key does not cover", seen is None, "keys"))
    links = [open_watch(gateway, key, covered) for gateway in gateways]
    for seen in cameras_seen(links, WATCH_FOR):
        rows.write(Trial("a new key's own cameras", bool(seen), "keys"))
    run("revoke")
    for seen in cameras_seen(links, ENDS_WITHIN):
        rows.write(Trial("a revoked key's open link", seen is None, "keys"))
    for node in nodes:
        try_revoked_key(folder, node, rows)
    for gateway in gateways:
        rows.write(Trial(f"a revoked key at {gateway}", is_refused(gateway, key, watch(covered)), "keys"))


def try_revoked_key(folder: Path, node: str, rows: Writer) -> None:
    if key := Key.of_run(folder, NAME):
        rows.write(Trial(f"a revoked key at {node}", is_refused(node, key, READER), "keys"))
