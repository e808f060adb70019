#!/usr/bin/python3
"""When: Replays near the present, or clips up to a time still to come.
Then: Sound that starts later is silently left out.

A replay plays on, 4 s behind the show, and a clip is asked for whose end is still to come. A camera starts in the
middle of both.

Both must have its sound, which begins 16 s before their end. Control: both are asked for 7 s after that end.

Likely cause, when it was found: stop_waiting_for_sound (src/media/out/past_span.cpp) calls Feed::drop_absent_sound
as soon as the reader is within 5 s of the present. That unsubscribes every track not yet heard, and nothing adds it
again.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from medialib import gaps, recorded, sounds
from tapelib import Player, Tape, adts_frames, clock, demux


def check(control):
    show = start_cluster()
    picture, sound = Tape(show, 40), Tape(show, 40, codec='-c:a aac')
    player = Player().add('wide', picture).add('close', picture, start=14).add('close.audio', sound, start=14).play()
    player.until(37 if control else 7)
    span = ('--start', clock(player.began + 3), '--end', clock(player.began + 30))
    replay, clip = show.start('serve', 'wide', 'close', *span), show.start(
        'clip', 'wide', 'close', *span, '--to', show.path('clip')
    )
    need(faultlib.exit_code(clip, 45) == 0 and faultlib.exit_code(replay, 45) == 0, 'a command failed')
    need(len(recorded(show.path('clip'), 'close')) > 450, 'the pictures are missing')
    in_clip = len(recorded(show.path('clip'), 'close', sounds))
    in_replay = sum(
        frame in sound.number_of
        for p in demux(faultlib.read(replay.out))
        if p.data[:1] == b'\xff'
        for frame in adts_frames(p.data)
    )
    return (
        min(in_clip, in_replay) > 700,
        (
            f'of 750 saved frames of sound, the clip has {in_clip} (gaps.csv has {len(gaps(show.path("clip")))} rows)'
            f' and the replay {in_replay}'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
