#!/usr/bin/python3
"""When: A node once stood in for another. Later its disk hangs, and a recorder opens while some cameras are idle.
Then: The recorder gets nothing for 11 s, even of a running camera, instead of the usual 4.5 s.

Control: the same disk hangs, but the node never stood in.

Likely cause: that store offers its last entry before the start, of an older take, and any offer is waited for.
"""
import os
import subprocess
import time

from faultlib import Cluster, main, need, wait_for
from storelib import Encoder

IDLE = [f'stage-{number}' for number in range(9)]
HANG = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
#define HANG(name, type) ssize_t name(int fd, type data, size_t size, off_t at) { \
  while (access(FLAG, F_OK) == 0) usleep(10000); \
  return ((ssize_t(*)(int, type, size_t, off_t))dlsym(RTLD_NEXT, #name))(fd, data, size, at); }
HANG(pread, void*) HANG(pwrite, const void*)
'''


def check(control):
    show = Cluster()
    flag, library = show.path('hung'), show.path('hang.so')
    subprocess.run(['cc', '-shared', '-fPIC', f'-DFLAG="{flag}"', '-xc', '-', '-o', library], input=HANG.encode())
    need(os.path.exists(library), 'the disk fault did not compile')
    show._env['LD_PRELOAD'] = library
    show.start_node('a')
    del show._env['LD_PRELOAD']
    show.up('b', 'c').wait_ready('a', 'b', 'c')
    Encoder(show.path('agent.sock'), ['healthy'], size=200).wait_aligned()

    def take():
        encoder = Encoder(show.path('agent.sock'), IDLE, size=200, fps=30).wait_aligned()
        time.sleep(1)
        need(encoder.stop().wait_acked(10), 'a take was not saved')
        time.sleep(3)

    if not control:
        show.kill('b')
    take()
    if not control:
        show.start_node('b')
        show.wait_ready('b')
    time.sleep(5)
    take()
    open(flag, 'w').close()
    recorder = show.watch(['healthy', *IDLE], '--complete')
    began = time.monotonic()
    wait_for(recorder.frames, 25)
    waited = time.monotonic() - began
    os.remove(flag)
    need(wait_for(recorder.frames, 5), 'the recorder did not go on once the disk answered')
    return waited < 7, f'the first frame came after {waited:.1f} s; idle cameras account for 4.5'


main(check, tools=('cc',))
