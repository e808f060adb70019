# One C interface under all three libraries

**Problem.** Outputs and encoders need libraries in C++, C and Python, and Python must carry 48 cameras at 8 Mbps on under half
a core. The output's barrier runs inside the library, so it cannot be written again for each language.

**Options.** Installing the internal C++ headers would have made users depend on fmt and tl::expected, and frozen `Host` and the
wire structs into the interface. pybind11 would tie the package to one Python version, and be a second binding to keep in step with
the C one. Neither was built. The cheapest design was tried first: one shared library that exports only `fa_*`, a header of C++
handles over it, and Python through ctypes, which copies every payload into `bytes` and builds a tuple for each frame.

**Measured** with `scripts/measure-python`, on three nodes with TLS, while the machine's load average was about 50:

| 48 cameras, 2,880 frames a second, 384 Mbps | Cores |
| --- | --- |
| Subscribing, TLS and checksums included | 0.113 |
| Publishing, with making the payloads | 0.056 |

That is under a quarter of the budget, so zero-copy views were not worth their danger: a Python group can be kept, and nothing in
it dangles. The cost of ctypes is that `_c.py` repeats the structs' layouts; the tests that compare payloads, runs and cursors
through it are what hold the two together.

**No thread in the library.** The loop runs inside `next()`, so there is no queue to bound, and the check of a frame's age at
hand-over is made at the real hand-over. An application that stays away gets gaps, never stale frames. One trap followed. `next()`
first runs a turn without waiting, so that a consumer that is always behind still serves its sockets. Interrupting was a call to the
loop's `stop()`, which that first turn could swallow, leaving the wait that followed to run on. Reading the code found it; an
interrupt is now a flag of its own.
