"""Python's signal handlers run, and raise, in the middle of the package's own code."""
import sys
import time
import traceback
import unittest
from contextlib import contextmanager, suppress

import framealign
from cluster import PATIENCE, Cluster


class AsAGroupIsCopied:
    """Runs `handler` once, where a signal that came during the library's wait is handled: before it has returned."""

    def __init__(self, handler):
        self.handler = handler

    def __enter__(self):
        sys.settrace(self.trace)

    def __exit__(self, *_exception):
        sys.settrace(None)

    def trace(self, frame, _event, _argument):
        if frame.f_code.co_name == "frames_of" and frame.f_locals["frames"].count > 0:
            sys.settrace(None)
            self.handler()


@contextmanager
def wherever_a_signal_is_handled(handler):
    """Inside next(), that is as each function begins, and after each call of a built-in one."""
    def profile(frame, event, _argument):
        callers = [caller.f_code for caller, _line in traceback.walk_stack(frame)]
        if event in ("call", "c_return") and framealign.Subscriber.next.__code__ in callers:
            handler()
    sys.setprofile(profile)
    try:
        yield
    finally:
        sys.setprofile(None)


def next_group_by(cursor):
    return int.from_bytes(cursor[16:24], "little")


def interrupt():
    raise KeyboardInterrupt


class SignalTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster())
        self.cluster.start_cameras(1)
        self.numbers = []

    def subscribe(self, cursor=b""):
        return self.enterContext(framealign.Subscriber(["cam-0"], settings=self.cluster.settings, complete=True,
                                                       cursor=cursor))

    def take(self, subscriber, count):
        for _ in range(count):
            while not (frames := subscriber.next(PATIENCE).frames):
                pass
            self.numbers.append(frames[0].seq)

    def be_interrupted(self, subscriber):
        with AsAGroupIsCopied(interrupt), self.assertRaises(KeyboardInterrupt):
            self.take(subscriber, 1)

    def assert_none_is_missing(self):
        self.assertEqual(self.numbers, list(range(self.numbers[0], self.numbers[0] + len(self.numbers))))

    def test_ctrl_c_loses_no_group_whichever_way_the_program_goes_on(self):
        subscriber = self.subscribe()
        self.take(subscriber, 3)
        self.be_interrupted(subscriber)
        self.take(subscriber, 3)
        self.be_interrupted(subscriber)
        subscriber = self.subscribe(subscriber.cursor())
        self.take(subscriber, 3)
        self.be_interrupted(subscriber)
        self.numbers += [frame.seq for frame in subscriber.last().frames]
        self.assertEqual(len(self.numbers), 10)
        self.assert_none_is_missing()

    def test_the_last_group_after_a_resume_has_its_time_of_day_and_ends_the_loop(self):
        subscriber = self.subscribe()
        self.take(subscriber, 1)
        subscriber = self.subscribe(subscriber.cursor())
        last = subscriber.last()
        began = time.monotonic()
        self.assertIsNone(subscriber.next(PATIENCE))
        self.assertLess(time.monotonic() - began, PATIENCE)
        self.assertGreater(last.time_of_day_ns, 0)

    def test_a_handler_may_take_the_last_group(self):
        subscriber = self.subscribe()
        self.take(subscriber, 3)
        with AsAGroupIsCopied(lambda: self.numbers.extend(frame.seq for frame in subscriber.last().frames)):
            while len(self.numbers) == 3:
                group = subscriber.next(0.1)
                self.assertFalse(group and group.frames)
        self.assert_none_is_missing()

    def test_a_handlers_cursor_is_never_after_a_group_that_the_program_has_yet_to_get(self):
        subscriber, cursors = self.subscribe(), []
        self.take(subscriber, 3)
        with wherever_a_signal_is_handled(lambda: cursors.append(subscriber.cursor())):
            group = subscriber.next(PATIENCE)
        self.assertEqual({next_group_by(cursor) for cursor in cursors}, {group.number})
        self.assertEqual(next_group_by(subscriber.cursor()), group.number + 1)

    def test_a_handler_may_save_the_cursor_and_close(self):
        subscriber, cursors = self.subscribe(), []
        self.take(subscriber, 3)

        def save_and_close():
            cursors.append(subscriber.cursor())
            with suppress(framealign.Error):
                subscriber.next()
            subscriber.close()

        with AsAGroupIsCopied(save_and_close), self.assertRaisesRegex(framealign.Error, "closed"):
            self.take(subscriber, 1)
        self.take(self.subscribe(cursors[0]), 3)
        self.assert_none_is_missing()


if __name__ == "__main__":
    unittest.main()
