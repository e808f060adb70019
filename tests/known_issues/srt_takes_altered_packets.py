#!/usr/bin/python3
"""A relay on loopback, between an encoder and `ingest`, changes one bit in some of SRT's encrypted packets. The
pictures are saved with the change, and nothing is called lost. SRT's AES-CTR has no checksum, and the cure is its
AES-GCM, which needs SRT 1.5.2 at both ends.

--control has the relay change nothing.
"""
import socket
import subprocess
import threading
import time

from faultlib import FFMPEG, PLAIN_TS, X264, Cluster, exit_code, free_port, main, need, read, spawn

PASSPHRASE = 'only-for-this-check'


def relay(own, to, alters):
    encoder, count = None, 0
    while True:
        packet, sender = own.recvfrom(2000)
        if sender != to:
            encoder = sender
            if packet[0] < 0x80 and len(packet) > 1300 and (count := count + 1) % 20 == 0 and alters:
                packet = packet[:500] + bytes([packet[500] ^ 0x10]) + packet[501:]
        own.sendto(packet, encoder if sender == to else to)


def slices_of(path):
    stream = subprocess.run([*FFMPEG, '-i', path, '-c', 'copy', '-f', 'h264', '-'], capture_output=True).stdout
    return {unit.rstrip(b'\0') for unit in stream.split(b'\0\0\1') if unit and unit[0] & 0x1f in (1, 5)}


def check(control):
    cluster = Cluster().up()
    with open(cluster.path('passphrase'), 'w') as file:
        file.write(PASSPHRASE)
    port, sent = free_port(), cluster.path('sent.ts')
    own = socket.socket(type=socket.SOCK_DGRAM)
    own.bind(('127.0.0.1', 0))
    threading.Thread(target=relay, args=(own, ('127.0.0.1', port), not control), daemon=True).start()
    made = spawn([*FFMPEG, '-f', 'lavfi', '-i', 'testsrc2=s=320x180:r=30:d=10', *X264, '-bf', 0, '-g', 30,
                  *PLAIN_TS, sent])
    need(exit_code(made, 30) == 0, 'ffmpeg made no stream')
    cluster.start('ingest', 'cam', '--from', f'srt://127.0.0.1:{port}', '--passphrase-file', cluster.path('passphrase'),
                  '--declared-delay-ms', 200)
    time.sleep(2)
    encoder = spawn([*FFMPEG, '-re', '-i', sent, '-c', 'copy', *PLAIN_TS,
                     f'srt://127.0.0.1:{own.getsockname()[1]}?passphrase={PASSPHRASE}'])
    need(exit_code(encoder, 30) == 0, 'the encoder did not send')
    cluster.run('clip', 'cam', '--last-s', 9, '--to', cluster.path('clip'))
    need(read(cluster.path('clip', 'cam.mp4')), 'there is no clip')
    saved = slices_of(cluster.path('clip', 'cam.mp4'))
    need(len(saved) > 100, 'too little was saved')
    altered = saved - slices_of(sent)
    return not altered, f'{len(altered)} of {len(saved)} saved pictures are not what the encoder sent'


main(check, tools=('ffmpeg',))
