"""Holds a record against every promise."""
from .check_cluster import check_eras, check_nodes
from .check_frames import (check_acknowledged, check_decodable, check_exactly_once, check_files, check_least_delay,
                           check_marked_late, check_reasons, check_recorded, check_taken_at_once, check_timely,
                           check_two_disks, check_whole_cameras_go)
from .check_groups import (check_age, check_contents, check_grouping, check_moves, check_order, check_recorder_pace,
                           check_subscriptions, one_group_for_each_frame)
from .check_options import (check_auto_delay, check_decode_order, check_instant_picture, check_late_references,
                            check_lookups, check_unaligned)
from .check_standby import check_standby
from .excuses import Excuses
from .ledger import Ledger, View
from .record import Record
from .verdict import Verdict


def judge_output(ledger: Ledger, view: View, excuses: Excuses, verdict: Verdict) -> None:
    output = view.output
    check_contents(ledger, view, verdict)
    check_order(ledger, view, excuses, verdict)
    check_eras(ledger, view, excuses, verdict)
    check_subscriptions(ledger, view, excuses, verdict)
    check_exactly_once(view, excuses, verdict)
    check_reasons(view, excuses, verdict)
    check_standby(ledger, view, excuses, verdict)
    check_late_references(view, excuses, verdict)
    if output.least_delay_s:
        check_least_delay(view, verdict)
    if output.decode_order:
        check_decode_order(ledger, view, verdict)
    else:
        check_decodable(ledger, view, excuses, verdict)
    if output.complete:
        check_recorded(view, excuses, verdict)
        check_recorder_pace(view, excuses, verdict)
    else:
        check_age(view, excuses, verdict)
        check_moves(view, excuses, verdict)
        check_timely(view, excuses, verdict)
        check_marked_late(view, excuses, verdict)
        check_whole_cameras_go(view, excuses, verdict)
    if output.auto_delay:
        check_auto_delay(ledger, view, excuses, verdict)
    if output.instant_picture:
        check_instant_picture(view, excuses, verdict)
    if output.keep_unaligned:
        check_unaligned(ledger, view, verdict)
    if output.looks_up:
        check_lookups(ledger, view, excuses, verdict)


def judge(ledger: Ledger, excuses: Excuses) -> Verdict:
    verdict = Verdict()
    check_acknowledged(ledger, excuses, verdict)
    check_taken_at_once(ledger, excuses, verdict)
    check_two_disks(ledger, excuses, verdict)
    check_files(ledger, verdict)
    check_grouping(one_group_for_each_frame(ledger, verdict), excuses, verdict)
    check_nodes(ledger, verdict)
    for view in ledger.views:
        judge_output(ledger, view, excuses, verdict)
    return verdict


def check(record: Record) -> Verdict:
    """Starvation is looked at only if something was missed, and what it could explain is left unjudged."""
    ledger = Ledger(record)
    strict = judge(ledger, Excuses(ledger, starvation=False))
    verdict = strict
    if strict.breaches:
        verdict = judge(ledger, Excuses(ledger, starvation=True))
        for promise, breaches in strict.breaches.items():
            verdict.starved[promise] = max(len(breaches) - len(verdict.breaches.get(promise, [])), 0)
        verdict.checked = strict.checked - verdict.starved
    for promise in ledger.plan.aims:
        if not strict.checked[promise]:
            verdict.expect(promise, False, "was never put to the test")
    return verdict
