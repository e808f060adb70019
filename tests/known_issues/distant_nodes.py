#!/usr/bin/python3
"""When: Puts a node over about 5 ms of round trip away.
Then: It never gets the time or becomes ready, whatever is declared.

A node that is a few milliseconds away must get the cluster's time once the asymmetry is declared.

Node c, and a capture machine, are each 4 ms each way from the rest, on even paths with no loss. Every machine's
settings have declared_asymmetry_ms = 1. Node c starts last, and must be ready within 30 s. Control: the same relay
with no delay. It needs /dev/net/tun.

Likely cause, when it was found: a node's clock is started without the `[clock]` declarations
(src/cluster/conductor/conductor.cpp), so it cannot be certified, and `could_take_over` holds readiness back for
ever.
"""
import subprocess
import time
import urllib.request

import faultlib
from faultlib import NODES, need, spawn
from timerig import Show

RELAY_C = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
#define ROOM 4096
static struct Packet { int64_t due; int size; char bytes[1600]; } queue[2][ROOM];
static int64_t now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}
int main(int count, char** words) { /* two taps, and the delay each way in ns */
  struct pollfd taps[2];
  unsigned head[2] = {0}, tail[2] = {0};
  for (int i = 0; i < 2; i++) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    strcpy(request.ifr_name, words[1 + i]);
    taps[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    if (ioctl(taps[i].fd, TUNSETIFF, &request)) return 2;
  }
  for (int64_t end = now() + 200e9; now() < end;) {
    int64_t wait = 1e8;
    for (int i = 0; i < 2; i++) {
      for (struct Packet* p; tail[i] - head[i] < ROOM &&
           (p = &queue[i][tail[i] % ROOM], p->size = read(taps[i].fd, p->bytes, 1600)) > 0; tail[i]++)
        p->due = now() + atoll(words[3]);
      for (struct Packet* p; head[i] != tail[i]; head[i]++) {
        int64_t left = (p = &queue[i][head[i] % ROOM])->due - now();
        if (left > 0) { if (left < wait) wait = left; break; }
        write(taps[!i].fd, p->bytes, p->size);
      }
    }
    ppoll(taps, 2, &(struct timespec){0, wait}, 0);
  }
}
'''


def is_ready(show, node):
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(f'http://{show.net.address[node]}:8400/readyz', timeout=2).status == 200
    except OSError:
        return False


def check(control):
    show = Show('m1', settings=[('clock', 'declared_asymmetry_ms', 1)])
    subprocess.run(['cc', '-O2', '-w', '-xc', '-', '-o', show.path('relay')], input=RELAY_C.encode(), check=True)
    for index in (3, 4):
        spawn([show.path('relay'), f'near{index}', f'far{index}', 0 if control else 4_000_000])
        time.sleep(0.3)
        for words in (
            f'link add br{index} type bridge',
            f'link set br{index} up',
            f'link set port{index} master br{index}',
            f'link set far{index} master br{index} up',
            f'link set near{index} master switch up',
        ):
            faultlib._ip((), words)
    show.node('a', 'b')
    show.wait_conductor()
    show.node('c')
    show.agent('m1')
    show.cameras('m1', dict(name='x', genlocked=True))
    show.output('here', 'live', ['x'])
    time.sleep(30)
    ready = [node for node in NODES if is_ready(show, node)]
    show.stop('live')
    need(
        sum(len(group.frames) for group in show.groups('live')) > 900,
        'the equally distant capture machine did not lock',
    )
    need(ready[:2] == ['a', 'b'], 'the near nodes are not ready')
    return 'c' in ready, f"after 30 s the distant capture machine is on air, and the ready nodes are {', '.join(ready)}"


faultlib.main(check, tools=['cc'], namespace=True)
