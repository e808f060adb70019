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

## Cores of their own

**Problem.** CI took 39 to 53 minutes on 32 cores, and 32 with warm caches, before a third more source came back. The aim is 20.

We timed 216 real-time tests of e21027e4, eight at once. They took 4,832 s and used 1,343 s of CPU, so a test needs about 0.3 of a core, and the hungriest 1.2. Yet most ran four at a time, and nine had the machine alone.
Of all 225, one failed, at a load of over 50.

| Change | Its own gain |
| --- | --- |
| The compiler's cache ignores the folder, and only `tests/support/checkout.cpp` knows the checkout's path | A fresh clone builds in 24 s. With no cache, e21027e4 took 193 s, and a sanitized build takes about twice that. |
| CTest's `PROCESSOR_AFFINITY` pins each real-time test to 2 to 8 cores, and the widest start first | 385 tests, which add up to 5,665 s, take 470 s, and the 235 sanitized ones 206 s. We did not time the old order on this tree. By its slots it would need about 1,500 s. |
| Explorations are cut into tens, with the same seeds | The longest takes 18 s. Not timed alone. |
| The simulator's load tests start first | One of them takes 164 s, and started last: the step took 247 s, where its work divided by the cores is 95. |

| Rejected | Why |
| --- | --- |
| `RESOURCE_GROUPS` with `taskset` | It needs a launcher and a file of resources, and fails on a machine with fewer cores. `PROCESSOR_AFFINITY` is one property. |
| Rings on tmpfs | Nothing failed for the disk, and most tests write under 30 MB. It would also stop testing the file system that users have. |
| `-O2` under sanitizers | Two simulations took 12.2 and 2.4 s, against 10.9 and 1.6 at `-O1`. We had guessed that inlining would remove checks. |
| Sanitized tests at idle priority beside the real-time ones | Not tried. It is the only way that we see to 20 minutes, but busy cores have failed the tests of `ingest` before. |

**What stood in the way.** Under GCC's sanitizers the tests in virtual time are about 20,000 CPU-seconds, or 11 minutes of all cores, and half of that is scenarios and explorations.
The simulator is 14 times slower there, and its profile is flat: 83% is instrumented code, with no function over 1.2%, and 10% is the sanitizers' runtime. Real time needs another 11 minutes of a quiet machine.

Each step now leaves its tests' times in `virtual-time.xml` and `real-time.xml`, in its build's folder.

## Clang for the sanitizers

A flat profile of instrumented code pointed at the instrumentation itself, so we built the same tree with Clang 22. These are single runs on a busy machine, in CPU-seconds.

| Simulation | Plain GCC | GCC's sanitizers, `-O1` | Clang's, `-O2` |
| --- | --- | --- | --- |
| Six drawn shows | 5.4 | 64 | 39 |
| Three with `--edges` | 5.8 | 78 | 48 |
| `bad-outputs.toml` | 22 | 120 | 104 |

**Chosen.** The program is also 100 MB in place of 472. We had feared that Clang's order of evaluating arguments would draw other shows from the same seeds, but the drawn shows reached the same rare paths and had the same worst figures.
A precompiled header was tried again, and saved under a tenth on most files.

In the first whole run with Clang, the sanitized upgrade test failed: one live output skipped 5 frames, while the host took 424 s of CPU in 111 s. That fits a stall of the output's own process for about 200 ms, but its gaps were not kept, so it is not proven.
The test's checks are unchanged, and it now prints the gaps.
