"""Holds a record against every promise."""
from .check_frames import (check_acknowledged, check_decodable, check_exactly_once, check_marked_late, check_recorded,
                           check_timely, check_two_disks)
from .check_groups import (check_age, check_contents, check_grouping, check_order, check_subscriptions,
                           one_group_for_each_frame)
from .excuses import Excuses
from .ledger import Ledger
from .record import Record, Refusal
from .verdict import Verdict


def judge(ledger: Ledger, excuses: Excuses) -> Verdict:
    verdict = Verdict()
    check_acknowledged(ledger, excuses, verdict)
    check_two_disks(ledger, verdict)
    check_grouping(one_group_for_each_frame(ledger, verdict), excuses, verdict)
    for view in ledger.views:
        check_contents(ledger, view, verdict)
        check_order(view, verdict)
        check_subscriptions(ledger, view, excuses, verdict)
        check_exactly_once(view, verdict)
        check_decodable(ledger, view, excuses, verdict)
        if view.output.complete:
            check_recorded(view, excuses, verdict)
        else:
            check_age(view, excuses, verdict)
            check_timely(view, excuses, verdict)
            check_marked_late(view, excuses, verdict)
    for refusal in ledger.everywhere(Refusal):
        verdict.expect("bad input", refusal.refused, refusal.what, "got no Goodbye")
    for fault in ledger.faults:
        if fault.kind != "starved":
            verdict.expect("no crash", fault.kind != "crashed", fault.target, "ended by itself at", fault.start)
    return verdict


def check(record: Record) -> Verdict:
    """Starvation is looked at only if something was missed, and what it excuses is counted in the open."""
    ledger = Ledger(record)
    strict = judge(ledger, Excuses(ledger, starvation=False))
    if not strict.breaches:
        return strict
    verdict = judge(ledger, Excuses(ledger, starvation=True))
    for promise, breaches in strict.breaches.items():
        verdict.starved[promise] = len(breaches) - len(verdict.breaches.get(promise, []))
    verdict.checked = strict.checked - verdict.starved
    return verdict
