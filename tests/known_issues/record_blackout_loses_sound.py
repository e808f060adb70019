#!/usr/bin/python3
"""When: Restarts all nodes while `record` runs.
Then: Saved sound is silently left out, and gaps.csv lists pictures that are there.

All nodes are killed and restarted at once, twice, while `record` runs. Every frame is saved all the same.

The files must have all of the sound, and gaps.csv must not list pictures that are there. Control: one node restarts.

Likely cause, when it was found: the recorder runs 4.5 s behind, so it gives the old era's last frames the new view's
time of day, 10 s early. That is a step back, and then one forward. CameraFileWriter::sound_sample
(src/media/out/camera_file_writer.cpp) returns with no row for any sound whose time is before the file's start: up to
the next keyframe in the old file, and at the start of the new one. That line loses sound at every new file even once
the time of day is right; it also dropped the first frame of sound (9 at 0.5 fps) of cameras whose sound starts with
the picture, since `first_frame` can round up.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import files_of, listed_missing, recorded, sounds, stop
from tapelib import Player, Tape, X264


def check(control):
    show = start_cluster()
    picture, sound = Tape(show, 36, codec=X264 + ' -bf 0 -g 60'), Tape(show, 36, codec='-c:a aac')
    take = show.path('take')
    recorder = show.start('record', 'stage', '--to', take)
    player = Player().add('stage', picture).add('stage.audio', sound).play()
    for when in (9, 25):
        player.until(when)
        nodes = 'a' if control else 'abc'
        show.kill(*nodes)
        for node in nodes:
            show.start_node(node)
        show.wait_ready(*nodes)
    player.until(36.5)
    need(player.stop(), 'not all was saved')
    need(stop(recorder) == 0, 'record failed')
    numbers, shown = sound.sound_numbers(), picture.numbers()
    lost = sorted(player.sent['stage.audio'] - {0} - {numbers.get(md5) for _, md5 in recorded(take, 'stage', sounds)})
    absent = player.sent['stage'] - {shown.get(md5) for _, md5 in recorded(take, 'stage')}
    listed = listed_missing(take, 'stage')
    return not lost and listed == len(absent), (
        f'{len(lost)} saved frames of sound are in no file, and {listed_missing(take, "stage.audio")} are listed; '
        f'{len(absent)} pictures are missing, and {listed} are listed; {len(files_of(take, "stage"))} files')


faultlib.main(check, tools=('ffmpeg',), namespace=True)
