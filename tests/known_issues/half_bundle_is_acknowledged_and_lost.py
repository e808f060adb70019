#!/usr/bin/python3
"""When: A machine loses power inside a bundle of B-frames.
Then: One to three acknowledged frames are called `lost`.

A capture machine with B-frame cameras loses power six times. A recorder must get every frame that was acknowledged.

One camera of 31 Mbps, on an uplink of 72 Mbps, which has room for two copies. Control: no B-frames.

Likely cause, when it was found: the agent acknowledges entry by entry (`Outbox::on_saved`,
src/agent/uplink/outbox.cpp), but `CameraRelease::next_entry` (src/playout/barrier/camera_release.cpp) takes a bundle
that is not whole for a hole, and `pass` throws away what it has of it. Acknowledging only whole bundles would do.
"""
import collections
import os
import struct
import subprocess
import time

import storelib
from faultlib import Cluster, NODES, Network, _find, kill, main, need, note, spawn, wait_for
from storelib import Audit, Encoder, _message, copies, now_ns, xxh3

LOSSES = 6


class BFrames(Encoder):
    """Closed GOPs of 33, with three B-frames in a row. It hears which indexes are saved, and names them by seq."""

    b_frames = 3

    def _send(self):
        start, number, first = (now_ns() // 10**8 - 50) * 10**8, 0, 0
        self.seq_of = {}
        while not self._stopped:
            try:
                out = []
                if not self._link:
                    time.sleep(0.05)
                    link = storelib.socket.socket(storelib.socket.AF_UNIX)
                    link.connect(self.path)
                    out += [
                        _message(1, struct.pack('<IHB', 0x4E4C4146, 1, 6) + storelib._text('encoder') + os.urandom(8)),
                        *map(self._open, range(len(self.cameras))),
                    ]
                    self._link = link
                    storelib.threading.Thread(target=self._hear, args=(link,), daemon=True).start()
                    number = first = (now_ns() - start) * 60 // 10**9 + 20
                place = (number - first) % 33
                shown = number if not place or not self.b_frames else number + 3 if place % 4 == 1 else number - 1
                exposure = start + shown * 10**9 // 60
                time.sleep(max(0, (exposure - now_ns()) / 1e9 + 0.01))
                for slot, camera in enumerate(self.cameras):
                    if not place:
                        out.append(_message(65, struct.pack('<IQqq', slot, (shown + 1) * 1500, exposure, 1000)))
                    payload = struct.pack('<II', shown, slot) + self._noise[:64000]
                    out.append(
                        _message(
                            66,
                            struct.pack(
                                '<IQQQ?Q',
                                slot,
                                shown,
                                (shown + 1) * 1500,
                                (number + (not self.b_frames)) * 1500,
                                not place,
                                xxh3(payload),
                            ),
                            payload,
                        )
                    )
                self._link.sendall(b''.join(out))
                number += 1
            except OSError:
                self._link = None
        self._link.sendall(b''.join(_message(67, struct.pack('<I', slot)) for slot in range(len(self.cameras))))

    def _hear(self, link):
        stream = link.makefile('rb')
        try:
            while len(head := stream.read(8)) == 8:
                first, payload_bytes = struct.unpack('<II', head)
                kind, body = first & 255, stream.read(first >> 8)
                stream.read(payload_bytes)
                if kind == 69:
                    slot, _, run, seq, index = struct.unpack_from('<IQQQQ', body)
                    self.seq_of[self.cameras[slot], run, index] = seq
                elif kind == 70:
                    slot, run, first, end = struct.unpack_from('<IQQQ', body)
                    self.last_saved = end - 1
                    self.acked.update(((self.cameras[slot], run, index), 0) for index in range(first, end))
                elif kind == 68:
                    self.states[self.cameras[struct.unpack_from('<I', body)[0]]] = body[4], ''
        except (OSError, struct.error):
            pass


def check(control):
    # Each boot gets a network stack of its own, since nothing in a dead machine's sockets is ever sent.
    boots = [f'boot{number}' for number in range(LOSSES + 1)]
    network = Network(*boots)
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    for boot in boots:
        need(
            subprocess.run(
                [
                    *network.prefix[boot],
                    _find('tc'),
                    *'qdisc add dev eth0 root tbf rate 72mbit burst 32k latency 100ms'.split(),
                ]
            ).returncode
            == 0,
            'no tbf',
        )
    show = Cluster(network=network, ring_gb=0.4).up(agent=False)
    cameras = ['stage']
    recorder = show.watch(cameras, '--complete')
    BFrames.b_frames = 0 if control else 3
    encoder = BFrames(show.path('agent.sock'), cameras)
    switch = spawn([_find('ip'), '-batch', '-'], stdin=subprocess.PIPE, bufsize=0)
    for port, boot in enumerate(boots, 1):
        agent, count = show.start('agent', '--name', 'capture', on=boot), len(encoder.acked)
        need(wait_for(lambda: len(encoder.acked) > count + 200, 20, 0.013), 'frames are not being saved')
        if boot != boots[-1]:
            # The power can go at any moment. This picks one at which a P-frame has just been acknowledged.
            wait_for(lambda: encoder.last_saved % 33 % 4 == 1, 3, 0.0005)
            switch.stdin.write(f'link set port{port} nomaster\n'.encode())
            time.sleep(0.003)
            kill(agent)
            time.sleep(2)
    time.sleep(5)
    encoder.stop()
    time.sleep(8)
    audit = Audit(recorder.stop().groups())
    fate = {index: audit.fate((*index[:2], encoder.seq_of[index])) for index in list(encoder.acked)}
    missing = {index for index, word in fate.items() if word not in ('released', 'unsynced', 'awaiting_keyframe')}
    note(f'acknowledged frames at the recorder: {dict(collections.Counter(fate.values()))}')
    return (
        not missing,
        (
            f'after {LOSSES} losses of power the recorder lacks {len(missing)} of {len(fate)} acknowledged frames, as '
            f'{sorted({fate[index] for index in missing})}; their copies on disk: {copies(show, NODES, missing)}'
        ),
    )


main(check, namespace=True, seconds=130)
