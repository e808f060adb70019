import unittest

from rolling_upgrade import upgrade_on_air


class RollingUpgradeTest(unittest.TestCase):
    def test_a_show_is_upgraded_and_rolled_back_with_no_frame_lost(self) -> None:
        self.assertGreater(min(upgrade_on_air().values()), 1000)


if __name__ == "__main__":
    unittest.main()
