"""Rules for the source tree that no compiler checks."""
import re
import unittest
from collections import defaultdict
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2] / "src"
NAMESPACE = re.compile(r"namespace ?([\w:]*) \{$")
DEFINITION = re.compile(r"(?:struct|class|enum class) (?:\[\[\w+\]\] )?(\w+)(?: final)?(?: : [^;]*)? \{")


def types_with_linkage_in(file):
    namespaces = []
    for line in file.read_text().splitlines():
        if opened := NAMESPACE.match(line):
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (defined := DEFINITION.match(line)) and all(namespaces):
            yield "::".join([*namespaces, defined[1]])


class Layers(unittest.TestCase):
    def test_folders_include_only_those_below_them(self):
        """As the table in src/README.md says."""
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

    def test_no_two_types_have_one_name(self):
        """The linker would give both the same constructor and destructor, and say nothing."""
        files = defaultdict(set)
        for folder in (SOURCE, SOURCE.parent / "testbed"):
            for file in [*folder.rglob("*.h"), *folder.rglob("*.cpp")]:
                for name in types_with_linkage_in(file):
                    files[name].add(str(file.relative_to(SOURCE.parent)))
        self.assertIn("framealign::Host", files)
        self.assertEqual({name: places for name, places in files.items() if len(places) > 1}, {})


if __name__ == "__main__":
    unittest.main()
