"""The table in src/README.md is true: a folder includes only itself and those in later rows."""
import re
import unittest
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2] / "src"


class Layers(unittest.TestCase):
    def test_folders_include_only_those_below_them(self):
        table = (SOURCE / "README.md").read_text().split("| Folder | Holds |")[1].split("\n\n")[0]
        rows = {folder: row for row, line in enumerate(table.strip().splitlines())
                for folder in re.findall(r"`(\w+)`", line.split("|")[1])}
        self.assertEqual(set(rows), {folder.name for folder in SOURCE.iterdir() if folder.is_dir()})
        upward = []
        for file in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cpp")]:
            own = file.relative_to(SOURCE).parts[0]
            for other in re.findall(r'^#include "(\w+)/', file.read_text(), re.MULTILINE):
                if other != own and other in rows and rows[other] <= rows[own]:
                    upward.append(f"{file.relative_to(SOURCE)} includes {other}")
        self.assertEqual(upward, [])


if __name__ == "__main__":
    unittest.main()
