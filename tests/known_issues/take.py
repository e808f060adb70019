"""An encoder on the Python library. Unlike `generate`, it captures from the moment that it starts, as a real one
does."""
import os
import threading
import time

import faultlib  # noqa: F401 (it finds the library)

import framealign


class Take(threading.Thread):
    """One camera at 60 fps for so many seconds. `saved()` waits for the end, and says whether all was acknowledged."""

    def __init__(self, socket, camera, seconds, size=500, b_frames=0):
        super().__init__(daemon=True)
        self.socket, self.camera, self.frames, self.size, self.finished = socket, camera, seconds * 60, size, False
        self.b_frames = b_frames
        self.start()

    def run(self):
        with framealign.Publisher(socket=self.socket) as publisher:
            camera = publisher.open_camera(self.camera, fps=60, genlocked=True)
            first = framealign.now_ns() * 60 // 10**9 + 6
            for index in range(self.frames):
                number = self.shown_as(index)
                exposure = (first + number) * 10**9 // 60
                time.sleep(max(0, exposure + 10**7 - framealign.now_ns()) / 1e9)
                if number % 60 == 0:
                    camera.anchor((number + 1) * 1500, exposure)
                camera.send(os.urandom(self.size), (number + 1) * 1500, (index + (not self.b_frames)) * 1500,
                            key=number % 30 == 0)
            self.finished = publisher.finish(60)

    def shown_as(self, index):
        """Closed GOPs of 30, in decode order: I P B B P B B ... The last stretch has P-frames only."""
        place, step = index % 30, self.b_frames + 1
        within = (place - 1) % step
        if place == 0 or place - within + step > 30:
            return index
        return index + self.b_frames if within == 0 else index - 1

    def saved(self):
        self.join()
        return self.finished
