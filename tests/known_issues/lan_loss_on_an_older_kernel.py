#!/usr/bin/python3
"""When: A LAN loses 5% of a live output's packets, and the nodes run Linux before 6.15.
Then: Timely frames are withheld, mostly as `shed`, for as long as the loss lasts.

The output has 150 Mbps at the default delay, on a link with no limit. A preloaded library refuses TCP_RTO_MIN_US, as
those kernels do. Control: the kernel's own answer, which needs Linux 6.15.

Cause: each lost resend stalls a connection for 200 ms (journal/bugs/a-lossy-lan-waited-for-tcps-timer.md).
"""
import os
import subprocess
import tempfile
import time

from faultlib import NODES, Watch, main, need, wait_for
from netlib import LossyNetwork, frames_in_gaps
from oplib import Show

OLDER_KERNEL = '''
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int socket, int level, int name, const void* value, unsigned size) {
  enum { kTcp = 6, kTcpRtoMinUs = 45 };
  if (level == kTcp && name == kTcpRtoMinUs) return errno = ENOPROTOOPT, -1;
  return syscall(SYS_setsockopt, socket, level, name, value, size);
}
'''


def gaps_through_loss():
    network = LossyNetwork('truck')
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    show = Show(network=network).up()
    _, cameras = show.generate(10, 15, '--genlocked')
    output = Watch(process := show.start('watch', *cameras, '--json', on='truck'), process.out)
    need(wait_for(lambda: output.cameras() >= set(cameras), 30), 'the cameras did not go live')
    time.sleep(3)
    before = len(output.groups())
    network.lose({'truck': 5})
    time.sleep(10)
    network.lose({})
    time.sleep(3)
    return frames_in_gaps(output.groups()[before:])


def check(control):
    with tempfile.TemporaryDirectory() as folder:
        if not control:
            library = os.path.join(folder, 'older_kernel.so')
            command = ['cc', '-shared', '-fPIC', '-xc', '-o', library, '-']
            subprocess.run(command, input=OLDER_KERNEL, text=True, check=True)
            os.environ['LD_PRELOAD'] = library
        gaps = gaps_through_loss()
    need('late' not in gaps and 'unsynced' not in gaps, f'the cameras were held up: {gaps}')
    return not gaps, f'frames in gaps: {gaps}'


main(check, tools=('nft', 'cc'), namespace=True)
