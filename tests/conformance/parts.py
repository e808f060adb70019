"""The parts of the suite. Each is a show with its own faults."""
from collections.abc import Callable
from dataclasses import replace

from .faults import CONDUCTOR
from .plan import SEATS, Event, Machine, Plan
from .workload import Workload


def show(name: str, seed: int, duration_s: float, events: list[Event], machines: int = 6, cameras_each: int = 8,
         mbps: float = 100, switchers: int = 2, namespaces: bool = True) -> Plan:
    workload = Workload(seed, duration_s)
    sources = workload.machines(machines, cameras_each, mbps, namespaces)
    return Plan(name, seed, duration_s, sources, workload.outputs(sources, switchers), events, namespaces)


def short(seed: int) -> Plan:
    """Fits two cores, and needs no namespaces."""
    return show("short", seed, 30, [
        Event("bad_input", "a", 1), Event("kill", CONDUCTOR, 3, 2), Event("pause", "b", 11, 2),
        Event("pause", "resumer", 15, 1), Event("kill", "recorder", 17, 1), Event("kill", "c", 19, 1, "wiped"),
        Event("kill", "m2", 24, 1),
    ], machines=3, cameras_each=4, mbps=12, switchers=0, namespaces=False)


def nodes(seed: int) -> Plan:
    """One node at a time, which excuses nothing."""
    return show("nodes", seed, 66, [
        Event("bad_input", "b", 1), Event("power_loss", CONDUCTOR, 4, 3), Event("pause", CONDUCTOR, 13, 3),
        Event("cut", "a", 21, 4), Event("kill", "b", 30, 2), Event("mute", CONDUCTOR, 38, 3),
        Event("deafen", "c", 46, 3), Event("restart", CONDUCTOR, 55),
    ])


def disks(seed: int) -> Plan:
    """Bad disks come more than 30 s apart, which is the time allowed for repair."""
    return show("disks", seed, 78, [
        Event("kill", "a", 5, 1, "corrupt"), Event("copy_disk", "b", 20), Event("power_loss", "b", 38, 1, "old"),
        Event("join", "d", 45), Event("drain", "d", 55), Event("kill", "c", 71, 1, "wiped"),
    ])


def clients(seed: int) -> Plan:
    """A machine is cut off for a minute while nodes, other machines and outputs fail. A spare waits for its turn."""
    plan = show("clients", seed, 78, [
        Event("cut", "m1", 5, 60), Event("kill", "m2", 8, 2), Event("power_loss", CONDUCTOR, 9, 3),
        Event("kill", "resumer", 16, 1), Event("pause", "plain0", 20, 2), Event("kill", "recorder", 24, 6),
        Event("kill", "a", 27, 2), Event("pause", "m3", 33, 3), Event("pause", "live", 40, 0.5),
        Event("restart", "resumer", 44, 3), Event("destroy", "m4", 50), Event("restart", "m2", 56, 1),
        Event("power_loss", "b", 64, 3),
    ])
    plan.machines.append(Machine("spare", [replace(camera, spare=True) for camera in plan.machines[4].cameras]))
    return plan


def outage(seed: int) -> Plan:
    """Two nodes at once, and then all three."""
    return show("outage", seed, 66, [
        Event("power_loss", "a", 5, 6), Event("cut", "b", 7, 6), Event("blackout", "cluster", 34, 1),
    ])


def overlap(seed: int) -> Plan:
    """Faults drawn from the seed: one on a node every 7 s, and one on a client at about the same time."""
    plan = show("overlap", seed, 50, [])
    draw = Workload(seed, plan.duration_s).random
    for at_s in range(3, 40, 7):
        kind = draw.choice(["kill", "power_loss", "pause", "cut", "mute", "deafen"])
        plan.events.append(Event(kind, draw.choice(SEATS), at_s + draw.random(), draw.uniform(0.05, 4)))
        kind, client = draw.choice([("cut", "m1"), ("mute", "m2"), ("deafen", "m3"), ("kill", "m4"), ("pause", "m0"),
                                    ("cut", "m5"), ("kill", "recorder"), ("kill", "resumer"), ("pause", "plain1")])
        plan.events.append(Event(kind, client, at_s + draw.uniform(0, 2), draw.uniform(0.05, 3)))
    return plan


def ending(seed: int) -> Plan:
    """Outputs are away while every camera closes, so no later frame shows what they missed."""
    return show("ending", seed, 12, [
        Event("pause", "live", 9.5, 6), Event("pause", "plain0", 9.5, 6), Event("kill", "resumer", 9.5, 6),
        Event("kill", "recorder", 9.5, 6), Event("bad_input", "a", 25),
    ], machines=3, cameras_each=4, mbps=12, switchers=0)


def load(seed: int) -> Plan:
    """240 cameras, as many as Python can drive and check."""
    return show("load", seed, 20, [Event("power_loss", CONDUCTOR, 8, 4)],
                machines=15, cameras_each=16, mbps=1000, switchers=6)


def across(seed: int) -> Plan:
    """Nodes on other machines, whose faults come from outside."""
    return show("across", seed, 150, [], namespaces=False)


LONG: list[Callable[[int], Plan]] = [clients, disks, nodes, outage, overlap, ending]
PARTS = {part.__name__: part for part in (*LONG, load, short, across)}
