"""Runs parts of the suite, checks their records, and prints one line for each promise.

It exits with 1 on a breach, and with 3 if the machine was too busy to tell.
"""
import argparse
import functools
import gc
import os
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .checker import check
from .cue import Cue
from .lateness import report
from .network import DIES_WITH_PARENT, OWN_NAMESPACES, python_module
from .parts import ALONE, LONG, PARTS
from .plan import SEATS, nanoseconds
from .record import Fault, Record, Writer, load_plan, save_plan
from .stage import EARLIER_PROGRAM, LATER_PROGRAM
from .store_reader import audit
from .verdict import Verdict
from .wire import now

CORES_FOR_A_PART = 4
MOST_PARTS_AT_ONCE = 3


def play(name: str, folder: Path, options: argparse.Namespace) -> None:
    plan = PARTS[name](options.seed)
    plan.not_before = now() + nanoseconds(options.start_in)
    folder.mkdir(parents=True)
    save_plan(folder, plan)
    if options.keys:
        (folder / "keys").symlink_to(options.keys.resolve())
    if name == "upgrade":
        (folder / EARLIER_PROGRAM).symlink_to(options.earlier.resolve())
    if options.later:
        (folder / LATER_PROGRAM).symlink_to(options.later.resolve())
    remote = options.nodes.split(",") if options.nodes else []
    runner = [*python_module("runner"), str(options.program.resolve()), str(folder.resolve()), *remote]
    subprocess.run((OWN_NAMESPACES if plan.namespaces else []) + DIES_WITH_PARENT + runner, check=True,
                   start_new_session=True)


def check_folder(folder: Path) -> Verdict:
    gc.disable()
    record = Record.load(folder)
    verdict = check(record)
    (folder / "late-groups.txt").write_text("".join(f"{line}\n" for line in report(record, Cue(folder).time_of(0))))
    (folder / "verdict.txt").write_text("".join(f"{line}\n" for line in verdict.lines()))
    print(f"{folder.name}: {verdict.outcome()}", file=sys.stderr, flush=True)
    return verdict


def play_and_check(name: str, folder: Path, options: argparse.Namespace) -> Verdict:
    try:
        play(name, folder, options)
    except subprocess.CalledProcessError:
        print(f"{name}: BROKEN: it did not run to its end", file=sys.stderr, flush=True)
        verdict = Verdict()
        verdict.expect("no crash", False, "the part did not run to its end")
        return verdict
    return check_folder(folder)


def run(options: argparse.Namespace) -> Verdict:
    top = options.keep or Path(tempfile.mkdtemp(prefix="conformance-", dir="/var/tmp"))
    names = options.parts or [*(part.__name__ for part in LONG), *["upgrade"] * bool(options.earlier), *ALONE]
    print(f"seed {options.seed}; records in {top}", file=sys.stderr, flush=True)
    verdict = Verdict()
    for batch in [name for name in names if name not in ALONE], *([name] for name in names if name in ALONE):
        with ProcessPoolExecutor(options.jobs) as pool:
            for name, result in [(name, pool.submit(play_and_check, name, top / name, options)) for name in batch]:
                verdict.add(name, result.result())
    if not options.keep and verdict.exit_code() == 0:
        shutil.rmtree(top)
    return verdict


def check_again(options: argparse.Namespace) -> Verdict:
    cue = Cue(options.check)
    (options.check / "outside.rows").unlink(missing_ok=True)
    rows = Writer(options.check, "outside")
    for fault in options.fault:
        kind, target, start_s, end_s = fault.split(",")
        rows.write(Fault(kind, target, cue.time_of(float(start_s)), cue.time_of(float(end_s))))
    return check_folder(options.check)


def audit_remote_nodes(options: argparse.Namespace) -> None:
    """Nothing can be acknowledged while they are apart, so every acknowledgement so far came before their crash."""
    with ProcessPoolExecutor(len(SEATS), initializer=gc.disable) as pool:
        each = functools.partial(audit, options.audit, load_plan(options.audit), crashed_at=now())
        list(pool.map(each, SEATS, options.nodes.split(",")))


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/conformance", description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART",
                        help=f"of {', '.join(PARTS)}; default: all but the last two")
    parser.add_argument("--earlier", type=Path, metavar="PROGRAM", help="an earlier release, which `upgrade` needs")
    parser.add_argument("--later", type=Path, metavar="PROGRAM", help="a release that `rolling` goes to, and back from")
    parser.add_argument("--program", type=Path, default=Path("build/framealign"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a new one")
    parser.add_argument("--jobs", type=int, help="parts at once",
                        default=min(MOST_PARTS_AT_ONCE, len(os.sched_getaffinity(0)) // CORES_FOR_A_PART) or 1)
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="keep the records; otherwise only after a breach")
    parser.add_argument("--nodes", metavar="A,B,C", help="for `across`: HOST:PORT of running nodes named a, b and c")
    parser.add_argument("--keys", type=Path, metavar="FOLDER", help="for `across`: the cluster's keys, from `init`")
    parser.add_argument("--start-in", type=float, default=0, metavar="SECONDS",
                        help="for `across`: capture starts no sooner, so that faults can be planned")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check one part's record again")
    parser.add_argument("--fault", action="append", default=[], metavar="KIND,NODE,START_S,END_S",
                        help="with --check: a fault applied from outside; the kind `blackout` is all nodes at once")
    parser.add_argument("--audit", type=Path, metavar="FOLDER",
                        help="with --nodes, after their power loss and out of all others' reach: record what they hold")
    options = parser.parse_args()
    if options.audit and options.nodes:
        audit_remote_nodes(options)
        return 0
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"no such part: {', '.join(unknown)}")
    if "upgrade" in options.parts and not options.earlier:
        parser.error("`upgrade` needs --earlier")
    if len({options.parts == ["across"], bool(options.nodes), bool(options.keys)}) > 1 or options.audit:
        parser.error("`across`, --nodes and --keys go together, with no other part; --audit needs --nodes")
    verdict = check_again(options) if options.check else run(options)
    print(*verdict.lines(), sep="\n")
    return verdict.exit_code()


if __name__ == "__main__":
    sys.exit(main())
