#!/usr/bin/python3
"""When: After a power loss one node's disk is empty, and another takes over 10 s to read its ring.
Then: The third says ready, though frames have only one copy.

Control: that disk is as fast as the others.

Likely cause: `CatchUp::can_do_without` stops waiting for a member that is up, but has not read its ring.
"""
import os
import subprocess
import time

import storelib
from faultlib import main, need, note, wait_for
from oplib import Show, stop_all

SLOW_DISK = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include <sys/uio.h>
static void wait_if_ring(int fd) {
  char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t size = readlink(link, path, sizeof path);
  if (size > 5 && memcmp(path + size - 5, "/ring", 5) == 0) usleep(DELAY_US);
}
#define SLOW(name, type, count) ssize_t name(int fd, type to, count size, off_t at) { \
  wait_if_ring(fd); return ((ssize_t (*)(int, type, count, off_t))dlsym(RTLD_NEXT, #name))(fd, to, size, at); }
SLOW(pread, void*, size_t) SLOW(pread64, void*, size_t) SLOW(preadv, const struct iovec*, int)
'''


def check(control):
    wiped = os.environ.get('WIPED', 'c')  # with 'ac', both empty nodes say ready
    show = Show().up()
    words = ['cc', '-shared', '-fPIC', '-DDELAY_US=700000', '-x', 'c', '-', '-o', show.path('slow.so')]
    subprocess.run(words, input=SLOW_DISK, text=True, check=True)
    cameras = [f'cam-{n}' for n in range(12)]
    encoder = storelib.Encoder(show.path('agent.sock'), cameras, size=500, fps=30).wait_aligned()
    time.sleep(4)
    need(encoder.stop().wait_acked(15), 'the frames were not saved')
    stop_all([show.agent])
    time.sleep(4)
    show.kill(*'abc')
    show.lose_disk(*wiped)
    show.start_node('a')
    show.start_node('c')
    if not control:
        show._env['LD_PRELOAD'] = show.path('slow.so')
    show.start_node('b')
    show._env.pop('LD_PRELOAD', None)
    began = time.monotonic()
    ready = wait_for(lambda: [name for name in 'abc' if show.ready(name)], 30, 0.05)
    took = time.monotonic() - began
    if not control:
        note(f"{[(node['name'], node['state']) for node in show.status()['nodes']]} {show.problems()}")
    show.kill(*'abc')
    copies = storelib.copies(show, 'abc', set(encoder.acked))
    need(ready or not control, 'no node became ready')
    return not ready or min(copies) >= 2, f'ready after {took:.1f} s: {ready}; frames by copies: {copies}'


main(check, tools=('cc',), namespace=True, seconds=150)
