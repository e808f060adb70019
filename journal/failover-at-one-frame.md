# Failover at one frame's delay

## Problem

Kestrel at 17 ms after its encoders withheld 1,404 timely frames on an idle machine, and froze for a second. A fetch after a node's death took 19 ms, of which 8 were a fixed grace, and nodes had turns of up to 83 ms.

Drills below ran on 20 cores of a shared machine, with 3 for each node, unless they say otherwise. Shows of this size go by TCP on loopback, so the lane was tried only in the simulator and the small show of sound. A patched build logged each turn of over 3 ms with its phases, CPU time and context switches, and each frame's age at every hop.

## Both holders, or a shorter grace

Twelve cameras in the simulator lose a node. Each figure is the least time to spare with which three seeds lost nothing, of 2, 3, 4, 6, 8, 10 and 12 ms.

| Way | Least to spare | A node's Mbit/s out |
| --- | --- | --- |
| A fixed grace of 8 ms | 10 ms | 33 |
| A grace that follows the jitter, by itself | 3 ms | 33 |
| Both holders, by themselves | 2 ms | 56 |

The simulator's LAN has almost no jitter, which flatters the grace. Half of Kestrel on 14 real cores, one run each, withheld nothing either way:

| Way | Agent to output at p99; p99.9; worst | Node cores | Output cores |
| --- | --- | --- | --- |
| The grace alone | 6.0; 10.0; 17.9 ms | 1.11 | 1.09 |
| Both holders too | 3.3; 6.8; 8.8 ms | 1.14 | 1.14 |

We had expected 22% more CPU, from an earlier trial. Both holders also hide one node's long turns, which is most of their gain. So we use them at up to 40 ms where there is room, and the grace elsewhere.

- Room means that the lane's trains show three times the cameras' rate, and that no node says its wire is full or has lacked CPU for 350 ms. One long turn must not count, since that is when a second holder helps most.
- Doubling begins half a second after the first frames, so a show's opening burst is sent once. Hot cameras are left out, since their holders have just handed their readers to other nodes.
- The grace follows a quantile, about one frame in 200. A mean and deviation were passed over, since most frames come before the notice and count as zero. A decaying peak would sit at the limit on a busy machine.

## Long turns, by cause

| Cause | Seen as | Cure, and its gain |
| --- | --- | --- |
| Heap warmers took the loop's core, we infer | Turns of 5 to 9 ms with under 1 ms of CPU and one switch, only while the heap grew | They run at idle priority. Such turns fell from 14 of the 22 longest to 2. |
| The stand-in passed on what agents resent, 150 ms after a death | One exposure took 25 ms to its outputs, and 433 frames were slow | [It only gives notice](bugs/resent-frames-held-up-new-ones.md). In six later runs, one frame in all was slow then. The warmers' cure came in the same build. |
| Frames over 1 MB did not move the warmers on | At 2 Gbps, reads of 14 to 20 ms in page faults | [They now do](bugs/large-frames-outran-the-warm-heap.md): 76 frames of 600 withheld, then 4 and 2. |
| A frame over 4 MB was copied once more at each hop, as its buffer grew | By reading the code | A link keeps the room that it has earned. With that and the next row's cure, three runs withheld none of 600. |
| An output's first keyframes met fresh memory | Node to output took 6.7 and 5.9 ms at the opening | It warms 256 KB for each camera: 6.3, 3.4, 3.5 and 4.3 ms. The last two runs also had the dropped change below. |
| A chapter's digest | 5 to 9 ms of CPU, every 11 s | Open. The other holder hides it, unless both close a chapter at once. |
| A turn's writes to 36 outputs | 4 to 7 ms of CPU | Left. See below. |

## What gained nothing

| Tried | Agent to output at p99; p99.9 | Verdict |
| --- | --- | --- |
| Handing writes to other threads at 1.5 MB in haste, not 4 | 4.3; 5.8 ms without, 5.0; 7.0 with | Turns over 3 ms fell from 81 to 23, but frames came no sooner, for 8% more CPU. |
| The disk's writer never takes the loop's core | 4.9; 6.6 without, 5.1; 7.5 with | Dropped |
| That, and short time slices for nodes and agents in haste | 5.4; 7.5 | Dropped. They take the cores from outputs and encoders. |
| A node stops reading after 1 ms, to pass on what it has | At the opening, node to output 5.7 and 6.3 ms, against 6.7 and 5.9 | Dropped |

Each was a line or two, so none is kept as a branch.

## The opening burst

We blamed cold memory for all of it. But with keyframes together every second, later bursts were as slow as the first.
It is 35 MB from the encoders, 70 MB into the nodes and 110 MB out, all encrypted, which is about 300 ms of CPU in 17. On 20 cores the last keyframes arrive 35 to 40 ms after capture.
In every traced run after the cures, what was withheld was at the opening, as far as the traces show: 2 to 175 frames. With [late references](late-references.md) each costs one picture.
After the opening, no frame took over 14 ms from its agent, and in one run at 12 ms after the encoder none took over 11, through the power loss.

The finished build, through the power loss:

| Kestrel | Runs | Timely frames withheld | Freeze |
| --- | --- | --- | --- |
| 12 ms after the encoder, with outputs that join after the opening | 3 seeds | 0 of about 360,000 each | 2.0 to 3.0 ms |
| 17 ms, with outputs that are there at the opening and take no late references | 1 | 807, all before the power loss | 984 ms |

So the opening is still not hitless. It was not run on an idle machine of 32 cores.

## Heavy frames and tiny ones

`scenarios/one-frame` has both, at 17 ms after the encoder with a power loss and keys. Sixteen tracks in packets of 1 ms needed no change: one run over real packets lost none of 164,800 frames.
A frame of 2 Gbps is 4.2 MB. It takes 2 to 4 ms to reach its agent and 6.4 ms from there at the median, 12 at p99, before the last two cures. So 17 ms leaves little.
