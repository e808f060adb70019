"""Runs one client of a run as a process of its own: ROLE FOLDER NAME [ARGUMENT...]."""
import gc
import sys
from pathlib import Path

from . import library_client, old_recording, refusals, revocation, store_reader, take
from .encoder import Encoders
from .plain_client import PlainClient
from .record import load_plan


def main(role: str, path: str, name: str, *arguments: str) -> None:
    gc.disable()  # A collection would show up as the product's lateness.
    folder = Path(path)
    plan = load_plan(folder)
    machines = {machine.name: machine for machine in plan.machines}
    outputs = {output.name: output for output in plan.outputs}
    if role == "encoders":
        Encoders(folder, plan, machines[name]).run(arguments[0])
    elif role == "plain":
        PlainClient(folder, outputs[name], list(arguments)).run()
    elif role == "library":
        library_client.record_standard_input(folder, outputs[name])
    elif role == "audit":
        store_reader.audit(folder, plan, name, arguments[0], int(arguments[1]))
    elif role == "repair":
        store_reader.await_repair(folder, plan, name, list(arguments))
    elif role == "recording":
        old_recording.continue_old_recording(folder, *arguments)
    elif role == "take":
        take.read_take(folder)
    elif role == "ready":
        store_reader.await_ready(folder, name, arguments[0])
    elif role == "expelled":
        store_reader.survey_expelled(folder, plan, name, arguments[0], int(arguments[1]))
    elif role == "revocation":
        revocation.use_and_revoke(folder, plan, arguments[0].split(","), arguments[1].split(","), list(arguments[2:]))
    else:
        refusals.send_bad_input(folder, *arguments)


if __name__ == "__main__":
    main(*sys.argv[1:])
