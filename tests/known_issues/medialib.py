"""Cameras from stock ffmpeg whose output is kept, and a comparison of what went in with what came out."""
import contextlib
import csv
import glob
import json
import os
import shlex
import signal
import subprocess
import threading
import time

from faultlib import exit_code, read, spawn

FFMPEG = 'ffmpeg -nostdin -v error -filter_threads 1 -threads 1'
STAMP = 'realtime,settb=AVTB,setpts=RTCTIME'
KEEP = '-copyts -fps_mode passthrough -enc_time_base:v 1:90000'
TS = '-f mpegts -mpegts_copyts 1 -muxdelay 0 -omit_video_pes_length 0 -pes_payload_size 0 -flush_packets 1'
WRAP = (1 << 33) / 90000
_count = 0


def encoder_command(rate='30', size='160x90', sound=None, video=None, gop=None, picture=True, sound_rate=48000):
    """The command that `ingest --print-command ffmpeg` prints, with a small picture that never repeats."""
    global _count
    _count += 1
    whole = round(eval(rate))
    words = FFMPEG
    if picture:
        words += (
            f' -f lavfi -i testsrc2=s={size}:r={rate},hue=h={37 * _count},noise=alls=4:allf=t:all_seed={_count},{STAMP}'
        )
    if sound:
        words += (
            f' -thread_queue_size 512 -f lavfi -i anoisesrc=r={sound_rate}:a=0.2:seed={_count},arealtime,'
            f'asetpts=N+RTCSTART*{sound_rate / 1e6}'
        )
    words += f' {KEEP}'
    if picture:
        x264 = f'-c:v libx264 -preset veryfast -threads 1 -rc-lookahead 0 -x264-params fps={rate}:force-cfr=1'
        words += ' ' + (video or x264 + ':scenecut=0 -b:v 200k') + f' -g {gop or whole}'
    if sound:
        words += f' -c:a {sound}'
    return f'{words} {TS} -'


class Camera:
    """An encoder on a named pipe, and its `ingest`. Each start of the encoder keeps a copy of what it sent."""

    def __init__(self, cluster, name, *ingest_words, start=True, **options):
        self.cluster, self.name, self.options, self.sent, self.encoder = cluster, name, options, [], None
        global _count
        _count += 1
        self.pipe = cluster.path(f'camera-{_count}.pipe')
        os.mkfifo(self.pipe)
        self.ingest = cluster.start('ingest', name, '--from', self.pipe, *(ingest_words or ['--free-running']))
        if start:
            self.start()

    def start(self, command=None, **options):
        self.sent.append(f'{self.pipe}.{len(self.sent)}.ts')
        self.encoder = spawn(
            shlex.split(command or encoder_command(**{**self.options, **options})),
            stdout=subprocess.PIPE,
            stderr=open(self.sent[-1] + '.log', 'wb'),
        )
        self._copier = threading.Thread(target=self._copy, args=(self.encoder, self.sent[-1]), daemon=True)
        self._copier.start()

    def _copy(self, encoder, path):
        with contextlib.suppress(OSError), open(path, 'wb', 0) as copy, open(self.pipe, 'wb', 0) as pipe:
            while data := os.read(encoder.stdout.fileno(), 1 << 16):
                pipe.write(data)
                copy.write(data)

    def stop(self):
        self.encoder.kill()
        self.encoder.wait()
        self._copier.join(5)

    def pictures(self):
        """(time of day, MD5) of each picture sent."""
        return [(absolute(when), md5) for path in self.sent for when, md5 in pictures(path)]

    def log(self):
        return errors(self.ingest)


def errors(process):
    return read(process.out[:-4] + '.err').decode(errors='replace')


def absolute(stamp):
    now = time.time()
    return now + (stamp - now + WRAP / 2) % WRAP - WRAP / 2


def _md5s(path, words):
    done = subprocess.run(
        [*shlex.split(FFMPEG), '-copyts', '-i', path, *words.split(), '-f', 'framemd5', '-'],
        capture_output=True,
        text=True,
    )
    lines = done.stdout.splitlines()
    base = [eval(line.split()[-1]) for line in lines if line.startswith('#tb')]
    rows = [line.split(',') for line in lines if not line.startswith('#')]
    return [(int(row[2]) * base[0], row[5].strip()) for row in rows]


def pictures(path, stream='0:v:0'):
    """(seconds, MD5) of each decoded picture."""
    return _md5s(path, f'-map {stream} -autoscale 0 -fps_mode passthrough -enc_time_base 1:90000')


def files_of(folder, stem):
    return sorted(
        glob.glob(f'{glob.escape(folder)}/{glob.escape(stem)}.*m[po][4v]'), key=lambda path: (len(path), path)
    )


def recorded(folder, stem, kind=pictures):
    return [row for path in files_of(folder, stem) for row in kind(path)]


def gaps(folder):
    try:
        with open(os.path.join(folder, 'gaps.csv')) as rows:
            return list(csv.DictReader(rows))
    except FileNotFoundError:
        return []


def spans(times, origin):
    out = []
    for when in sorted(times):
        if out and when - out[-1][1] < 0.15:
            out[-1][1:] = [when, out[-1][2] + 1]
        else:
            out.append([when, when, 1])
    return ' '.join(f'{a - origin:.2f}..{b - origin:.2f}({n})' for a, b, n in out[:12])


def timecode(path):
    """(the file's first timecode, its frames a second)"""
    done = subprocess.run(
        ['ffprobe', '-v', 'error', '-of', 'json', '-show_streams', path], capture_output=True, text=True
    )
    video = next(stream for stream in json.loads(done.stdout)['streams'] if stream['codec_type'] == 'video')
    return video.get('tags', {}).get('timecode'), eval(video['r_frame_rate'])


def stop(process, seconds=25):
    """Ctrl-C."""
    process.send_signal(signal.SIGINT)
    return exit_code(process, seconds)


def wait_aligned(cluster, *names):
    watch = cluster.watch_live(list(names), '--name', 'probe')
    watch.stop()


def labels(path):
    """{MD5: the picture's timecode, as a count of frames since 00:00:00:00}, as an editor works it out."""
    text, rate = timecode(path)
    hours, minutes, seconds, frames = map(int, text.replace(';', ':').split(':'))
    whole, minutes = round(rate), hours * 60 + minutes
    skipped = whole // 15 if ';' in text else 0
    first = (minutes * 60 + seconds) * whole + frames - skipped * (minutes - minutes // 10)
    day = 86400 * whole - skipped * 1296
    return {md5: (first + round(when * rate)) % day for when, md5 in pictures(path)}
