"""What the checks of the clients share: a cluster, a scripted publisher, and a plain client of the gateway."""
import collections
import heapq
import io
import os
import select
import socket
import struct
import threading
import time
from fractions import Fraction

from faultlib import Cluster, need, wait_for

import framealign
from framealign import Frame, Gap, Group

REASONS = 'late awaiting_keyframe unsynced slow_output agent_overflow expired source_ended lost shed'.split()
Stamp = collections.namedtuple('Stamp', 'take seq index key captured sent')


def stamp_of(data):
    return Stamp(*struct.unpack_from('<QQQQqq', data))


def start_cluster(**options):
    """Three nodes and an agent, which this process's library then finds."""
    show = Cluster(**options).up()
    os.environ['FRAMEALIGN_SETTINGS'] = show.settings
    return show


def start_gateway(show, name='gateway'):
    path = show.path(f'{name}.sock')
    process = show.start('gateway', '--listen', f'unix:{path}', '--name', name)
    need(wait_for(lambda: os.path.exists(path), 10, 0.05), 'the gateway did not start')
    return process, path


def steady(name, fps=60, gop=30, buffer=0.02, size=200, b_frames=0, keep=None, phase=0.0, **options):
    """A camera for Cameras. keep(n) says whether it exposes its n-th picture."""
    return dict(
        name=name,
        fps=Fraction(fps),
        gop=gop,
        buffer=buffer,
        size=size,
        b_frames=b_frames,
        keep=keep,
        phase=phase,
        options=options,
    )


class Cameras(threading.Thread):
    """Publishes made-up cameras through the library until stop(). Each payload begins with its Stamp."""

    def __init__(self, *cameras, **publisher_options):
        super().__init__(daemon=True)
        self.publisher = framealign.Publisher(**publisher_options)
        self.specs, self.sent, self.handles, self._stopping = cameras, collections.defaultdict(list), {}, False
        self.origin = (framealign.now_ns() // 10**9 + 1) * 10**9
        for spec in cameras:
            self.handles[spec['name']] = self.publisher.open_camera(spec['name'], spec['fps'], **spec['options'])
        self.start()

    def _events(self, spec):
        handle, fps, last_anchor, seq, index, waiting = self.handles[spec['name']], spec['fps'], -(10**18), 0, 0, []

        def exposure(n):
            return self.origin + int((n + Fraction(spec['phase'])) * 10**9 / fps)

        def ticks(n):
            return int((n + 100) * 90000 / fps)

        for n in range(10**8):
            if spec['keep'] and not spec['keep'](n):
                yield exposure(n), None
                continue
            waiting.append((n, seq))
            seq += 1
            if (seq - 1) % spec['gop'] not in (0, spec['gop'] - 1) and len(waiting) <= spec['b_frames']:
                continue
            yield exposure(n) + int(spec['buffer'] * 1e9), None
            if exposure(n) - last_anchor > 0.5e9:
                handle.anchor(ticks(n), last_anchor := exposure(n))
            for place, (number, its_seq) in enumerate([waiting[-1], *waiting[:-1]]):
                key = its_seq % spec['gop'] == 0
                stamp = Stamp(0, its_seq, index, key, exposure(number), framealign.now_ns())
                dts = ticks(waiting[place][0]) - (int(90000 / fps) if spec['b_frames'] else 0)
                if len(waiting) > 1:
                    dts = min(dts, ticks(number))
                size = spec['size'](its_seq) if callable(spec['size']) else spec['size']
                if handle.send(struct.pack('<QQQQqq', *stamp).ljust(size, b'x'), ticks(number), dts, key=key):
                    self.sent[spec['name']].append(stamp)
                index += 1
            waiting = []

    def run(self):
        queue = [(0, number, self._events(spec)) for number, spec in enumerate(self.specs)]
        while not self._stopping:
            when, number, events = heapq.heappop(queue)
            while (wait := (when - framealign.now_ns()) / 1e9) > 0 and not self._stopping:
                time.sleep(min(wait, 0.1))
            heapq.heappush(queue, (next(events)[0], number, events))

    def wait_aligned(self, seconds=30):
        need(
            wait_for(lambda: not any(handle.problem() for handle in self.handles.values()), seconds),
            'the cameras were not aligned',
        )
        return self

    def stop(self, seconds=10):
        """Whether all was saved."""
        self._stopping = True
        self.join()
        return self.publisher.finish(seconds)


def _text(raw):
    raw = raw.encode() if isinstance(raw, str) else raw
    return struct.pack('<I', len(raw)) + raw


def _names(names):
    return struct.pack('<I', len(names)) + b''.join(map(_text, names))


def _take(source, layout):
    return struct.unpack('<' + layout, source.read(struct.calcsize('<' + layout)))


def _take_text(source):
    return source.read(_take(source, 'I')[0])


def message(kind, body=b''):
    return struct.pack('<II', kind | len(body) << 8, 0) + body


def change_cameras(add=(), drop=()):
    return message(49, _names(add) + _names(drop))


READY = message(52)


class Closed(Exception):
    pass


class Plain:
    """A plain client, written from docs/protocol.md. It sends no Ready by itself."""

    def __init__(self, path, name='plain'):
        self.link = socket.socket(socket.AF_UNIX)
        self.link.connect(path)
        self.link.sendall(message(1, struct.pack('<IHB', 0x4E4C4146, 1, 4) + _text(name) + os.urandom(8)))
        self.attempt, self.cursor, self.troubles, self.found, self.seal = 0, b'', [], [], None
        self._buffer, self._frames = bytearray(), ([], [], [])
        self.bytes_per_second = None  # or how fast it reads

    def send(self, data):
        self.link.sendall(data)

    def watch(
        self,
        cameras=(),
        complete=False,
        delay=1.4,
        rewind=0,
        start=0,
        patience=2**63 - 1,
        decode_order=False,
        instant_picture=False,
        keep_unaligned=False,
        cursor=b'',
    ):
        self.attempt += 1
        auto = delay == 'auto'
        self.send(
            message(
                48,
                struct.pack('<I', self.attempt)
                + _names(cameras)
                + struct.pack(
                    '<?q?qqq???',
                    complete or rewind > 0 or start > 0,
                    int((1.4 if auto else delay) * 1e9),
                    auto,
                    int(rewind * 1e9),
                    start,
                    patience,
                    decode_order,
                    instant_picture,
                    keep_unaligned,
                )
                + _text(cursor),
            )
        )
        return self

    def _message(self, deadline):
        while True:
            if len(self._buffer) >= 8:
                first, payload = struct.unpack_from('<II', self._buffer)
                body_end = 8 + (first >> 8)
                if len(self._buffer) >= body_end + payload:
                    result = (
                        first & 255,
                        io.BytesIO(self._buffer[8:body_end]),
                        bytes(self._buffer[body_end:body_end + payload]),
                    )
                    del self._buffer[: body_end + payload]
                    return result
            if not select.select([self.link], [], [], max(deadline - time.monotonic(), 0))[0]:
                return None
            try:
                data = self.link.recv(1 << 20)
            except ConnectionError:
                data = b''
            if not data:
                raise Closed('the link closed')
            if self.bytes_per_second:
                time.sleep(len(data) / self.bytes_per_second)
            self._buffer += data

    def next(self, timeout):
        """The next group, or None after the timeout."""
        deadline = time.monotonic() + timeout
        while got := self._message(deadline):
            kind, body, payload = got
            if kind == 3:
                raise Closed(_take_text(body).decode())
            if kind == 55:
                self.troubles.append(_take_text(body).decode())
            elif kind == 41:
                self.found.append((*_take(body, 'Q?'), payload))
            elif kind == 50:
                camera, (use,) = _take_text(body).decode(), _take(body, 'B')
                run, _, seq, _, instant, tick, capture, *_, form, _, key, _, _ = _take(body, 'QQQqqqqQIIIIIIIB?BB')
                self._frames[use].append(Frame(camera, payload, run, seq, instant, tick, capture, form, key))
            elif kind == 51:
                attempt, number, instant, due, era, waited, shelf_life, sent, count = _take(body, 'IQqqIqqqI')
                gaps = [(_take_text(body).decode(), *_take(body, 'QQQB')) for _ in range(count)]
                gaps = [Gap(c, run, a, None if b == 2**64 - 1 else b, REASONS[why]) for c, run, a, b, why in gaps]
                marks = [[_take_text(body).decode() for _ in range(*_take(body, 'I'))] for _ in range(4)]
                (frames, to_decode, unaligned), self._frames = self._frames, ([], [], [])
                if attempt == self.attempt:
                    self.cursor = _take_text(body)
                    self.seal = dict(due=due, waited=waited, shelf_life=shelf_life, sent=sent)
                    return Group(number, instant, 0, frames, gaps, *marks, to_decode, unaligned)
        return None

    def close(self):
        try:
            self.send(message(3, _text('done')))
        except OSError:
            pass
        self.link.close()
