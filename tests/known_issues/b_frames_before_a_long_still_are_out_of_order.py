#!/usr/bin/python3
"""Screens whose x264 uses B-frames send nothing for 11 s. In some recordings, up to four pictures before the
still are squeezed into one timecode, so they are up to four frames late. "One timecode is one exposure in every file"
(P115), and what an encoder holds through a still "is saved with its true time" (encoders.md).

Likely cause: after kLongSilence, PictureTrack::tend flushes half a bundle. Its P-frame goes as a whole bundle, so the
B-frames that are shown before it come in a later one, and TrackClock::fit_among_neighbours puts them after it.

--control has a still of 3 s.
"""
import subprocess
import time

from faultlib import FFMPEG, PLAIN_TS, X264, Cluster, exit_code, main, need, spawn, together

FPS = 30


def start_screen(cluster, name, *words):
    """Returns a function that gives the encoder so many pictures."""
    encoder = spawn([*FFMPEG, '-f', 'rawvideo', '-pix_fmt', 'yuv420p', '-s', '128x72', '-framerate', 90000,
                     '-use_wallclock_as_timestamps', 1, '-probesize', 32, '-i', '-', '-copyts', '-fps_mode',
                     'passthrough', '-enc_time_base', '1:90000', *X264, '-x264-params', f'fps={FPS}/1:force-cfr=1',
                     '-g', FPS, '-sc_threshold', 0, *words, '-mpegts_copyts', 1, '-muxdelay', 0, *PLAIN_TS, '-'],
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    cluster.start('ingest', name, stdin=encoder.stdout)
    time.sleep(2)

    def show(count):
        first = int(time.time() * FPS) + 1
        for number in range(first, first + count):
            time.sleep(max(number / FPS - time.time(), 0))
            encoder.stdin.write(bytes([number % 200]) * (128 * 72 * 3 // 2))

    return show


def times_of_pictures(path):
    words = 'ffprobe -v error -select_streams v -show_entries packet=pts_time -of default=nw=1:nk=1'.split()
    return sorted(map(float, subprocess.run([*words, path], capture_output=True).stdout.split()))


def check(control):
    cluster = Cluster().up()
    recorder = cluster.start('record', 'screen-*', '--to', cluster.path('takes'))
    still = 3 if control else 11
    counts = range(6 * FPS + 10, 6 * FPS + 18)

    def run(count):
        show = start_screen(cluster, f'screen-{count}', '-bf', 3, '-b_strategy', 0)
        show(count)
        time.sleep(still)
        show(5 * FPS)

    def start(count):
        return lambda: (run(count), time.sleep(5))

    def stop():
        time.sleep(still + 16)
        recorder.terminate()

    together(stop, *map(start, counts))
    need(exit_code(recorder, 20) is not None, 'record did not end')
    squeezed = []
    for count in counts:
        times = times_of_pictures(cluster.path('takes', f'screen-{count}.mp4'))[count - FPS:count]
        need(len(times) == FPS, 'too little was recorded')
        squeezed.append(sum(later - earlier < 0.1 / FPS for earlier, later in zip(times, times[1:])))
    return max(squeezed) == 0, f'before each still, {squeezed} pictures share the timecode of another'


main(check, tools=('ffmpeg', 'ffprobe'))
