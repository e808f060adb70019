"""Shared by the scripts beside it."""
import os
import shlex
import subprocess
import time

import medialib as m
from faultlib import need, note, read, spawn
from timerig import Show

os.environ['TZ'] = 'UTC'


def started(*machines):
    show = Show(*machines)
    show.node()
    show.wait_conductor()
    show.agent(*machines)
    return show


def camera(show, name, **options):
    """Returns its encoder."""
    encoder = spawn(shlex.split(m.encoder_command(**options)), stdout=subprocess.PIPE)
    show.start('ingest', name, '--declared-delay-ms', 100, '--free-running', on='cap', stdin=encoder.stdout, label=name)
    return encoder


def ctrl_c(show, record, began):
    """Whether it succeeds, with a file of `stage` that ends at that moment."""
    at = time.time()
    code = m.stop(record)
    took = time.time() - at
    length = len(m.recorded(show.path('take'), 'stage')) / 30
    note(read(record.err).decode().splitlines()[-1])
    need(length > 2, 'nothing was recorded')
    figure = f'Ctrl-C after {at - began:.1f} s: exit {code} {took:.1f} s later; stage.mp4 has {length:.1f} s'
    return code == 0 and abs(length - (at - began)) < 2, figure
