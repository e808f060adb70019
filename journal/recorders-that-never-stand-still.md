# Recorders that never stand still

## The problem

In a show of 5 Gbps, complete outputs had paused for 2 to 3.6 s when a node lost power. The goal is half a second, and a second for replays.
A verdict showed only pauses of over 2 s, so we first made it print each output's longest pause, and each replay's time to its first picture.

All drills here ran on 20 cores of a shared machine, where the test's clients were short of cores. That machine never showed 2 s: its worst pauses were 953 and 546 ms.

## What the trace showed

We logged each fetch's wait at the reader, and each reason for a wait at the node. We had expected the time to go on noticing the death, on the agents' second copies, or on the disk.

| Part | Its share |
| --- | --- |
| The agent's second copy | None. A store lists a frame once its own disk has it. |
| The disk | Little. Reads took 4 to 24 ms. |
| Noticing the death | 400 to 500 ms, most of it hidden where the output had frames in hand |
| **The node's limit on recorders** | Fetches waited 1 to 1.5 s for three seconds after the loss, with the cores half idle |

Beside a live output with a short delay, a node gave recorders and replays 300 MB/s together. This show's recorders need 625 MB/s, and its replays about 400 more.
The heaviest recorder began 4.5 s behind, as all do when their cameras start after them, and **never caught up**. It was 7 s behind after the loss, and read everything from the disk.
Reads were charged to the limit only once they were done, 4 MB at a time, so they also took four times the share of a reader that was served from memory.

A slow reader then stood still, where it should have slowed down. Nodes served its fetches in the order of asking, and a group needs a frame of every camera, so it waited for a whole round of fetches.

## The changes

| Change | By itself |
| --- | --- |
| The limit is 30% of the node's measured CPU. That is the old 300 MB/s on one core. | With all the rest in place, the worst pause went from 336 and 259 ms to 96 and 109 (two pairs of drills, in turn). Simulated: 190 to 60. |
| Nodes serve a complete output's fetches oldest entry first, and it takes entries as they come. Disk reads go into a small buffer, and each entry asks for room. | Eight replays on links of 100 Mbps, with no fault and no short delay, paused for 2,354 ms at worst, and now for 220 (simulated). |
| A fetch leaves a store that owes an answer and has sent no packet for 75 ms, or for twice its slowest recent answer. | Where outputs have no frames in hand, 296 to 388 ms became 195 to 297 (nine simulated faults). |
| A first listing goes on after 30 ms without members that can hide no source. It rules nothing out until they have had their 500 ms. | A replay that starts beside a silent node had its first picture after 640 to 676 ms at worst, and now after 72 to 129 (the same nine). |
| A replay fetches as a recorder until its first picture | The slowest of thirty: 411 to 200 ms (simulated). It was 799 before all of this. |

The second to fourth were built together. Each row's show is one that the other changes should not affect, and none was built alone.

With all of them, three power losses paused complete outputs for 91, 96 and 109 ms, and replays for 140, 158 and 340. One paused node gave 199 and 283. In a show of twelve cameras, one drill each of a kill, a cut and a rack's power loss gave at most 153 ms for either, and a first picture after at most 329.
In two runs of the check from outside, twelve replays on full links paused for 104 and 348 ms through a node's loss. With the old program, the second of those had 12 pauses of over 2 s, which the check put down to the busy machine.

**What it may cost.** In the two pairs of drills, the worst freeze of a live picture was 19 and 226 ms with the old limit, and 29 and 803 with the new. The second pair withheld 7 and 219 frames.
Those that the verdicts listed were of the show's first 30 ms, when every camera keys at once and recorders have next to nothing to fetch. Two pairs on starved clients cannot rule out a cost, so this needs an idle machine.

### Options that lost, by reasoning alone

- **Shorter fetches**, sized by the reader's speed. Recorders already had 50 ms each, which doubled their requests. Those that are open when a shortage begins are still too long.
- **Tickets in the order of time.** That needs no new field, but a fetch is still served whole.
- **The oldest entry first for every reader.** One camera's backlog would then hold up the other files of `record`.

## What recorders cost a node

Each answer to a poll went through every log of the store, sampled 16 entries of each run, and searched again for the start of any run that began after the query. Serving went through every open fetch at each turn.
An answer now looks only at its own logs, and at new ones once the store says that one has begun. Fetches wait in two ordered lines, and one read takes in several of them.

With 600 tracks at 100 frames a second, six recorders added 0.27 cores to three nodes, and now add 0.11 (one drill with them and one without, on each build). A faster index came in between, and its part was not measured apart.

## The waits that stay

**A take's end** still pauses an output for 4 s, and **a still** for 11 s. A new take may bring frames that are 3 s old, and a still looks just like an encoder that has stalled and will bring what it holds.
To pause for under half a second, an output would have to call the frames of every longer hiccup `late`. That is a saved frame for a shorter wait, so we declined it.

What did go is the longer wait where sound or a declared delay kept a still's run open. After 10 s, `ingest` says that a prompt encoder holds nothing, as it did by ending the run where there was no sound.
The watermark passes that on, and the output treats the camera as idle. With a declared delay, a still of 30 s paused the other camera for 30.1 s, and now for 10.8. Pictures that such an encoder holds for longer are now `late`.
We first wanted to say it after a second. But `ingest` itself may keep the last pictures for 10 s, while it judges their stamps.
