# Encrypting a show for little CPU

## Problem

Real shows are encrypted. With TLS, Kestrel's nodes took 1.9 to 2.0 cores where the plain show took 0.9 and a bare relay 0.57. The goal is twice the relay, so encryption could have
0.25 cores for the 1.48 GB/s that nodes decrypt and encrypt. It was taking 1.05.

The obvious cause was that a frame is encrypted again for each output. We set out to encrypt it once.

## What the cipher costs

One core of a Zen 5 guest, on records of 16 KB, with Debian 12's libraries:

| Cipher | From the cache | From memory | A record of 100 bytes |
| --- | --- | --- | --- |
| OpenSSL 3.0, AES-128-GCM | 3.8 GB/s | 3.7 GB/s | 226 ns |
| libgcrypt 1.10, GCM | 4.6 | 3.9 | 165 |
| OpenSSL, OCB | 8.0 | 6.4 | 219 |
| libgcrypt, OCB | **15.8** | **9.8** | 106 |

Only the last uses the processor's vector AES. So GCM explained 0.4 of the 1.05 cores. Most of the rest was copying: into a 16 KB record, from OpenSSL's buffer into ours, and back out on reading.
Our first guess, that repeating the work was the cost, was wrong for Kestrel, where a frame goes to only four outputs.

## Options

| Way | Cores over the plain show | What it gives up |
| --- | --- | --- |
| TLS, as it was | 1.05, measured | |
| Decrypt on arrival, encrypt once for all outputs | About 0.7, calculated: two holders each decrypt and encrypt every frame | See the next row |
| Encrypt at the agent, pass the ciphertext on, and send each frame's key inside TLS | About 0.2, calculated: a node must still check each frame before it acknowledges it | All of a camera's watchers share its frames' keys. GCM does not bind a holder of the key, so a watcher on the path could replace another's pictures. A hash that prevents it costs outputs more than TLS did. Nodes would hold each frame in two forms, or the ring's format would change. |
| The kernel's TLS | Not measured | Our test kernel lacks it, and Debian 12's has no vector AES. |
| Keep each link's own keys, with OCB and no copies | 0.14 to 0.32, [measured](#measured) | Records of our own, in place of TLS's |

We took the last, and built none of the middle three. It comes to about the goal, changes nothing above the socket, and keeps every security property of a link: its keys come from the TLS 1.3 handshake's exporter, as SRTP's do.
Clients written from the protocol page still get plain TLS, and so does a system in FIPS mode, where OCB is not allowed.

Encrypting once would still win where one frame goes to dozens of outputs. There the kernel's copy into each socket costs more than this cipher does, so the most that it could save is about a third.

## Measured

Old and new ran in turn on an idle 32-core guest: the relay, then `scripts/bench kestrel tls`. The first two columns share one guest, and the last two another.

| | c8317ca | 9e8005e | f2c71c9 | 69acf1f |
| --- | --- | --- | --- | --- |
| Relay, cores | 0.62, 0.59, 0.69 | 0.61, 0.65, 0.64 | 0.59, 0.58, 0.62 | 0.62, 0.62, 0.60 |
| Nodes, plain | 0.94, 1.00, 0.98 | 0.92, 1.05, 1.14 | 1.42, 1.32, 1.42 | 0.96, 0.93, 0.97 |
| Over the relay | 1.52, 1.69, 1.42 | 1.51, 1.62, 1.78 | 2.41, 2.28, 2.30 | 1.55, 1.50, 1.61 |
| Nodes, encrypted | 2.14, 2.34, 2.22 | 1.24, 1.31, 1.31 | 2.57, 2.35, 2.51 | 1.11, 1.17, 1.21 |
| Over the relay | 3.44, 3.96, 3.22 | 2.04, 2.02, 2.04 | 4.36, 4.05, 4.04 | 1.78, 1.89, 2.02 |
| An agent, plain, % | 2.0, 2.2, 2.1 | 1.9, 2.2, 2.4 | 3.5, 3.3, 3.5 | 2.0, 2.0, 2.1 |
| An agent, encrypted | 3.1, 3.4, 3.2 | 2.4, 2.5, 2.5 | 5.1, 4.7, 5.0 | 2.1, 2.3, 2.3 |
| Outputs, plain, cores | 1.09, 1.07, 1.14 | 1.13, 1.22, 1.34 | 1.15, 1.09, 1.14 | 1.12, 1.08, 1.16 |
| Outputs, encrypted | 1.71, 1.86, 1.82 | 1.40, 1.43, 1.44 | 1.81, 1.64, 1.73 | 1.19, 1.24, 1.29 |

No work moved to agents or outputs: encrypted, both fell by a fifth.

### It did not raise capacity

**Every output pulls every camera**, for 16 s, with a node dark for 5. That is 9.7 million frames.

| | Frames released, millions | Node cores | A node's memory | Busiest thread |
| --- | --- | --- | --- | --- |
| c8317ca, three runs | 2.2, 2.3, 2.4 | 7.7 to 8.2 | 1,544 to 1,963 MB | |
| 9e8005e, three runs | 3.5, 3.9, 3.7 | 3.9 to 4.1 | 616 to 635 MB | |
| 69acf1f | 3.5 | 4.3 | 700 MB | About 90% |
| The same, with a sealed byte weighed as three, so that more writes go to threads | 4.1 | 5.7 | 641 MB | About 80% |
| Not encrypted | 4.3 | 4.4 | 693 MB | About 85% |
| Encrypted, half the outputs | All 4.8 | 3.8 | 525 MB | About 90% |

We had guessed that encryption was the limit, but the plain show fails too. Frames are withheld from the first second, before the fault. The guest had at most 21 of its 32 cores busy, and its loopback carried 3 to 4 GB/s,
less than the 6 of the half show. So overload lowers what a node delivers. One thread of a node is nearly full in both, and we suspect the loop, but took no profile.
The bare relay, with one thread a node and no fault, carried 21 such outputs on 2.1 cores and overran its buffers at 30. That does not show that the machine is the limit.

**More cameras**, with a node down for good, and outputs in proportion. Those of 2 to 14 Mbps ran once each.

| Cameras | Disk needed, GB/s | Written | Ack p99 | Result |
| --- | --- | --- | --- | --- |
| 480 of 2 to 14 Mbps | 0.96 | 1.0 | 256 ms | Held |
| 600 | 1.2 | 0.9 to 1.3 | 24 s | Nothing withheld, but 39 pictures froze |
| 720 | 1.44 | 1.0 to 1.1 | 60 s | 1.2 million frames withheld; 913 saved frames missed a recorder |
| 720 of 8 Mbps, three runs | 1.44 | 0.9 to 1.1 | 43 to 59 s | 1.7, 1.1 and 0.6 million withheld; 1,911, 771 and 400 missed a recorder |
| 960 | 1.92 | | | 2.5 million violations; stopped after 110 s, still draining |

`fio` wrote 1.7 to 2.0 GB/s there (two jobs, direct 1 MiB writes at depth 8, a sync every 16). So the show that holds uses about half of the disk. Saving gives out first, and at 720 the live picture does too.

One more run of each commit at 720 cameras, on a busier host, showed that this is not new: c8317ca withheld 1.9 million frames and eab37ac 1.5. Every frame was saved in the end, but 1,932 and 739 missed a recorder, whose gaps mostly began as `late`.
Live gaps were `slow_output` before and are `shed` now. They begin 0.4 s into the capture, before the fault and on loopback, so the disk may not be their cause. We have not found it.
