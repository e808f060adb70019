#!/usr/bin/python3
"""When: Records open GOPs, and the camera goes on in a new file.
Then: The pictures just before its keyframe play from neither file.

An HEVC camera has x265's default, open GOPs. Its sound changes from mono to stereo and back, so `record` begins new
files.

Every picture must play from one of them, or be listed in gaps.csv. Control: closed GOPs.

Likely cause, when it was found: CameraFileWriter::picture_sample (src/media/out/camera_file_writer.cpp) starts the
part at the keyframe. DecodeOrder has already judged its leading pictures decodable, so they go into the new file,
before PTS 0 and without the GOP that they need.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import files_of, listed_missing, recorded, stop
from tapelib import Player, Tape


def check(control):
    show = start_cluster()
    picture = Tape(
        show,
        18,
        codec=(
            '-c:v libx265 -preset ultrafast -b:v 150k -g 32 -x265-params'
            f' log-level=none:pools=1{":open-gop=0" * control}'
        ),
    )
    mono, stereo = Tape(show, 5, codec='-c:a aac'), Tape(show, 5, codec='-c:a aac -ac 2')
    take = show.path('take')
    recorder = show.start('record', 'stage', '--to', take)
    Player().add('stage', picture).add('stage.audio', mono).add('stage.audio', stereo, start=6).add(
        'stage.audio', mono, start=12
    ).play().until(19)
    need(stop(recorder) == 0, 'record failed')
    need(len(files_of(take, 'stage')) == 3, 'there are not three files')
    got = {md5 for _, md5 in recorded(take, 'stage')}
    lost = sorted(n for md5, n in picture.numbers().items() if md5 not in got)
    return (
        len(lost) <= listed_missing(take, 'stage'),
        f'pictures {lost} play from no file, and gaps.csv lists {listed_missing(take, "stage")}',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
