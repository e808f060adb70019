"""A small show to type commands at."""
import json
import unittest
from typing import Any

from cluster import Cluster


def groups_in(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def numbers_in(groups: list[Any], camera: str) -> list[int]:
    return [frame["seq"] for group in groups for frame in group["frames"] if frame["camera"] == camera]


class ShowTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.cameras = self.cluster.start_cameras(2)

    def assert_unbroken(self, numbers: list[int]) -> None:
        self.assertEqual(numbers, list(range(numbers[0], numbers[-1] + 1)))
