# What libsrt lets in, and what it drops

## The problem
A model that tested the product called `ingest` with SRT's old handshake and no passphrase, and its pictures went on air. We had trusted libsrt's "enforced encryption" without reading it.
So each use of libsrt was read against Debian's source of 1.5.1, before and after its security updates.

| What the source does | What a user saw |
| --- | --- |
| `interpretSrtHandshake` returns at once for a version 4 handshake, since its keys come later | A caller with no passphrase went on air, or took `serve`'s one seat |
| A listener takes an *answer* to keys (KMRSP) in a caller's handshake for keys, if that answer says "unsecured" | The same, with today's handshake. Nobody had reported this one. |
| A listener answers keys by sending them back, which needs no passphrase. Before Debian's security updates, a packet in the clear is passed on whatever the state of the keys. | `--srt-call` could be fed by whoever had the address |
| The receive buffer has 8,192 packets, and is made before the latency is agreed | 50 Mbps at 2 s of latency lost pictures |
| After a peer has closed, buffered packets are still given only at their time | We counted that wait from the last packet read, so the end of a take after a still was lost. A new caller also replaced an old one whose packets still waited. |

## Options for the passphrase
1. **Ask for the state of the keys after accepting**, as the router did. The caller then holds a place in the queue, and the state comes from the same code that takes forged answers.
2. **`SRTO_MINVERSION` alone.** This was the first guess. With it, the handshake with an answer in place of keys was still accepted, by `ingest` and the router alike.
3. **That, and a socket filter** on a UDP socket of our own. The kernel drops data in the clear, and a listener's handshakes that have an answer to keys. No such peer is ever connected, so none keeps anybody waiting. **Chosen.**

An encoder older than SRT 1.3 (2018) can no longer call with a passphrase, even the right one. With no passphrase, which needs loopback, it still can.
The test of data in the clear passes without the filter on Debian's latest build, which drops such packets itself. It is kept for other builds.

SRT 1.5 encrypts but does not authenticate packets. Someone who can read and write on the path can still replay a handshake or change bits, and no filter cures that.

## Options for the buffer
- **Size it by the latency.** The listener's callback is not told the caller's latency, and the buffer cannot grow afterwards.
- **A fixed 262,144 packets**, which is 11 s at 250 Mbps. Only the tables are made at once, about 8 MB by their sizes, and packets take memory as they come. `ingest` says so when the buffer is nearly full. **Chosen**, for `ingest` alone.

## Tests
`Srt.*` and `SrtTakes.*` in tests/media. The two of callers without the passphrase, and both of takes, failed before.
