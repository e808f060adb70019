#!/usr/bin/python3
"""A camera's picture stops, as in a still or when its encoder dies. Its sound, from a pipeline of its own, restarts in
stereo after mono. No MP4 gets that sound: it goes to `unwritten` as `awaiting_keyframe`, and `record` exits with 0.
outputs.md: "No sound is dropped", a camera goes on in a new file "when a codec, size or rate changes", and `unwritten`
is for what "no file can take".

Likely cause: CameraFileWriter::write_sound waits for the picture's next keyframe to begin another file, and gives up
after kLongestGop or at the end.

--control keeps the picture running.
"""
import glob
import os
import subprocess
import time

from faultlib import BUILD, Cluster, exit_code, main, need, read, spawn

FRAMES = 300


def check(control):
    cluster = Cluster().up()
    recorder = cluster.start('record', 'stage', '--to', cluster.path('takes'))
    time.sleep(2)

    def launch(pipeline):
        return spawn(['gst-launch-1.0', *pipeline.split(), f'settings={cluster.settings}'],
                     env={**os.environ, 'GST_PLUGIN_PATH': os.path.join(BUILD, 'gstreamer')})

    picture = launch(f'videotestsrc is-live=true num-buffers={900 if control else 180} ! '
                     'video/x-raw,format=I420,width=128,height=72,framerate=30/1 ! '
                     'x264enc tune=zerolatency key-int-max=30 ! framealignsink camera=stage')
    for channels in (1, 2):
        sound = launch(f'audiotestsrc is-live=true num-buffers={FRAMES} ! audio/x-raw,rate=48000,channels={channels} ! '
                       'voaacenc ! framealignsink camera=stage.audio')
        need(exit_code(sound, 20) == 0, 'the sound was not saved')
        need(exit_code(picture, 2) == (None if control else 0), 'the picture failed')
    time.sleep(3)
    recorder.terminate()
    code = exit_code(recorder, 25)
    need(code is not None, 'record did not end')
    words = 'ffprobe -v error -select_streams a -show_entries packet=size -of default=nw=1'.split()
    count = sum(subprocess.run([*words, path], capture_output=True).stdout.count(b'size=')
                for path in need(glob.glob(cluster.path('takes', '*.mp4')), 'there is no file'))
    aside = sum(read(path).count(b'\n') - 1 for path in glob.glob(cluster.path('takes', 'unwritten', '*.csv')))
    right = count >= 2 * FRAMES - 4 and aside == 0
    return right, f'the files have {count} frames of sound, {aside} are unwritten, and the code is {code}'


main(check, tools=('gst-launch-1.0', 'ffprobe'))
