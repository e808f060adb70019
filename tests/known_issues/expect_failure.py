#!/usr/bin/python3
"""Runs the test of an open bug as an expected failure: expect_failure.py COMMAND...

It says whether the bug showed, did not show, or the run could not tell, and exits with CTest's code for a skip in
each case. No process or file of the test outlives it. $KNOWN_ISSUES_END, in seconds since 1970, ends it sooner.
"""
import ctypes
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SKIPPED = 77
LONGEST_S = 600
TIDYING_S = 10
PR_SET_CHILD_SUBREAPER = 36
OUTCOMES = {0: 'NOT SHOWN: the bug did not show this time', 1: 'SHOWN: the bug showed, as expected'}


def end_descendants():
    """Orphans fall to this process, so each round ends one generation."""
    while children := Path(f'/proc/self/task/{os.getpid()}/children').read_text().split():
        for child in map(int, children):
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)


def outcome_of(command, seconds):
    if seconds <= 0:
        return 'UNCLEAR: no time was left to start it'
    with tempfile.TemporaryDirectory(prefix='fa', ignore_cleanup_errors=True) as folder:
        test = subprocess.Popen(['timeout', '--kill-after', str(TIDYING_S), str(seconds), *command],
                                stdin=subprocess.DEVNULL, env={**os.environ, 'TMPDIR': folder})
        try:
            return OUTCOMES.get(test.wait(), 'UNCLEAR: the run could not tell')
        finally:
            end_descendants()


if __name__ == '__main__':
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    left = float(os.environ.get('KNOWN_ISSUES_END', 'inf')) - time.time() - TIDYING_S
    print(outcome_of(sys.argv[1:], int(min(left, LONGEST_S))), flush=True)
    sys.exit(SKIPPED)
