"""Plants one fault at a time in a flawless record, and expects the checker to name the promise that it breaks."""
import unittest
from collections.abc import Callable
from dataclasses import replace

from .checker import check
from .lateness import late_groups
from .ledger import of_kind
from .plan import ARBITER, DEFAULT_DELAY, FAR_BUILDING, SEATS, SHORT_DELAY, Camera, Event, Machine, Output, Plan
from .record import (Asked, Audit, Carried, Expelled, Fault, Filed, Gap, Group, LookedUp, Moved, Peak, Ready, Record,
                     Released, Repaired, Row, Saved, Sent, Taken, Timed, Trial)
from .verdict import INCONCLUSIVE
from .wire import MS, SECOND

FRAMES = 300
GOP = 10
RUN = 7
START = 100 * SECOND
CLUSTER_AHEAD = 5000 * SECOND
LIVE = ["left", "right"]
CAMERAS = [*LIVE, "slow"]
LEFT = Camera("left", (50, 1), 1, 100 * MS, GOP, 0, True, START, 0, 64)
LAST_OF_GOP = 109


def digest(camera: str, seq: int) -> int:
    return CAMERAS.index(camera) * FRAMES + seq + 1


def released(camera: str, seq: int) -> Released:
    return Released(camera, RUN, seq, digest(camera, seq))


def encoder_rows(camera: Camera) -> list[Row]:
    rows: list[Row] = []
    for seq in range(FRAMES):
        capture = camera.exposure(seq)
        rows += [Sent(camera.name, digest(camera.name, seq), 1, seq % GOP == 0, capture, capture + camera.buffer,
                      True, False), Taken(digest(camera.name, seq), RUN, seq, seq),
                 Saved(camera.name, RUN, seq, seq + 1, capture + camera.buffer + 30 * MS)]
    return rows


def output_rows(complete: bool) -> list[Row]:
    def group(seq: int, frames: list[Released], gaps: list[Gap], late: list[str], added: list[str]) -> Group:
        capture = LEFT.exposure(seq)
        return Group(capture + DEFAULT_DELAY, seq, 1, capture + CLUSTER_AHEAD, frames, gaps, late, added, [])

    return [group(-1, [], [], [], CAMERAS), *(
        group(seq, [released(camera, seq) for camera in (CAMERAS if complete else LIVE)],
              [] if complete else [Gap("slow", RUN, seq, seq, "late")], [] if complete else ["slow"], [])
        for seq in range(FRAMES)), Asked(START, CAMERAS, [])]


class PlantedFaults(unittest.TestCase):
    def setUp(self) -> None:
        cameras = [replace(LEFT), replace(LEFT, name="right"), replace(LEFT, name="slow", buffer=2 * SECOND)]
        outputs = [Output("live", CAMERAS, plain=False), Output("recorder", CAMERAS, plain=False, complete=True)]
        self.plan = Plan("flawless", 0, 6, [Machine("m", cameras)], outputs, [])
        held: dict[str, list[tuple[int, ...]]] = {camera: [(RUN, 0, FRAMES)] for camera in CAMERAS}
        self.rows: dict[str, list[Row]] = {
            "m": [row for camera in cameras for row in encoder_rows(camera)], "runner": [],
            "live": output_rows(complete=False), "recorder": output_rows(complete=True),
            "audit": [Audit(2 * START, node, dict(held), {1: 1}) for node in SEATS[:2]]}

    def expect(self, *promises: str) -> None:
        self.assertEqual(set(check(Record(self.plan, self.rows)).breaches), set(promises))

    def group(self, output: str, seq: int) -> Group:
        return of_kind(Group, self.rows[output])[seq + 1]

    def put(self, output: str, group: Group) -> None:
        self.rows[output][group.number + 1] = group

    def edit_sent(self, camera: str, seq: int, edit: Callable[[Sent], Sent]) -> None:
        self.rows["m"] = [edit(row) if isinstance(row, Sent) and row.hash == digest(camera, seq) else row
                          for row in self.rows["m"]]

    def withhold(self, output: str, seq: int, reason: str = "slow_output") -> None:
        self.group(output, seq).frames.remove(released("left", seq))
        self.group(output, seq).gaps.append(Gap("left", RUN, seq, seq, reason))

    def never_acknowledge(self, seq: int) -> None:
        self.rows["m"] = [row for row in self.rows["m"] if row[:3] != ("left", RUN, seq)]

    def fault(self, kind: str, target: str, start_s: float, end_s: float) -> None:
        self.rows["runner"].append(Fault(kind, target, START + int(start_s * SECOND), START + int(end_s * SECOND)))

    def change_to_standby(self, last_seq: int, first_seq: int) -> None:
        """`right` becomes the standby of `left`. Only the live output is kept."""
        left, right, slow = self.plan.machines[0].cameras
        left.paired = True
        self.plan.machines = [Machine("m", [left, slow]), Machine("standby", [left], standby=True)]
        self.plan.outputs = self.plan.outputs[:1]
        self.rows["m"] = encoder_rows(left) + encoder_rows(slow)
        self.rows["standby"] = [row._replace(camera="left") for row in of_kind(Sent, encoder_rows(right))]
        self.rows["standby"] += [Taken(digest("right", seq), RUN + 1, seq, seq, False) for seq in range(FRAMES)]
        self.rows["standby"].append(Saved("left", RUN + 1, 0, FRAMES, 2 * START))
        for seq in range(FRAMES):
            self.group("live", seq).frames[:] = [released("left", seq)] * (seq <= last_seq) + [
                Released("left", RUN + 1, seq, digest("right", seq))] * (seq >= first_seq)

    def test_the_flawless_record_passes(self) -> None:
        self.expect()

    def test_a_group_that_is_too_wide(self) -> None:
        self.edit_sent("left", 50, lambda sent: sent._replace(capture=sent.capture - 8_300_001))
        self.expect("aligned", "no shift")

    def test_altered_bytes(self) -> None:
        self.group("recorder", LAST_OF_GOP).frames[0] = released("left", LAST_OF_GOP)._replace(hash=0)
        self.expect("exact", "exactly once", "recorded")

    def test_a_frame_under_another_number(self) -> None:
        self.group("live", 50).frames[0] = released("left", 50)._replace(seq=51)
        self.expect("exact")

    def test_a_frame_that_is_never_acknowledged(self) -> None:
        self.rows["m"] = [row for row in self.rows["m"] if not (isinstance(row, Saved) and row.first == 50)]
        self.expect("acknowledged")

    def test_an_agent_that_holds_its_encoder_up(self) -> None:
        self.edit_sent("slow", 50, lambda sent: sent._replace(behind=201 * MS))
        self.expect("taken at once")

    def test_an_acknowledged_frame_on_one_disk(self) -> None:
        of_kind(Audit, self.rows["audit"])[0].held["left"] = [(RUN, 0, FRAMES - 1)]
        self.expect("two disks")

    def test_a_store_that_lists_a_frame_and_cannot_read_it(self) -> None:
        of_kind(Audit, self.rows["audit"])[0].read[1] = 0
        self.expect("two disks")

    def test_a_frame_both_released_and_named(self) -> None:
        self.group("live", 60).gaps.append(Gap("left", RUN, 50, 50, "slow_output"))
        self.expect("exactly once")

    def test_a_frame_neither_released_nor_named(self) -> None:
        self.group("live", 50).gaps.clear()
        self.expect("exactly once")

    def test_a_frame_released_twice(self) -> None:
        self.group("live", 50).frames.append(released("left", 50))
        self.expect("exactly once")

    def test_an_instant_that_does_not_rise(self) -> None:
        last = self.group("live", FRAMES - 1)
        self.rows["live"].append(last._replace(number=FRAMES, frames=[], gaps=[]))
        self.expect("ordered")

    def test_a_frame_that_is_too_old(self) -> None:
        self.put("live", self.group("live", 50)._replace(at=LEFT.exposure(50) + 1500 * MS + 1))
        self.expect("on time")

    def test_a_late_source_with_no_mark(self) -> None:
        for seq in range(50, 53):
            self.group("live", seq).late.clear()
        self.expect("marked late")
        self.fault("cut", "m", 0, 6)
        self.expect("marked late")

    def test_a_timely_frame_that_is_withheld_whatever_the_reason(self) -> None:
        self.withhold("live", LAST_OF_GOP, "slow_output")
        self.expect("timely")

    def test_one_nodes_fault_excuses_nothing(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        self.fault("power_loss", "a", 0, 6)
        self.expect("timely")

    def test_a_dead_gateway_does_not_excuse_a_move_of_over_two_seconds(self) -> None:
        self.plan.outputs[0].plain = self.plan.outputs[0].remote = True
        self.fault("kill", "gateway1", 1, 6)
        self.rows["live"] += [Moved(0, START, "gateway1", "start"),
                              Moved(START + 1000 * MS, START + 3100 * MS, "gateway2", "closed")]
        self.expect("moves")

    def test_a_gateways_fault_excuses_only_its_own_clients(self) -> None:
        self.plan.outputs[0].plain = self.plan.outputs[0].remote = True
        self.rows["live"].append(Moved(0, START, "gateway1", "start"))
        self.withhold("live", LAST_OF_GOP)
        self.fault("kill", "gateway2", 3, 6)
        self.expect("timely")
        self.fault("kill", "gateway1", 3, 6)
        self.expect()

    def test_a_brief_outage_excuses_only_frames_that_had_no_time_for_it(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        self.plan.events = [Event("cut", "live", 3.2, 0.5)]
        self.fault("cut", "live", 3.2, 3.7)
        self.expect("timely")
        self.edit_sent("left", LAST_OF_GOP, lambda sent: sent._replace(at=sent.capture + 770 * MS))
        self.expect("timely")
        self.edit_sent("left", LAST_OF_GOP, lambda sent: sent._replace(at=sent.capture + 850 * MS))
        self.expect()

    def test_loss_excuses_only_a_few_round_trips(self) -> None:
        self.plan.machines[0].loss, self.plan.machines[0].round_trip = 0.05, 100 * MS
        self.withhold("live", LAST_OF_GOP)
        self.expect("ordinary paths")
        self.edit_sent("left", LAST_OF_GOP, lambda sent: sent._replace(at=sent.capture + 800 * MS))
        self.expect()

    def test_a_small_link_excuses_only_the_cameras_that_do_not_fit(self) -> None:
        self.plan.events = [Event("narrow", "live", -5, 15, mbps=1)]
        self.fault("narrow", "live", -5, 10)
        self.withhold("live", LAST_OF_GOP, "shed")
        self.expect()
        self.plan.events[0].mbps = 1.5
        self.expect("small links")

    def test_a_narrowed_link_with_room_is_ordinary_and_no_reason_to_shed(self) -> None:
        self.plan.events = [Event("narrow", "live", -5, 15, mbps=4.8)]
        self.fault("narrow", "live", -5, 10)
        self.withhold("live", LAST_OF_GOP, "shed")
        self.expect("timely", "true reasons")

    def test_a_camera_that_is_shed_again_and_again_or_for_no_cause(self) -> None:
        self.fault("cut", "m", -1, 6)
        for seq in LAST_OF_GOP, LAST_OF_GOP + GOP:
            self.never_acknowledge(seq)
            self.withhold("live", seq, "shed")
        self.expect("acknowledged", "true reasons")
        self.setUp()
        self.plan.events = [Event("narrow", "live", -5, 15, mbps=1)]
        self.fault("narrow", "live", -5, 10)
        for seq in LAST_OF_GOP, LAST_OF_GOP + GOP:
            self.withhold("live", seq, "shed")
        self.expect("shed")

    def test_a_frame_that_waited_must_outlive_its_agent(self) -> None:
        self.never_acknowledge(LAST_OF_GOP)
        self.fault("cut", "m", 2, 6)
        self.fault("kill", "m", 4, 5)
        self.withhold("live", LAST_OF_GOP, "late")
        self.expect()
        self.withhold("recorder", LAST_OF_GOP, "source_ended")
        self.expect("spooled", "recorded")

    def test_a_frame_that_died_with_one_agent_is_not_owed_by_the_next(self) -> None:
        self.never_acknowledge(LAST_OF_GOP)
        self.withhold("recorder", LAST_OF_GOP, "source_ended")
        self.fault("kill", "m", 5, 5.1)
        self.expect("spooled", "recorded")
        self.fault("kill", "m", 2.3, 2.4)
        self.expect()

    def test_a_revoked_node_that_still_gets_frames(self) -> None:
        self.rows["runner"].append(Expelled("a", START + SECOND, {"left": [(RUN, 0, 90)]}))
        self.expect()
        self.rows["runner"].append(Expelled("b", START + SECOND, {"left": [(RUN, 0, 100)]}))
        self.expect("shut out")

    def test_a_finish_that_returns_too_soon(self) -> None:
        self.fault("finish", "cluster", 6, 9)
        self.expect()
        self.fault("finish", "cluster", 6, 7)
        self.expect("safe")

    def test_an_old_fault_does_not_excuse_a_camera_that_is_never_added(self) -> None:
        self.rows["live"].append(Asked(START, ["other"], []))
        self.fault("pause", "live", 0, 0.1)
        self.expect("subscriptions")

    def test_a_slow_move_to_another_gateway_excuses_nothing(self) -> None:
        self.withhold("live", LAST_OF_GOP, "slow_output")
        self.fault("power_loss", "a", 3.4, 6)
        self.rows["live"].append(Moved(START + 3400 * MS, START + 3700 * MS, "b", "silent"))
        self.expect("timely")

    def test_two_seconds_after_a_cut_only_a_clock_excuses_a_machine(self) -> None:
        self.fault("cut", "m", -2, -1)
        self.withhold("live", LAST_OF_GOP, "late")
        self.never_acknowledge(LAST_OF_GOP)
        self.expect("timely", "acknowledged")

    def test_a_machines_fault_does_not_excuse_a_frame_that_was_acknowledged_in_time(self) -> None:
        self.fault("pause", "m", 1, 2)
        for output in "live", "recorder":
            self.withhold(output, LAST_OF_GOP, "unsynced")
        self.expect()
        self.withhold("live", LAST_OF_GOP + GOP)
        self.expect("timely")

    def test_a_stopping_agent_must_save_what_it_took(self) -> None:
        last = FRAMES - 1
        self.never_acknowledge(last)
        self.fault("restart", "m", 6.5, 7)
        self.expect()
        of_kind(Audit, self.rows["audit"])[0].held["left"] = [(RUN, 0, last)]
        self.expect("two disks")

    def test_two_nodes_at_once_excuse_a_gap_but_not_silence(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        self.fault("power_loss", "a", 0, 6)
        self.fault("cut", "b", 1, 2)
        self.expect()
        self.group("live", LAST_OF_GOP).gaps.clear()
        self.expect("exactly once")

    def test_a_lost_gap_of_run_0_names_no_frame(self) -> None:
        def silent() -> bool:
            return "exactly once" in check(Record(self.plan, self.rows)).breaches

        for seq in range(FRAMES):
            self.group("live", seq).frames.remove(released("left", seq))
        self.group("live", FRAMES - 1).gaps.append(Gap("left", RUN + 1, 0, 0, "late"))
        self.assertTrue(silent())
        unheard_of = Gap("left", 0, 0, 2**64 - 1, "lost")
        self.group("live", 0).gaps.append(unheard_of)
        self.assertTrue(silent())
        self.group("live", FRAMES - 1).gaps.append(unheard_of)
        self.assertTrue(silent())
        self.group("live", 0).gaps.append(Gap("left", RUN, 0, 0, "late"))
        self.assertTrue(silent())

    def test_starvation_excuses_only_its_own_process_and_moment(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        self.fault("starved", "recorder", 0, 6)
        self.fault("starved", "live", 1, 3)
        self.expect("timely")
        self.fault("starved", "live", 3.5, 3.6)
        self.assertEqual(check(Record(self.plan, self.rows)).outcome(), "INCONCLUSIVE: timely")

    def test_starved_nodes_excuse_only_the_time_that_they_waited(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        for node in SEATS:
            self.fault("starved", node, 2.5, 2.6)
        self.expect("timely")
        for node in SEATS:
            self.fault("starved", node, 2.6, 3.5)
        self.assertEqual(check(Record(self.plan, self.rows)).exit_code(), INCONCLUSIVE)

    def test_a_source_that_is_blamed_for_an_outputs_pause(self) -> None:
        self.fault("pause", "live", 3, 4)
        self.withhold("live", LAST_OF_GOP)
        self.expect()
        self.withhold("live", LAST_OF_GOP + GOP, "late")
        self.expect("true reasons")

    def test_a_healthy_output_that_is_blamed_for_a_slow_source(self) -> None:
        self.group("live", 50).gaps[0] = Gap("slow", RUN, 50, 50, "slow_output")
        self.expect("true reasons")

    def test_a_keyframe_that_awaits_a_keyframe(self) -> None:
        self.group("live", 50).gaps[0] = Gap("slow", RUN, 50, 50, "awaiting_keyframe")
        self.expect("true reasons")

    def test_a_second_failure_gets_two_seconds_once_the_first_node_is_ready(self) -> None:
        self.withhold("live", LAST_OF_GOP, "unsynced")
        self.fault("pause", "a", -5, -0.5)
        self.fault("kill", "b", 0.5, 6)
        self.expect()
        self.rows["runner"].pop()
        self.fault("kill", "b", 0, 6)
        self.expect("timely")

    def test_a_throttle_or_a_cut_does_not_excuse_a_clock(self) -> None:
        self.fault("throttle", "m", 1, 3)
        self.fault("cut", "m", 1, 3)
        for output in "live", "recorder":
            self.withhold(output, LAST_OF_GOP, "unsynced")
        self.expect("recorded")

    def test_a_pause_excuses_only_a_group_that_could_still_have_come(self) -> None:
        def pause_after(wait_ms: int, kind: str = "pause") -> None:
            self.rows["runner"] = [Fault(kind, "live", due + wait_ms * MS, due + 200 * MS)]

        due = LEFT.exposure(LAST_OF_GOP) + DEFAULT_DELAY
        self.withhold("live", LAST_OF_GOP)
        pause_after(20)
        self.expect("timely")  # Its group came before the pause, without it.
        for seq in range(LAST_OF_GOP, LAST_OF_GOP + GOP):
            self.put("live", self.group("live", seq)._replace(at=due + 200 * MS))
        self.expect()
        pause_after(20, "starved")
        self.expect("timely")
        pause_after(91)
        self.expect("timely")

    def test_a_long_freeze(self) -> None:
        for seq in range(100, 210):
            self.withhold("live", seq)
        self.expect("timely", "failover")

    def test_resuming_without_a_keyframe(self) -> None:
        self.withhold("live", 100)
        self.expect("timely", "decodable")

    def test_an_output_that_shifts(self) -> None:
        self.put("live", self.group("live", 50)._replace(at=LEFT.exposure(50) + DEFAULT_DELAY - 16 * MS))
        self.expect("no shift")

    def test_a_split_exposure(self) -> None:
        for output in "live", "recorder":
            last = self.group(output, FRAMES - 1)
            moved = last.frames.pop(1)
            self.rows[output].append(last._replace(number=FRAMES, instant=last.instant + MS, frames=[moved], gaps=[]))
        self.expect("genlock")

    def test_five_groups_in_a_period(self) -> None:
        for seq in range(50, 55):
            for output in "live", "recorder":
                self.put(output, self.group(output, seq)._replace(
                    instant=LEFT.exposure(50) + CLUSTER_AHEAD + (seq - 50) * 4 * MS))
        self.expect("four groups", "no shift")

    def test_a_recorder_with_a_gap(self) -> None:
        self.withhold("recorder", LAST_OF_GOP, "lost")
        self.expect("recorded", "true reasons")

    def test_a_doubted_frame_in_a_group(self) -> None:
        self.edit_sent("left", 50, lambda sent: sent._replace(doubted=True))
        self.expect("no guess")

    def test_a_camera_that_is_never_added(self) -> None:
        self.rows["live"].append(Asked(START, ["other"], []))
        self.expect("subscriptions")

    def test_a_second_agent_that_gets_a_name_in_use(self) -> None:
        self.plan.machines[0].cameras[1].spare = True
        self.expect("one owner")

    def test_bad_input_that_is_accepted(self) -> None:
        self.rows["runner"].append(Trial("noise", False))
        self.expect("bad input")

    def test_a_frame_with_little_to_spare_is_owed_only_while_nothing_fails(self) -> None:
        self.edit_sent("left", LAST_OF_GOP, lambda sent: sent._replace(at=sent.capture + 1335 * MS))
        self.withhold("live", LAST_OF_GOP)
        self.expect("nothing fails")
        self.fault("kill", "a", 3, 4)
        self.expect()

    def test_a_lone_node_must_go_on_and_not_acknowledge(self) -> None:
        self.fault("power_loss", "a", -3, 10)
        self.fault("power_loss", "b", -3, 10)
        self.withhold("live", LAST_OF_GOP)
        self.expect("no majority", "two disks")

    def test_a_recorder_that_waits_for_a_node(self) -> None:
        for seq in range(100, FRAMES):
            self.put("recorder", self.group("recorder", seq)._replace(at=LEFT.exposure(seq) + 3500 * MS))
        self.expect()
        self.fault("kill", "a", 3, 4)
        self.expect("recorders go on")

    def test_an_automatic_delay_that_jumps_or_stays_long(self) -> None:
        self.plan.outputs[0].auto_delay = True
        self.expect("auto delay")
        for seq in range(-1, FRAMES):
            self.put("live", self.group("live", seq)._replace(at=LEFT.exposure(seq) + 300 * MS - seq * MS // 4))
        self.expect()
        for seq in range(150, FRAMES):
            self.put("live", self.group("live", seq)._replace(at=self.group("live", seq).at + 40 * MS))
        self.expect("auto delay")

    def feed_the_decoder(self) -> None:
        self.plan.outputs[0].decode_order = True
        for seq in range(FRAMES):
            self.put("live", self.group("live", seq)._replace(fed=list(self.group("live", seq).frames)))

    def test_a_decoder_that_is_fed_a_frame_twice(self) -> None:
        self.feed_the_decoder()
        self.expect()
        self.put("live", self.group("live", 55)._replace(fed=[released("left", 54), *self.group("live", 55).fed]))
        self.expect("decode order")

    def test_a_member_that_the_decoder_never_got(self) -> None:
        self.feed_the_decoder()
        self.put("live", self.group("live", LAST_OF_GOP)._replace(fed=[]))
        self.expect("decode order")

    def miss_a_group(self, late_by: int, as_a_reference: bool = True) -> None:
        """The last frame but one of a GOP is late for a delay of 500 ms."""
        seq, delay = LAST_OF_GOP - 1, 500 * MS
        self.plan.outputs[0].late_references, self.plan.outputs[0].delay = True, delay
        self.rows["live"] = [row._replace(at=row.at - DEFAULT_DELAY + delay) if isinstance(row, Group) else row
                             for row in self.rows["live"]]
        self.edit_sent("left", seq, lambda sent: sent._replace(at=sent.capture + delay + late_by))
        self.rows["m"] = [row._replace(at=row.at + SECOND) if row[:3] == ("left", RUN, seq) else row
                          for row in self.rows["m"]]
        self.withhold("live", seq, "late")
        self.group("live", seq).late.append("left")
        if not as_a_reference:
            self.withhold("live", LAST_OF_GOP, "awaiting_keyframe")
        self.feed_the_decoder()
        if as_a_reference:
            self.group("live", seq).gaps.pop()
            late, last = released("left", seq), self.group("live", LAST_OF_GOP)
            self.put("live", last._replace(fed=[late, *last.fed], late_references=[late]))

    def test_a_late_reference_that_is_also_in_a_gap_or_was_not_asked_for(self) -> None:
        self.miss_a_group(10 * MS)
        self.expect()
        self.plan.outputs[0].late_references = False
        self.expect("late references")
        self.group("live", LAST_OF_GOP).gaps.append(Gap("left", RUN, LAST_OF_GOP - 1, LAST_OF_GOP - 1, "late"))
        self.expect("late references", "exactly once")

    def test_a_late_reference_that_is_too_late(self) -> None:
        self.miss_a_group(210 * MS)
        self.expect("late references")

    def test_a_frame_that_just_missed_its_group_and_is_not_given(self) -> None:
        self.miss_a_group(140 * MS, as_a_reference=False)
        self.expect("late references")
        self.plan.outputs[0].late_references = False
        self.expect()

    def test_a_picture_that_does_not_go_on_after_a_late_reference(self) -> None:
        self.miss_a_group(10 * MS)
        self.withhold("live", LAST_OF_GOP, "awaiting_keyframe")
        self.expect("timely", "true reasons")

    def test_no_instant_picture(self) -> None:
        for seq in range(GOP):
            self.withhold("live", seq, "awaiting_keyframe")
        self.put("live", self.group("live", -1)._replace(added=CAMERAS[1:]))
        self.put("live", self.group("live", 5)._replace(added=["left"]))
        self.expect()
        self.plan.outputs[0].instant_picture = True
        self.expect("instant picture")

    def test_an_unaligned_frame_that_is_not_kept_or_found(self) -> None:
        self.edit_sent("left", 9, lambda sent: sent._replace(doubted=True))
        for output in "live", "recorder":
            self.withhold(output, 9, "unsynced")
        self.plan.outputs[1].keep_unaligned = self.plan.outputs[1].looks_up = True
        self.expect("unaligned", "by number")
        self.put("recorder", self.group("recorder", 9)._replace(unaligned=[released("left", 9)]))
        self.rows["recorder"].append(LookedUp("left", RUN, 9, 0, 2 * START))
        self.expect("by number")
        self.rows["recorder"][-1] = LookedUp(*released("left", 9)[:4], 2 * START)
        self.expect()

    def test_an_overflow_that_is_early_or_misnamed(self) -> None:
        self.plan.machines[0].backlog_mb = 1
        self.fault("cut", "m", 2, 5.7)
        self.never_acknowledge(LAST_OF_GOP)
        for output in "live", "recorder":
            self.withhold(output, LAST_OF_GOP, "agent_overflow")
        self.expect()
        self.plan.machines[0].backlog_mb = 2
        self.expect("overflow")
        self.plan.machines[0].backlog_mb = 1
        self.group("recorder", LAST_OF_GOP).gaps[0] = Gap("left", RUN, LAST_OF_GOP, LAST_OF_GOP, "lost")
        self.expect("overflow")

    def test_a_frame_that_expires_too_soon(self) -> None:
        self.plan.history_s = 8
        self.withhold("recorder", LAST_OF_GOP, "expired")
        self.expect("expired", "true reasons")

    def test_a_frame_of_another_era(self) -> None:
        group = self.group("live", 50)
        group.frames[0] = group.frames[0]._replace(stamps=(group.era + 1, group.instant, group.instant))
        self.expect("stamps")

    def test_a_new_era_with_no_outage(self) -> None:
        self.put("live", self.group("live", FRAMES - 1)._replace(era=2))
        self.expect("eras")

    def test_an_era_may_branch_after_many_handovers_but_not_jump(self) -> None:
        last = self.group("live", FRAMES - 1)
        self.put("live", last._replace(era=2))
        for start_s in -30, -20, -10:
            self.fault("cut", "a", start_s, start_s + 1)
        self.expect("eras")
        self.fault("cut", "a", 5, 6)
        self.expect("eras")
        self.plan.node_round_trip = MS
        self.expect()
        for output in "live", "recorder":
            self.put(output, self.group(output, FRAMES - 1)._replace(era=2, instant=last.instant + 10 * SECOND))
        self.expect("no shift")

    def test_a_blackout_with_no_new_era(self) -> None:
        self.fault("blackout", "cluster", 3, 4)
        self.expect("eras")

    def test_a_promotion_that_keeps_its_era_or_jumps(self) -> None:
        def begin_era(jump: int) -> None:
            for output in "live", "recorder":
                self.put(output, self.group(output, last)._replace(
                    era=2, instant=LEFT.exposure(last) + CLUSTER_AHEAD + jump))

        last = FRAMES - 1
        self.fault("usurp", "c", 5, 6)
        self.expect("eras")
        begin_era(0)
        self.expect()
        begin_era(10 * SECOND)
        self.expect("no shift")

    def test_eras_take_turns_only_while_two_halves_conduct(self) -> None:
        self.put("recorder", self.group("recorder", 260)._replace(era=2))
        self.expect("ordered")
        self.fault("usurp", "c", 5, 6)
        self.put("live", self.group("live", FRAMES - 1)._replace(era=2))
        self.expect()
        self.put("recorder", self.group("recorder", 100)._replace(era=2))
        self.expect("ordered")

    def test_a_blackout_excuses_no_era_that_goes_back_in_true_time(self) -> None:
        self.fault("blackout", "cluster", 3, 4)
        last = self.group("recorder", FRAMES - 1)
        jumped = last._replace(number=FRAMES, era=2, instant=last.instant + 10 * SECOND, frames=[])
        self.rows["recorder"].insert(FRAMES + 1, jumped)
        self.assertNotIn("ordered", check(Record(self.plan, self.rows)).breaches)
        jumped.frames.append(self.group("recorder", FRAMES - 2).frames.pop())
        last.frames.pop()
        self.assertIn("ordered", check(Record(self.plan, self.rows)).breaches)

    def test_a_late_group_is_blamed_on_the_step_that_held_it(self) -> None:
        def timed(asked_ms: int, sent_ms: int, empty_ms: int, read_ms: int) -> Timed:
            asked, sent, empty, read = (START + ms * MS for ms in (asked_ms, sent_ms, empty_ms, read_ms))
            return Timed("a", 1, START + CLUSTER_AHEAD, sent + CLUSTER_AHEAD, asked, empty, read, 0, read)

        timings = [timed(-99, 0, 0, 0), timed(30, 30, 30, 30), timed(-99, 30, 30, 30), timed(-99, 0, 30, 30),
                   timed(-99, 0, 0, 30)]
        self.assertEqual([split for _timed, split in late_groups(timings)],
                         [(30 * MS, 0, 0, 0), (0, 30 * MS, 0, 0), (0, 0, 30 * MS, 0), (0, 0, 0, 30 * MS)])

    def test_a_slow_repair_and_a_swollen_node(self) -> None:
        self.rows["runner"] += [Repaired("a", START, START + 31 * SECOND), Peak("a", 601_000_000)]
        self.rows["runner"].append(Ready("a", START, START + 31 * SECOND))
        self.expect("repaired", "memory", "ready")

    def test_two_copies_in_one_rack(self) -> None:
        self.plan.nodes_in_a_rack = 2
        self.expect()
        self.rows["audit"][1] = of_kind(Audit, self.rows["audit"])[1]._replace(node="a2")
        self.expect("two racks")

    def test_a_frame_on_the_arbiter(self) -> None:
        self.plan.buildings_round_trip = 9 * MS
        self.expect()
        self.rows["audit"].append(of_kind(Audit, self.rows["audit"])[1]._replace(node=ARBITER))
        self.expect("arbiter")

    def test_a_lost_building_excuses_nothing_for_the_other(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        self.fault("lose_rack", FAR_BUILDING, 0, 2)
        self.fault("cut_line", FAR_BUILDING, 2, 6)
        self.expect("timely")

    def test_an_acknowledgement_in_a_building_that_is_cut_off_proves_nothing(self) -> None:
        self.withhold("live", LAST_OF_GOP, "late")
        self.fault("cut", "m", 1, 6)
        self.fault("cut_line", FAR_BUILDING, 1, 6)
        self.expect("timely", "true reasons")
        self.plan.machines[0].in_far_building = True
        self.expect()

    def test_a_rack_and_a_network_that_are_down_excuse_nothing(self) -> None:
        self.withhold("live", LAST_OF_GOP)
        self.fault("lose_rack", "rack-a", 0, 6)
        self.fault("lose_network", "network1", 0, 6)
        self.expect("timely")

    def test_a_frame_that_is_withheld_at_a_short_delay(self) -> None:
        self.plan.outputs[0].delay = SHORT_DELAY
        self.rows["m"] = [row._replace(at=row.capture + 30 * MS) if isinstance(row, Sent) and row.camera in LIVE
                          else row for row in self.rows["m"]]
        for seq in range(FRAMES):
            self.put("live", self.group("live", seq)._replace(at=LEFT.exposure(seq) + SHORT_DELAY))
        self.fault("power_loss", "a", 0, 6)
        self.expect()
        self.withhold("live", LAST_OF_GOP)
        self.expect("short delay")

    def test_a_relays_fault_excuses_only_frames_with_little_to_spare(self) -> None:
        self.plan.outputs[0].at_site, self.plan.outputs[0].round_trip = True, 40 * MS
        self.withhold("live", LAST_OF_GOP, "missed")
        self.fault("kill", "relay1", 0, 6)
        self.expect("behind relays")
        self.edit_sent("left", LAST_OF_GOP, lambda sent: sent._replace(at=sent.capture + SECOND))
        self.expect()
        self.rows["runner"].clear()
        self.expect("behind relays")

    def test_a_line_that_carries_each_camera_twice(self) -> None:
        self.rows["runner"] = [Carried(2_500_000)]
        self.expect()
        self.rows["runner"] = [Carried(4_500_000)]
        self.expect("one copy")

    def test_a_standby_may_cost_a_gop_only_when_its_source_fails(self) -> None:
        self.change_to_standby(100, 110)
        self.expect("standby")
        self.fault("cut", "m", 2.11, 6)
        self.expect()

    def test_a_hole_soon_after_a_camera_was_added_is_judged_from_its_start(self) -> None:
        self.change_to_standby(7, 20)
        self.expect("standby")
        self.fault("kill", "m", 0.1, 6)
        self.expect()

    def test_a_standby_that_takes_over_late(self) -> None:
        self.change_to_standby(100, 120)
        self.fault("cut", "m", 2.11, 6)
        self.expect("standby")

    def test_an_exposure_from_both_sources(self) -> None:
        self.change_to_standby(110, 110)
        self.expect("standby", "ordered")

    def test_files_that_lack_or_repeat_or_alter_a_frame(self) -> None:
        frames = [(camera, digest(camera, seq)) for camera in CAMERAS for seq in range(FRAMES)]
        self.rows["take"] = [Filed(frames)]
        self.expect()
        for wrong in frames[1:], [*frames, frames[0]], [*frames, ("left", 0)]:
            self.rows["take"] = [Filed(wrong)]
            self.expect("in files")

    def test_a_frame_that_is_younger_than_a_key_allows(self) -> None:
        self.plan.outputs[1].least_delay_s = 1
        self.expect()
        self.put("recorder", self.group("recorder", 50)._replace(at=LEFT.exposure(50) + 999 * MS))
        self.expect("least delay")

    def test_reasons_that_need_a_fault_or_a_second_source(self) -> None:
        for reason in "missed", "unavailable", "superseded":
            self.group("live", 50).gaps[0] = Gap("slow", RUN, 50, 50, reason)
            self.expect("true reasons")

    def test_a_late_frame_may_be_missed_only_if_it_was_still_on_its_way_at_a_fault(self) -> None:
        self.group("live", 50).gaps[0] = Gap("slow", RUN, 50, 50, "missed")
        self.fault("power_loss", "a", 3.11, 6)
        self.expect("true reasons")
        self.fault("power_loss", "a", 3.09, 6)
        self.expect()

    def test_a_part_that_misses_its_aim(self) -> None:
        self.plan.aims = ("moves",)
        self.expect("moves")

    def test_a_crash(self) -> None:
        self.fault("crashed", "a", 1, 1)
        self.expect("no crash")


if __name__ == "__main__":
    unittest.main()
