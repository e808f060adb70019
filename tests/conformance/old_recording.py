"""An earlier release records a stock encoder and revokes a key. The release under test must go on from its files."""
import signal
import subprocess
import sys
import time
from pathlib import Path

from .network import DIES_WITH_PARENT
from .plan import SEATS
from .record import Trial, Writer

CAMERA = "stage"
NODES = ",".join(f"{seat}=127.0.0.1:{7500 + place}" for place, seat in enumerate(SEATS))
FRAMES = 480
SETTLES_IN_S = 8
CATCHES_UP_IN_S = 4


class Show:
    """A small cluster on loopback, of one release."""

    def __init__(self, program: str, folder: Path) -> None:
        self._program = program
        self._folder = folder
        self._environment = {"PATH": "/usr/bin:/bin", "HOME": str(folder),
                             "FRAMEALIGN_SETTINGS": str(folder / "framealign.toml")}
        self._socket = ["--socket", str(folder / "agent.sock")]
        self._daemons = [self.start("node", "--name", seat, "--ring-gb", "0.3") for seat in SEATS]
        self._daemons.insert(0, self.start("agent", *self._socket))
        time.sleep(SETTLES_IN_S)

    def start(self, *arguments: str, stdin: int | None = None) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([*DIES_WITH_PARENT, self._program, *arguments], env=self._environment, stdin=stdin,
                                stdout=sys.stderr)

    def record(self, take: str, *arguments: str) -> "subprocess.Popen[bytes]":
        return self.start("record", CAMERA, "--to", str(self._folder / take), "--name", take, *arguments)

    def encode(self) -> None:
        printed = subprocess.check_output([self._program, "ingest", CAMERA, "--print-command", "ffmpeg"], text=True)
        command = printed.replace("-f mpegts", f"-frames:v {FRAMES} -loglevel error -f mpegts")
        with subprocess.Popen(command, shell=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as encoder:
            assert encoder.stdout is not None
            self.start("ingest", CAMERA, *self._socket, stdin=encoder.stdout.fileno()).wait()
        time.sleep(CATCHES_UP_IN_S)

    def stop(self) -> None:
        for daemon in self._daemons:
            daemon.send_signal(signal.SIGTERM if daemon is self._daemons[0] else signal.SIGKILL)
            daemon.wait()


def pictures(take: Path) -> list[str]:
    """A hash of each decoded picture, in the take's files one after another."""
    hashes = []
    for file in sorted(take.glob("*.mp4"), key=lambda path: (len(path.name), path.name)):
        decode = ["ffmpeg", "-v", "error", "-i", str(file), "-map", "0:v", "-fps_mode", "passthrough", "-f", "framemd5"]
        lines = subprocess.check_output([*decode, "-"], stdin=subprocess.DEVNULL, text=True).splitlines()
        hashes += [line.split()[-1] for line in lines if not line.startswith("#")]
    return hashes


def continue_old_recording(run: Path, earlier: str, program: str) -> None:
    folder, rows = run / "recording", Writer(run, "recording")
    subprocess.run([earlier, "init", folder, "--nodes", NODES], check=True)
    show = Show(earlier, folder)
    guest = str(folder / "keys" / "guest.key")
    show.start("key", "issue", "guest", "--role", "viewer").wait()
    rows.write(Trial("an old key, before it is revoked", show.start("status", "--key", guest).wait() == 0, "upgrade"))
    show.start("key", "revoke", "guest").wait()
    recorder = show.record("take")
    show.encode()
    recorder.kill()
    show.encode()  # Only the old rings hold these.
    show.stop()

    show = Show(program, folder)
    rows.write(Trial("a key that was revoked before", show.start("status", "--key", guest).wait() != 0, "upgrade"))
    recorders = [show.record("take"), show.record("again", "--rewind-s", "100")]
    show.encode()
    for recorder in recorders:
        recorder.terminate()
        rows.write(Trial("a recorder's exit", recorder.wait() == 0, "upgrade"))
    show.stop()
    continued, replayed = pictures(folder / "take"), pictures(folder / "again")
    rows.write(Trial(f"a continued recording, with {len(continued)} pictures", len(continued) == 3 * FRAMES, "upgrade"))
    rows.write(Trial(f"a replay of old rings, with {len(replayed)} pictures", replayed == continued, "upgrade"))
