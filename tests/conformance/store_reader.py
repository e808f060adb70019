"""Asks one store directly what it holds, and reads frames back by number."""
import contextlib
import http.client
import random
import time
from collections.abc import Iterator
from pathlib import Path

import xxhash

from .plan import Plan, nanoseconds
from .record import Audit, Expelled, Holdings, Ready, Repaired, Saved, Sent, Taken, Writer, read_rows
from .revocation import try_revoked_key
from .tls import Key
from .wire import (MOST_OPEN_LOOKUPS, SECOND, Link, Message, Purpose, Type, hello_as_a_node, now, pack, pack_names,
                   pack_str)

COPIES = 2
NEWEST_FRAMES = 300
RANDOM_FRAMES = 300
TIME_LIMIT = 60 * SECOND
SAVED_WITHIN = 3 * SECOND  # Of its capture, from the slowest encoder.
RETRY_S = 0.05
SURVEYS_APART_S = 0.5
STATUS_PORT_ABOVE = 1000


def answers(link: Link, kind: Type) -> Iterator[Message]:
    while now() - link.heard_at < TIME_LIMIT:
        for message in link.receive(SECOND):
            if message.kind == Type.GOODBYE:
                raise ConnectionError(message.fields.text())
            if message.kind == kind:
                yield message
    raise TimeoutError("the store is silent")


def lists(held: Holdings, camera: str, run: int, position: int) -> bool:
    return any(run == span[0] and span[1] <= position < span[2] for span in held.get(camera, []))


def survey(address: str, key: Key | None, cameras: list[str]) -> Holdings:
    """Waits for a node that is still starting."""
    deadline = now() + TIME_LIMIT
    while True:
        try:
            link = Link(address, key)
            link.write(hello_as_a_node("auditor"))
            link.send(Type.SURVEY, pack_names(cameras))
            fields = next(answers(link, Type.HOLDINGS)).fields
            fields.numbers("q")
            cameras_held = fields.many(lambda: (fields.numbers("I"), fields.text(),
                                                fields.many(lambda: fields.numbers("QQQ"))))
            return {camera: ranges for _length, camera, ranges in cameras_held}
        except OSError:
            if now() > deadline:
                raise
            time.sleep(RETRY_S)


def read_back(address: str, key: Key | None, wanted: list[tuple[str, Taken]]) -> dict[int, int]:
    """For each frame's hash, the hash of what the store gave, or 0."""
    link = Link(address, key).greet(Purpose.READ, "auditor")
    found = answers(link, Type.FOUND)
    read = {}
    for first in range(0, len(wanted), MOST_OPEN_LOOKUPS):
        batch = wanted[first:first + MOST_OPEN_LOOKUPS]
        for camera, frame in batch:
            link.send(Type.LOOKUP, pack("Q", frame.hash) + pack_str(camera) + pack("QQ", frame.run, frame.seq))
        for _ in batch:
            answer = next(found)
            ticket, held = answer.fields.numbers("Q?")
            read[ticket] = xxhash.xxh3_64_intdigest(answer.payload) if held else 0
    return read


def sample(folder: Path, plan: Plan, crashed_at: int) -> list[tuple[str, Taken]]:
    """The same frames for every node: each machine's last before the crash, and others at random."""
    wanted = []
    for machine in plan.machines:
        rows = read_rows(folder, machine.name)
        cameras = {row.hash: row.camera for row in rows if isinstance(row, Sent) and row.at < crashed_at}
        taken = [(cameras[row.hash], row) for row in rows if isinstance(row, Taken) and row.hash in cameras]
        wanted += taken[-NEWEST_FRAMES:] + random.Random(plan.seed).sample(taken, min(len(taken), RANDOM_FRAMES))
    return wanted


def audit(folder: Path, plan: Plan, node: str, address: str, crashed_at: int) -> None:
    key = Key.of_run(folder, "node")
    held = survey(address, key, sorted({camera.name for camera in plan.cameras()}))
    read = read_back(address, key, sample(folder, plan, crashed_at))
    rows = Writer(folder, f"audit-{node}")
    rows.write(Audit(crashed_at, node, held, read))
    try_revoked_key(folder, address, rows)


def survey_expelled(folder: Path, plan: Plan, node: str, address: str, revoked_at: int) -> None:
    held = survey(address, Key.of_run(folder, "node"), sorted({camera.name for camera in plan.cameras()}))
    Writer(folder, "expelled").write(Expelled(node, revoked_at, held))


def await_ready(folder: Path, node: str, address: str) -> None:
    since, (host, port) = now(), address.split(":")
    while now() - since < TIME_LIMIT:
        page = http.client.HTTPConnection(host, int(port) + STATUS_PORT_ABOVE, timeout=1)
        with contextlib.suppress(OSError), contextlib.closing(page):
            page.request("GET", "/readyz")
            if page.getresponse().status == http.HTTPStatus.OK:
                break
        time.sleep(RETRY_S)
    Writer(folder, "repairs").write(Ready(node, since, now()))


def await_repair(folder: Path, plan: Plan, node: str, addresses: list[str]) -> None:
    since, key = now(), Key.of_run(folder, "node")
    cameras = sorted({camera.name for camera in plan.cameras()})
    wanting = [(row.at, row.camera, row.run, position)
               for machine in plan.machines for row in read_rows(folder, machine.name)
               if isinstance(row, Saved) for position in range(row.first, row.end)]
    while wanting and now() - since < TIME_LIMIT:
        time.sleep(SURVEYS_APART_S)
        surveys = [survey(address, key, cameras) for address in addresses]
        history_from = now() - nanoseconds(plan.history_s) + SAVED_WITHIN if plan.history_s else 0
        wanting = [frame for frame in wanting
                   if frame[0] > history_from and sum(lists(held, *frame[1:]) for held in surveys) < COPIES]
    Writer(folder, "repairs").write(Repaired(node, since, now()))
