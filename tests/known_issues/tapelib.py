"""Real H.264, HEVC and AAC, encoded beforehand and published through the library with exact capture times."""
import collections
import heapq
import shlex
import subprocess
import threading
import time
from fractions import Fraction

import faultlib
from faultlib import need, spawn
from medialib import FFMPEG, errors, pictures

import framealign

Pes = collections.namedtuple('Pes', 'pid pts dts key data')
X264 = '-c:v libx264 -preset veryfast -threads 1 -b:v 150k -x264-params scenecut=0:b-adapt=0'
FORMATS = {'libx264': b'H264', 'libx265': b'HEVC', 'aac': b'ADTS'}
_count = 0


def demux(data):
    """The PES packets of an MPEG-TS, in the order in which they begin."""
    found, current = [], {}
    for at in range(0, len(data) - 187, 188):
        packet = data[at:at + 188]
        pid, adapted = (packet[1] & 31) << 8 | packet[2], packet[3] & 32
        body = packet[5 + packet[4] if adapted else 4:] if packet[3] & 16 else b''
        if packet[1] & 64 and body[:3] == b'\0\0\1':
            found.append(
                current.__setitem__(pid, [pid, bool(adapted and packet[4] and packet[5] & 64), bytearray()])
                or current[pid]
            )
        if pid in current:
            current[pid][2] += body

    def stamp(b):
        return (b[0] >> 1 & 7) << 30 | b[1] << 22 | b[2] >> 1 << 15 | b[3] << 7 | b[4] >> 1

    return [
        Pes(pid, stamp(b[9:]), stamp(b[14 if b[7] & 64 else 9:]), key, bytes(b[9 + b[8]:]))
        for pid, key, b in found
        if len(b) > 19
    ]


def adts_frames(data):
    while len(data) > 6:
        size = (data[3] & 3) << 11 | data[4] << 3 | data[5] >> 5
        yield data[:size]
        data = data[max(size, 1):]


class Tape:
    """frames: (number in capture order, place of its DTS, key, bytes), in decode order."""

    def __init__(self, show, seconds, rate=30, codec=X264 + ' -bf 0 -g 30', source=None):
        global _count
        _count += 1
        self.path, self.sound = show.path(f'tape-{_count}.ts'), '-c:a' in codec
        self.format = int.from_bytes(next(code for word, code in FORMATS.items() if word in codec), 'little')
        self.rate = Fraction(48000, 1024) if self.sound else Fraction(rate)
        source = source or (
            f'anoisesrc=r=48000:a=0.2:seed={_count}'
            if self.sound
            else f'testsrc2=s=160x90:r={rate},hue=h={37 * _count},noise=alls=4:allf=t:all_seed={_count}'
        )
        subprocess.run(
            shlex.split(f'{FFMPEG} -f lavfi -i {source} -t {seconds} {codec} {self.path}'),
            check=True,
            stderr=subprocess.DEVNULL,
        )
        packets = demux(faultlib.read(self.path))
        if self.sound:
            self.frames = [(n, n, True, data) for n, data in enumerate(adts_frames(b''.join(p.data for p in packets)))]
        else:

            def place(stamp):
                return round((stamp - packets[0].pts) * self.rate / 90000)

            self.frames = [(place(p.pts), place(p.dts), p.key, p.data) for p in packets]
        self.number_of = {data: n for n, _, _, data in self.frames}

    def numbers(self):
        """{MD5 of a decoded picture: its number}"""
        return {md5: n for n, (_, md5) in enumerate(pictures(self.path))}


class Player(threading.Thread):
    """Plays tapes as cameras. Frame n of a tape is captured at origin + start + slot(n) / rate."""

    def __init__(self):
        super().__init__(daemon=True)
        self.publisher, self._tracks, self._stopping = framealign.Publisher(), [], False
        self.sent = collections.defaultdict(set)

    def add(self, name, tape, start=0, stop=None, slot=lambda n: n, buffer=0.02):
        self._tracks.append(self._events(name, tape, start, stop, slot, buffer))
        return self

    def play(self, after=4):
        """`after` lets the agent's clock lock."""
        self.origin = (framealign.now_ns() // 10**9 + after) * 10**9
        self.began = time.time() + (self.origin - framealign.now_ns()) / 1e9  # as a time of day
        self.start()
        return self

    def until(self, seconds):
        time.sleep(max(0, self.began + seconds - time.time()))

    def _events(self, name, tape, start, stop, slot, buffer):
        def exposure(n):
            return self.origin + int((Fraction(start) + slot(n) / tape.rate) * 10**9)

        def ticks(n):
            return int(((slot(n) if n >= 0 else n) + 100) * 90000 / tape.rate)

        yield exposure(0) - 3 * 10**8
        camera = self.publisher.open_camera(name, tape.rate, format=tape.format, genlocked=not tape.sound)
        latest, anchored = 0, -(10**18)
        for n, dts, key, data in tape.frames:
            if n > latest and stop is not None and exposure(n) >= self.origin + stop * 1e9:
                break
            latest = max(latest, n)
            yield exposure(latest) + int(buffer * 1e9)
            if exposure(latest) - anchored > 0.5e9:
                camera.anchor(ticks(latest), anchored := exposure(latest))
            if camera.send(data, ticks(n), ticks(dts), key=key):
                self.sent[name].add(n)
        camera.close()

    def run(self):
        queue = [(0, number, events) for number, events in enumerate(self._tracks)]
        while queue and not self._stopping:
            when, number, events = heapq.heappop(queue)
            while (wait := (when - framealign.now_ns()) / 1e9) > 0 and not self._stopping:
                time.sleep(min(wait, 0.1))
            if (when := next(events, None)) is not None:
                heapq.heappush(queue, (when, number, events))

    def stop(self, seconds=10):
        self._stopping = True
        self.join()
        return self.publisher.finish(seconds)


class Router:
    def __init__(self, show, *words):
        self.show, self.at, self._count = show, f'127.0.0.1:{faultlib.free_port()}', 0
        self.process = show.start('router', '--listen', self.at, '--routes', show.path('routes'), *words)
        self.key = show.issue_key('everything', 'output')
        time.sleep(1.5)

    def url(self, name, key=None):
        return need(self.show.run('srt-url', name, '--at', self.at, '--key', key or self.key)[1].strip(), 'no address')

    def read(self, name, key=None):
        """The file into which a reader copies the stream's bytes."""
        self._count += 1
        path = self.show.path(f'read-{self._count}.ts')
        url = self.url(name, key).replace('latency=40000', 'latency=300000')
        spawn(
            [
                'ffmpeg',
                '-nostdin',
                '-f',
                'data',
                '-i',
                url,
                '-map',
                0,
                '-c',
                'copy',
                '-flush_packets',
                1,
                '-f',
                'data',
                '-',
            ],
            stdout=open(path, 'wb'),
        )
        return path

    def route(self, destination, camera):
        """(exit code, seconds, what it said)"""
        began = time.time()
        process = self.show.start('route', destination, camera, '--at', self.at)
        return faultlib.exit_code(process, 25), time.time() - began, errors(process).strip()


def issue_key(show, name, cameras):
    path = show.path(f'{name}.key')
    need(
        show.run('key', 'issue', name, '--role', 'output', '--cameras', cameras, '--output', path)[0] == 0,
        'key issue failed',
    )
    return path
