# Where CI's time goes

**Problem.** With a warm compiler cache, `.ci/run` took 22 minutes on 32 cores, and new real-time tests were about to add five. The aim is 15.

| Step | Before | Why |
| --- | --- | --- |
| Virtual time | 100 s | Eight tests at a time, though each uses one core. |
| Virtual time, sanitized | 460 s | The same. It is about 50 CPU-minutes. |
| Real time | 577 s | Four tests had the machine alone for 341 s, and the longest files started last. |
| Real time, sanitized | 169 s | One file of four cases took 166 s. |

**Chosen.** Tests in virtual time get a core each. Each Python case is a test of its own, the longest start first, and the four that ran alone get eight cores
each, as the other shows do. The whole real-time step averages under two cores, and with the new tests it took 320 s. Tests that once ran alone chose their ports in three
ways, so all now claim them by one name.

| Rejected | Why |
| --- | --- |
| Real-time tests beside the linters | With every core busy, three of the eight tests of `ingest` failed, their encoders having stamped late. Those eight also still take turns. |
| More real-time tests at once | Each would have fewer cores to itself than before. |

**A wrong guess.** We took every C++ test outside `io`, `client` and `drill` to be safe from a busy machine. The test of 96 SRT readers failed when it was starved, as SRT drops
what is late, so it is now in `io`.

**Another.** `test_serve` and `test_streams` passed beside others once, at a load of 90, so we thought that they could share the machine. In the next whole run a case of each failed
with `unsynced` frames, as their old comment had said they would. They have the machine alone again, which costs about two minutes.
That was not the whole cause. Two faults of `ingest` were: [a period that stuck, and pictures that wait for sound](pacing-stock-stamps.md).

**What is left** is CPU: about 19 s a file for clang-tidy, and 70 CPU-minutes for a sanitizer build with no cache.

## Compiling and linting

**Problem.** CI had grown to 38 minutes. Most of it was CPU: even a file of 60 lines took 6 s to compile.

| Tried | A small file | `store.cpp` | Verdict |
| --- | --- | --- | --- |
| As it was | 6.4 to 7.0 s | 14.0 to 14.3 s | |
| A precompiled header of the standard library and fmt, 105 MB | 5.5 s | 16.3 s | No. The time was not in those headers, which was our first guess. |
| `-O1 -g0` | not timed | 9.6 s | No, since the tests must run the code that ships |
| `fields()` as a template | 3.3 s | 9.9 s | **Chosen.** Its deduced return type had made two tuples for every message, in every file. |

These are single runs on a busy machine. `scripts/tidy` also remembers each file that has passed, by its text, every header that it includes, its options and the checks. The known issues left the gate, since they took 7 minutes and could not fail it.

## A verdict that depended on the machine

**Problem.** CI failed on one machine and passed on another, with the same commit and seeds. The explorer called a simulation endless once it had used 30 s of CPU and 50 ms for each camera-second.
Under sanitizers the simulator is 11 times slower, and seed 74, with its heavy cameras, came close enough to that for a busy machine to decide.

| Option | Verdict |
| --- | --- |
| A larger limit under sanitizers | No. The next heavy show would find the new edge. |
| A limit on events | No. It repeats exactly, but cannot see a loop inside one event. |
| 60 s of CPU for each step of 100 ms, and an hour of virtual time past the show's end | **Chosen.** An ordinary step takes milliseconds, so only a real hang comes near it. |

The old limit also caught shows that were merely slow, and the new one does not. That is a matter for a benchmark.

## Idle cores

The sanitized step ended with a few long explorations running alone, and the real-time steps left most cores idle. The sanitized tests now start longest first, by the times of the ordinary run.
Real-time tests get two cores each in place of four, while those that measure stamps, draw with OBS or run whole drills keep their eight. We had rejected that before without trying it.
On a machine with a load of 40 to 60, the only real-time failures were two real breakages, and the sanitized real-time step took 292 s against about 390.

## A test that depended on the date

One run of CI crossed midnight, and a test of paired timecodes passed before it and failed after. We first took it for the sanitizer, and then for a drop-frame minute. It failed at every time of three days in eight.
The test began at the real time of day, and had found a real bug. Labels that count pairs at 59.94 fps were counted from the 29.97 frame nearest midnight, which on such days is a picture away from the 59.94 one.
They are now counted in pictures. The tests of that file start at a fixed time, and this one runs on seven days in a row.
