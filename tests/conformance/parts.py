"""The parts of the suite. Each is a show with its own faults."""
import itertools
from collections.abc import Callable
from dataclasses import replace

from .faults import CONDUCTOR
from .paths import BRIEF_OUTAGE_S
from .plan import ARBITER, FAR_BUILDING, NETWORKS, RECORD, RELAYS, SEATS, SHORT_DELAY, Event, Machine, Output, Plan
from .wire import MS, SECOND
from .workload import LOW_DELAY, Workload

# Default rings would reserve 12 GB for each part.
SMALLEST_RING_GB = 0.3
RING_SLACK = 1.3
NEARLY_LATE_BUFFER = 1335 * MS
CLOUD_ROUND_TRIP = 6 * MS // 10
NAP = 20 * MS
ORDINARY_LOSS = 0.05
FAR_ROUND_TRIP = 100 * MS
ORDINARY_JITTER = 2 * MS
FULL_MBPS = 240
FULL_HISTORY_S = 22
SEGMENTS_IN_USE_GB = 0.14
QUICK_BUFFERS = (5 * MS, 30 * MS)
HEAVY_MBPS = (250, 100, 100)
LINE_ROUND_TRIP = 40 * MS
BUILDINGS_ROUND_TRIP = 9 * MS
HICCUP_BUFFER = 300 * MS


def show(name: str, seed: int, duration_s: float, events: list[Event], machines: int = 6, cameras_each: int = 8,
         mbps: float = 100, switchers: int = 2, namespaces: bool = True, options: bool = False) -> Plan:
    workload = Workload(seed, duration_s)
    sources = workload.machines(machines, cameras_each, mbps, namespaces)
    outputs = workload.outputs(sources, switchers)
    outputs += workload.outputs_with_options(sources) if options else []
    outputs += workload.more_plain_clients(sources)
    ring_gb = SMALLEST_RING_GB + mbps / 8000 * duration_s * RING_SLACK
    return Plan(name, seed, duration_s, sources, outputs, events, namespaces, ring_gb)


def undeclared(plan: Plan) -> Plan:
    """Leaves the cluster to guess which cameras are genlocked."""
    for machine in plan.machines:
        for camera in machine.cameras:
            camera.declared = False
    return plan


def short(seed: int) -> Plan:
    """Fits two cores, and needs no namespaces."""
    return show("short", seed, 30, [
        Event("bad_input", "a", 1), Event("kill", CONDUCTOR, 3, 2), Event("pause", "b", 11, 2),
        Event("pause", "resumer", 15, 1), Event("kill", "recorder", 17, 1), Event("kill", "c", 19, 1, "wiped"),
        Event("kill", "m2", 24, 1),
    ], machines=3, cameras_each=4, mbps=12, switchers=0, namespaces=False)


def nodes(seed: int) -> Plan:
    """One node at a time, which excuses nothing."""
    plan = show("nodes", seed, 66, [
        Event("bad_input", "b", 1), Event("power_loss", CONDUCTOR, 4, 3), Event("pause", CONDUCTOR, 13, 3),
        Event("cut", "a", 21, 4), Event("kill", "b", 30, 2), Event("mute", CONDUCTOR, 38, 3),
        Event("deafen", "c", 46, 3), Event("restart", CONDUCTOR, 55),
    ])
    return undeclared(plan)


def disks(seed: int) -> Plan:
    """Bad disks come more than 30 s apart, which is the time allowed for repair."""
    return show("disks", seed, 78, [
        Event("kill", "a", 5, 1, "corrupt"), Event("copy_disk", "b", 20), Event("power_loss", "b", 38, 1, "old"),
        Event("join", "d", 45), Event("drain", "d", 55), Event("kill", "c", 71, 1, "wiped"),
        Event("await_refill", "c", 72),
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
    plan.ring_gb = None  # This promise is made of the defaults.
    plan.machines.append(Machine("spare", [replace(camera, spare=True) for camera in plan.machines[4].cameras]))
    return plan


def outage(seed: int) -> Plan:
    """Two nodes at once, and then all three. A late replay rewinds across the new era."""
    plan = show("outage", seed, 66, [
        Event("power_loss", "a", 5, 6), Event("cut", "b", 7, 6), Event("blackout", "cluster", 34, 1),
    ])
    plan.outputs.append(Workload.archive(plan.machines))
    plan.outputs.append(Output("era-replay", plan.outputs[0].cameras, False, complete=True, start_s=60, rewind_s=35))
    return replace(undeclared(plan), aims=("eras",))


def wipes(seed: int) -> Plan:
    """Each node loses its disk in turn, under outputs with every option. Then the whole show is replayed."""
    plan = show("wipes", seed, 48, [
        Event("revoke", "guest", 1), Event("wipe", "a", 9, 2), Event("wipe", "b", 20, 2),
        Event("kill", "auto", 28, 0.2), Event("wipe", "c", 32, 2),
    ], machines=4, cameras_each=6, mbps=60, switchers=0, options=True)
    nearly_late = plan.machines[1].cameras[-1]
    nearly_late.buffer, nearly_late.b_frames = NEARLY_LATE_BUFFER, 0
    for output in plan.outputs:
        if output.auto_delay:
            output.cameras = [name for name in output.cameras if name != nearly_late.name]
    plan.outputs.append(Workload.whole_replay(plan))
    return replace(plan, aims=("repaired", "keys", "nothing fails", "auto delay", "decode order", "instant picture",
                               "unaligned", "by number", "recorders go on"))


def links(seed: int) -> Plan:
    """Each node in turn loses only its peers. Then each one's link slows to a trickle."""
    faults = itertools.product(["isolate", "throttle"], SEATS)
    return show("links", seed, 42, [Event(kind, seat, 2 + 7 * turn, 3) for turn, (kind, seat) in enumerate(faults)],
                machines=4, cameras_each=6, mbps=60, switchers=0)


def gateways(seed: int) -> Plan:
    """A client stalls for a minute. Meanwhile each gateway dies or falls silent in turn, and a node fails too."""
    plan = show("gateways", seed, 70, [
        Event("pause", "stalled", 3, 60), Event("kill", "gateway1", 6, 3), Event("pause", "gateway2", 14, 4),
        Event("power_loss", CONDUCTOR, 22, 3), Event("pause", "gateway1", 32, 4), Event("kill", "gateway2", 40, 3),
        Event("bad_input", "a", 46), Event("kill", "gateway", 66, 0.2),
    ], machines=4, cameras_each=6, mbps=60, switchers=0)
    plan.outputs.append(Output("stalled", plan.outputs[0].cameras, plain=True))
    return replace(plan, aims=("moves",))


def handovers(seed: int) -> Plan:
    """The conductor is lost again and again, on a network whose round trips leave each successor in some doubt."""
    plan = show("handovers", seed, 74, [Event(kind, CONDUCTOR, 2 + 8 * turn, 3)
                                        for turn, kind in enumerate(["cut", "pause", "kill"] * 3)],
                machines=3, cameras_each=4, mbps=12, switchers=0)
    return replace(undeclared(plan), node_round_trip=CLOUD_ROUND_TRIP)


def halves(seed: int) -> Plan:
    """A node is promoted by mistake while the others conduct. First all machines hear both halves, and later not."""
    plan = show("halves", seed, 62, [
        Event("isolate", "c", 3, 12), Event("usurp", "c", 6, 9),
        Event("split", "a", 32, 12), Event("usurp", "a", 35, 9),
    ])
    plan.outputs.append(Workload.archive(plan.machines))
    return replace(plan, aims=("eras",))


def full(seed: int) -> Plan:
    """Rings of a fixed size are full. One node is away while replays try the history, and another returns empty."""
    plan = show("full", seed, 92, [Event("power_loss", "a", 42, 26), Event("wipe", "b", 84, 1)],
                machines=4, cameras_each=4, mbps=FULL_MBPS, switchers=0)
    names = plan.outputs[0].cameras
    plan.outputs = [output for output in plan.outputs if not output.rewind_s] + [
        Output(f"replay{start_s}", names, plain=False, complete=True, start_s=start_s, rewind_s=FULL_HISTORY_S - 1)
        for start_s in range(54, 70, 4)]
    ring_gb = FULL_MBPS / 8000 * FULL_HISTORY_S + SEGMENTS_IN_USE_GB  # The sizing page's rule, with one node down.
    return replace(plan, ring_gb=ring_gb, history_s=FULL_HISTORY_S, aims=("repaired",))


def majority(seed: int) -> Plan:
    """One node carries the show alone, and is promoted. Later the nodes, machines and recorder all lose power."""
    plan = show("majority", seed, 56, [
        Event("power_loss", "a", 3, 22), Event("power_loss", "b", 7, 18), Event("promote", "c", 16),
        Event("blackout", "cluster", 33, 1), Event("kill", "recorder", 33, 4), Event("kill", "resumer", 33, 2),
        *(Event("kill", f"m{number}", 33, 1 + number) for number in range(3)),
    ], machines=4, cameras_each=4, mbps=30, switchers=0)
    plan.outputs.append(Workload.archive(plan.machines))
    return replace(plan, aims=("no majority", "promote", "eras"))


def limits(seed: int) -> Plan:
    """The least ring, a small backlog, a path that is too long, and outputs that are slow or stuck."""
    plan = show("limits", seed, 40, [
        Event("pause", "stuck", 2, 34), Event("pause", "stuck-recorder", 2, 34), Event("kill", "recorder", 3, 28),
        Event("cut", "m0", 6, 7), Event("power_loss", CONDUCTOR, 20, 2),
    ], machines=4, cameras_each=4, mbps=200, switchers=0)
    plan.machines[0].backlog_mb = 32
    plan.machines[3].undeclared = True
    names = plan.outputs[0].cameras
    plan.outputs = [output for output in plan.outputs if not output.rewind_s] + [
        Output("slow", names, plain=True, nap=NAP), Output("stuck", names, plain=True),
        Output("stuck-recorder", names, plain=True, complete=True)]
    return replace(plan, ring_gb=SMALLEST_RING_GB, history_s=8, aims=("overflow", "expired", "no guess"))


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


def spool(seed: int) -> Plan:
    """Agents die with a backlog: in a cut, as it ends, and as they catch up. The show ends with a machine cut off."""
    plan = show("spool", seed, 40, [
        Event("cut", "m0", 3, 20), Event("kill", "m0", 14, 1), Event("cut", "m1", 5, 12), Event("kill", "m1", 16, 3),
        Event("cut", "m2", 7, 15), Event("kill", "m2", 22.3, 1), Event("power_loss", CONDUCTOR, 23, 3),
        Event("cut", "m3", 36, 12), Event("finish", "cluster", 44),
    ], machines=5, cameras_each=4, mbps=100, switchers=0)
    plan.outputs.append(Workload.archive(plan.machines))
    return replace(plan, aims=("spooled", "safe"))


def renewal(seed: int) -> Plan:
    """Each node is wiped in turn with no wait but for /readyz, as the manual allows. Then the show is replayed."""
    plan = show("renewal", seed, 44, [Event("renew_each", "cluster", 12, 0.5)], machines=4, cameras_each=6, switchers=0)
    plan.outputs.append(Workload.whole_replay(plan))
    return replace(plan, aims=("ready",))


def impostor(seed: int) -> Plan:
    """A node is started at a dead one's address, and is then wiped. No frame may have had both its copies there."""
    plan = show("impostor", seed, 40, [Event("impersonate", "b", 4, 14)], machines=4, cameras_each=6, switchers=0)
    plan.outputs.append(Workload.whole_replay(plan))
    return plan


def expelled(seed: int) -> Plan:
    """The conductor's key is revoked in mid-show."""
    plan = show("expelled", seed, 30, [Event("expel", CONDUCTOR, 4, 14)], machines=4, cameras_each=6, switchers=0)
    return replace(plan, own_keys=True, aims=("shut out", "keys"))


def lossy(seed: int) -> Plan:
    """The worst networks that still count as ordinary, with real packets, and a node's power loss on top."""
    plan = show("lossy", seed, 40, [
        Event("cut", "m1", 6, BRIEF_OUTAGE_S), Event("cut", "near", 12, BRIEF_OUTAGE_S),
        Event("shallow", "near", 16, 24, mbps=1000), Event("power_loss", CONDUCTOR, 22, 4),
    ], machines=4, cameras_each=4, mbps=30, switchers=0)
    local, far = plan.machines[2:]
    local.loss, far.loss, far.round_trip = ORDINARY_LOSS, ORDINARY_LOSS, FAR_ROUND_TRIP
    names = plan.outputs[0].cameras
    plan.outputs += [
        Output("near", names, plain=False, own_host=True),
        Output("wireless", names[1:], plain=False, own_host=True, loss=ORDINARY_LOSS),
        Output("far", names[1:], plain=False, own_host=True, loss=ORDINARY_LOSS, round_trip=FAR_ROUND_TRIP)]
    return replace(plan, aims=("ordinary paths",))


def narrow(seed: int) -> Plan:
    """An output's link and an uplink are a quarter too small. Another uplink has room for one copy, and not for two."""
    plan = show("narrow", seed, 40, [], machines=5, cameras_each=6, mbps=80, switchers=0)
    for camera in plan.cameras()[1:]:  # Even rates show the order in which cameras go.
        camera.mbps = 2
    plan.outputs.append(Output("operator", plan.outputs[0].cameras, plain=False, own_host=True))
    thin, short = plan.machines[2:4]
    plan.events = [Event("narrow", name, 6, 22, mbps=share * sum(camera.mbps for camera in cameras))
                   for name, cameras, share in [("operator", plan.cameras(), 0.75), (thin.name, thin.cameras, 1.6),
                                                (short.name, short.cameras, 0.75)]]
    plan.outputs.append(Workload.archive(plan.machines))
    return replace(plan, aims=("small links", "shed"))


def tight(seed: int) -> Plan:
    """Brief outages where they cost most: on far paths, one with jitter, and on links with little room to catch up."""
    plan = show("tight", seed, 32, [], machines=4, cameras_each=4, mbps=30, switchers=0)
    thin, far = plan.machines[2:]
    far.round_trip, far.jitter = FAR_ROUND_TRIP, ORDINARY_JITTER
    cameras = plan.cameras()[1:]
    names = [camera.name for camera in cameras]
    plan.outputs += [Output("thin", names, plain=False, own_host=True),
                     Output("far", names, plain=False, own_host=True, round_trip=FAR_ROUND_TRIP),
                     Output("ranked", names, plain=False, own_host=True, states_importance=True)]
    plan.events = [Event("narrow", name, 1, 31, mbps=share * sum(camera.mbps for camera in carried))
                   for name, carried, share in [(thin.name, thin.cameras, 1.6), ("thin", cameras, 1.6),
                                                ("ranked", cameras, 0.75)]]
    plan.events += [Event("cut", name, 7 + 6 * turn, BRIEF_OUTAGE_S)
                    for turn, name in enumerate([thin.name, "thin", far.name, "far"])]
    return replace(plan, aims=("ordinary paths", "small links", "shed"))


def replays(seed: int) -> Plan:
    """Twelve replays start at once, on links that the show fills by a third. Then a node loses power."""
    plan = show("replays", seed, 36, [*(Event("cap", seat, 2, 34, mbps=300) for seat in ("a", "b")),
                                      Event("cap", "c", 2, 21, mbps=300), Event("power_loss", "c", 24, 4)],
                machines=4, cameras_each=4, mbps=60, switchers=0)
    plan.outputs += [Output(f"replay{number}", plan.outputs[0].cameras, False, complete=True, start_s=16, rewind_s=15)
                     for number in range(12)]
    return plan


def racks(seed: int) -> Plan:
    """Nine nodes stand in three racks. One rack loses power, and then each returns empty. The show is replayed."""
    plan = show("racks", seed, 56, [Event("lose_rack", "rack-b", 3, 6), Event("renew_racks", "cluster", 18, 2)],
                machines=4, cameras_each=6, mbps=40, switchers=0)
    plan.outputs.append(Workload.whole_replay(plan))
    return replace(plan, nodes_in_a_rack=3, aims=("ready", "two racks"))


def networks(seed: int) -> Plan:
    """Each of two networks dies, once with a node's power loss on top. Then one loses a direction, and one flaps."""
    first, second = NETWORKS
    plan = show("networks", seed, 54, [
        Event("lose_network", first, 3, 5), Event("lose_network", second, 13, 13),
        Event("power_loss", CONDUCTOR, 16, 3), Event("lose_direction", first, 32, 4),
        *(Event("lose_network", second, 42 + 1.5 * turn, 0.7) for turn in range(5)),
    ], machines=4, cameras_each=6, mbps=60, switchers=0)
    plan.machines[-1].round_trip = 0
    return replace(plan, two_networks=True, aims=("recorders go on",))


def plant(seed: int) -> Plan:
    """A rack fails while a network is down, and returns before it. Then a network fails while a rack is down."""
    first, second = NETWORKS
    plan = show("plant", seed, 48, [
        Event("lose_network", first, 3, 16), Event("lose_rack", CONDUCTOR, 6, 6),
        Event("lose_rack", CONDUCTOR, 26, 10), Event("lose_network", second, 30, 12), Event("await_ready", "all", 46),
    ], machines=4, cameras_each=4, mbps=30, switchers=0)
    plan.machines[-1].round_trip = 0
    return replace(plan, nodes_in_a_rack=2, two_networks=True, aims=("two racks", "recorders go on", "ready"))


def buildings(seed: int) -> Plan:
    """The far building loses power with its machine. Then the arbiter does, and then the line between them is cut."""
    plan = show("buildings", seed, 58, [
        Event("lose_rack", FAR_BUILDING, 4, 12), Event("power_loss", "m2", 4, 12), Event("power_loss", ARBITER, 28, 3),
        Event("cut_line", FAR_BUILDING, 38, 10), Event("await_ready", "all", 56),
    ], machines=4, cameras_each=4, mbps=20, switchers=0)
    plan.machines[-1].round_trip = 0
    plan.machines[2].in_far_building = True
    plan.outputs.append(Workload.whole_replay(plan))
    return replace(plan, nodes_in_a_rack=2, buildings_round_trip=BUILDINGS_ROUND_TRIP,
                   aims=("two racks", "arbiter", "ready"))


def hiccups(seed: int) -> Plan:
    """Encoders stall, mostly for just too long, under outputs that take late references. Nodes fail as well."""
    plan = show("hiccups", seed, 36, [Event("power_loss", CONDUCTOR, 12, 3), Event("pause", "b", 26, 2)],
                machines=4, cameras_each=4, mbps=30, switchers=0)
    draw = Workload(seed, plan.duration_s).random
    cameras = [*plan.machines[2].cameras, plan.machines[1].cameras[-1]]
    slack_s = (LOW_DELAY - HICCUP_BUFFER) / SECOND
    for camera in cameras:
        camera.buffer, camera.states_clock = HICCUP_BUFFER, True
        camera.stalls_s = [(start := at_s + draw.random(), start + slack_s + draw.uniform(0, draw.choice([0.12, 0.4])))
                           for at_s in range(2, 33, 2)]
    cameras[0].gop = 60
    names = [camera.name for camera in cameras]
    decoder = Output("decoder", names, plain=True, delay=LOW_DELAY, decode_order=True, late_references=True)
    plan.outputs += [decoder, replace(decoder, name="remote-decoder", remote=True),
                     replace(decoder, name="strict-decoder", late_references=False)]
    return replace(plan, aims=("late references", "decode order"))


def quick(seed: int) -> Plan:
    """Switchers cut local cameras 100 ms after capture, while one node at a time fails."""
    plan = show("quick", seed, 36, [
        Event("power_loss", CONDUCTOR, 4, 3), Event("pause", "b", 13, 2), Event("cut", "c", 20, 3),
        Event("restart", "a", 28),
    ], machines=4, cameras_each=6, mbps=60, switchers=0)
    draw = Workload(seed, plan.duration_s).random
    cameras = [plan.cameras()[0], *plan.machines[1].cameras, *plan.machines[2].cameras]
    for camera in cameras:
        camera.buffer, camera.b_frames = draw.randint(*QUICK_BUFFERS), 0
    names = [camera.name for camera in cameras]
    plan.outputs = [output for output in plan.outputs if not output.plain] + [
        Output("cutter", names, plain=False, delay=SHORT_DELAY),
        Output("plain-cutter", names[1:], plain=True, delay=SHORT_DELAY)]
    return replace(plan, aims=("short delay",))


def site(seed: int) -> Plan:
    """Four outputs share a line behind two relays. Each relay in turn dies, hangs and loses power, and a node too."""
    faults = itertools.product(["kill", "pause", "power_loss"], RELAYS)
    plan = show("site", seed, 54, [*(Event(kind, relay, 3 + 7 * turn, 3) for turn, (kind, relay) in enumerate(faults)),
                                   Event("power_loss", CONDUCTOR, 45, 3)],
                machines=4, cameras_each=4, mbps=30, switchers=0)
    plan.outputs += [Output(f"far{number}", plan.outputs[0].cameras[number:], plain=False, own_host=True, at_site=True,
                            round_trip=LINE_ROUND_TRIP) for number in range(4)]
    return replace(plan, line_round_trip=LINE_ROUND_TRIP, aims=("behind relays", "one copy"))


def standby(seed: int) -> Plan:
    """Two machines encode the same cameras. Whichever is on air dies, is cut off or hangs, or is told to give way."""
    plan = show("standby", seed, 52, [
        Event("kill", "m2", 5, 2), Event("cut", "standby", 17, 4), Event("power_loss", CONDUCTOR, 24, 3),
        Event("pause", "m2", 32, 3), Event("on_air", "m2", 43),
    ], machines=4, cameras_each=4, mbps=30, switchers=0)
    draw = Workload(seed, plan.duration_s).random
    for camera in plan.machines[2].cameras:
        camera.paired, camera.buffer = True, min(camera.buffer, 300 * MS)
    twins = [replace(camera, buffer=draw.randint(10 * MS, 300 * MS)) for camera in plan.machines[2].cameras]
    plan.machines.append(Machine("standby", twins, clock_offset_s=draw.randrange(10**6), standby=True))
    return replace(plan, aims=("standby",))


def rolling(seed: int) -> Plan:
    """Every node, agent, gateway and recorder is restarted in turn, twice."""
    plan = show("rolling", seed, 72, [Event("roll", "cluster", 2)], machines=3, cameras_each=6, mbps=60, switchers=0)
    plan.outputs.append(Workload.whole_replay(plan))
    return replace(plan, aims=("ready",))


def files(seed: int) -> Plan:
    """`record` dies and hangs while machines and nodes fail, and is behind at the end. A key has a least delay."""
    plan = show("files", seed, 36, [
        Event("cut", "m1", 3, 12), Event("kill", RECORD, 6, 3), Event("power_loss", CONDUCTOR, 10, 3),
        Event("kill", RECORD, 15.5, 0.2), Event("peek", "partner", 18), Event("kill", "m2", 20, 1),
        Event("wipe", "b", 22, 1), Event("cut", "m0", 31, 11), Event("pause", RECORD, 34, 12),
        Event("pack_up", "cluster", 39),
    ], machines=4, cameras_each=4, mbps=40, switchers=0)
    plan.outputs.append(Output("partner", plan.outputs[0].cameras, plain=False, complete=True, least_delay_s=6))
    return replace(plan, records=True, aims=("in files", "safe", "least delay"))


def heavy(seed: int) -> Plan:
    """Cameras of up to 250 Mbps, through a node's power loss and a cut of their machine."""
    plan = show("heavy", seed, 20, [Event("power_loss", CONDUCTOR, 4, 3), Event("cut", "m2", 12, 2)],
                machines=4, cameras_each=4, mbps=sum(HEAVY_MBPS), switchers=0)
    for camera in plan.cameras():
        camera.mbps = 2
    for camera, mbps in zip([plan.cameras()[0], *plan.machines[2].cameras], HEAVY_MBPS):
        camera.mbps = mbps
    plan.outputs = [output for output in plan.outputs if not output.plain or output.name == "plain0"]
    return plan


def churn(seed: int) -> Plan:
    """An output is killed every 0.3 s, and an agent every 0.7 s. The others must not notice."""
    plan = show("churn", seed, 40, [], machines=7, cameras_each=4, mbps=200, switchers=0)
    plan.outputs = [output for output in plan.outputs if not output.plain]
    victims = [Output(f"victim{number}", plan.outputs[0].cameras[:12], plain=False, complete=number % 2 == 1,
                      keeps_cursor=True) for number in range(6)]
    for names, apart_s in ([victim.name for victim in victims], 0.3), (["m2", "m3", "m4", "m5"], 0.7):
        plan.events += [Event("churn", name, 2 + apart_s * turn, apart_s * len(names))
                        for turn, name in enumerate(names)]
    plan.outputs += victims
    return plan


def upgrade(seed: int) -> Plan:
    """The show begins on an earlier release. This one goes on from its keys, rings and cursors."""
    plan = show("upgrade", seed, 44, [Event("upgrade", "cluster", 17), Event("blackout", "cluster", 18, 1)],
                machines=4, cameras_each=6, switchers=0)
    plan.outputs = [output for output in plan.outputs if output.keeps_cursor]
    plan.events.append(Event("old_recording", "cluster", 0))
    plan.events += [Event("restart", name, 14, 8) for name in ("recorder", "resumer")]
    plan.events += [Event("restart", machine.name, 15, 7) for machine in plan.machines]
    plan.outputs.append(Workload.whole_replay(plan))
    return replace(plan, aims=("upgrade",))


def load(seed: int) -> Plan:
    """240 cameras, as many as Python can drive and check."""
    return show("load", seed, 20, [Event("power_loss", CONDUCTOR, 8, 4)],
                machines=15, cameras_each=16, mbps=1000, switchers=6)


def across(seed: int) -> Plan:
    """Nodes on other machines, whose faults come from outside. The clients want eight cores, and fail too."""
    return show("across", seed, 150, [
        Event("kill", "recorder", 8, 3), Event("kill", "m2", 32, 3), Event("kill", "resumer", 44, 3),
        Event("pause", "m3", 68, 3), Event("pause", "plain-recorder", 80, 3), Event("restart", "m4", 104, 2),
    ], namespaces=False, options=True)


LONG: list[Callable[[int], Plan]] = [
    clients, disks, full, handovers, nodes, outage, halves, majority, overlap, wipes, limits, links, gateways, spool,
    renewal, impostor, lossy, narrow, tight, replays, expelled, racks, networks, plant, buildings, site, standby,
    rolling, files, hiccups, ending]
ALONE = ("quick", "heavy", "churn", "load")  # Each needs the cores to itself.
PARTS = {part.__name__: part for part in (*LONG, upgrade, quick, heavy, churn, load, short, across)}
