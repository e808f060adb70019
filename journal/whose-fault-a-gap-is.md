# Whose fault a gap is

## Problem

A gap's reason tells an engineer where to look: `late` at the camera, `slow_output` at the output. An output that misses a frame sees
only its absence. The first rule was that a missed frame is late unless the output had been 200 ms behind. Once the checker read reasons,
49 of 4,000 explorer seeds had a false `late`.

## Guessing from the output's own state

We had considered asking the stores, and dropped it because the disk keeps no arrival times and a frame in a hole has no header. So each
failure became a rule, until there were three kinds of state: a time for the output, one for each camera, and a span of instants
that fell due while two stores lagged. False `late` gaps fell to about 1 in 20,000 seeds.

That looked like success only because the checker tested one direction. Every rule had moved blame to the output, and nothing checked
that. Cutting off two machines for 15 s gave a healthy output 52 `slow_output` frames.

## The store's word

A store now keeps each bundle's age on arrival, in two spare bytes of its index. It sends that with each delivery, and lists the
bundles that came in time with its notices, which covers holes. A missed frame is the output's fault if a store says that it came in time.

Silence proves something only while stores are heard, so one span remains: the lapse that is open now. It is forgotten as soon as they
answer, except for what they have overwritten, or while the output knows that it stood still. A passing queue therefore leaves no mark, where before it blamed the output for good.

| Tried | Result |
| --- | --- |
| A lapse begins when two stores lag, counting new and restarted ones | Two joins withheld late marks for 1.5 s. A store with no word yet now counts only beside one that is falling behind. |
| It begins only when no store is heard | A throttled output still hears the idle third store: 5 false `late` in 1,500 seeds. |
| What a store finds on its disk came in time | Slow encoders' frames were blamed on an output that had just restarted. Such ages are now unknown. |
| A repaired copy is as old as its agent said | A lossy machine's frames were blamed on a healthy output, 46 in one scenario. |
| A repaired copy has no age | A drain during an output's restart gave false `late`. Repair now passes the age on. |
| Count a hole's frames back from its end, always rounding up | After an 88 s pause, 6 overwritten frames fell outside the lapse. Each end now rounds its own way. |

With every reason checked, 2 of 1,500 fresh seeds had a false one. What is left is a frame whose only prompt holder the output does not
hear: one far down the ranking, or one whose notice is behind a queue while another store delivers its own late copy.

## Runs that nobody could name

The checker used to excuse a frame with neither release nor gap if the output was cut off for good. Without that, 6 of 3,500 seeds failed,
mostly because the output closed without ever hearing of the run. It cannot name an id that it does not know, so its last group now has a
gap of run 0: any later runs. Its reason is checked like any other, so a healthy output cannot hide behind it.

## What a lapse may not claim

Later sweeps found the lapse claiming too much, and once too little. It no longer takes the whole rest of a run that ended long after it,
or the time between two absences. It takes nothing from a slow encoder: a stall's frames get younger by a period each, and a slow
encoder's stay old, which tells the two apart within 200 ms. While it is open, it does take a frame that left its encoder in time but is
heard of only from a store that got it late. The frames far down the ranking were no matter of blame at all: an agent that wakes sends first to
the stores that owed it no answer, so a live output now asks every member after about half a second of silence, not 2 s.

## Marks are not reasons

A group's late marks used to follow the lapse: none once it was 400 ms old, and `blind` after 500 ms of lag. But marks are promised through
ordinary networks, where an outage of 500 ms is a silence of a second, and a path with 5% loss and 100 ms lags that long all the time. There 16 of 16
simulated runs missed marks. A mark is given before anybody can know, so it now errs toward `late`: the camera is marked unless a store
says that its frame came in time, or too few stores have answered a credit of the last 1.15 s and four round trips. The lapse has no say. 0 of 24 runs miss one.

The cost is that an output with a short delay, if cut off, says `late` for its first second. We considered sparing cameras that had been punctual, and did not:
one that stalls during the outage would go unmarked.

## Reasons that nobody knew

Sweeps of 21,000 seeds left these causes. Each was a reason given where the output had no knowledge.

| Symptom | Cause | Now |
| --- | --- | --- |
| `late` for a P-frame saved in time: the commonest, 1 seed in 1,000 | A bundle had one age, its oldest frame's | Each frame has its own |
| `late` just as the output's link was throttled | Part of a bundle was named at its due time, while the store's word was in the queue | Like any hole, it waits for a later entry |
| `slow_output` for a stall's frames on a lossy path | The agent sends the newest first, and the hole before them met a passing lapse | A hole that ends in a frame sent late is late |
| `late` before the frame was due | The hole ended in a guessed instant, which errs early | That much of it is `unsynced` |
| `slow_output` for a slow encoder's first frames, at an output cut off before any came | One gap must cover a run whose start is unknown | `lost`, if the camera was behind before the cut |
| `slow_output` at a healthy output, as the time jumped | The store took the new era's frames for 10 s from due, and gathered them | It looks at their age too |
| `late` after a cut in which one holder restarted | That store and the idle third ended the lapse, and neither knew any ages | The lapse stands up to the restart |
| A P-frame lost with its late B-frame | The output dropped a header that came without its payload, so the bundle was never whole | It keeps the header, and takes a payload that follows |
| `late` for frames saved in time, after an agent's short pause | They were on stores that the output had not asked, and the camera was never silent | A hole that no store offers makes it ask every member |

We considered holding back every gap until the stores have spoken past it, which would replace most of the lapse. A gap must precede the camera's next frame
and be in the last group, so the guess would still be needed for those, and waiting gaps would have to go into the cursor.

## Three answers

In 48,000 further seeds, 34 had a false reason, and about 20 of those were the output's guesses between `late` and `slow_output`. It had two answers where there are three. Now
a frame of which it has no word and no sign of its own is `lost`: on no node that answers.

| Symptom | Cause | Now |
| --- | --- | --- |
| `late` for timely frames, after a cut | The hole ended in a stall's frame, so all of it was late | The part in the lapse is `lost` |
| `slow_output` for frames long after a lapse | The lapse touched a run of unknown times, or spanned a jump and so seemed 10 s longer | `lost` |
| `late` after a cut, at an automatic delay (4 seeds) | The delay fell meanwhile, and the stores judged by the new one | It does not fall in a lapse |
| `slow_output` at a healthy output with a delay of 150 ms | "In time" was 50 ms, which nothing promises | Under 100 ms counts only in a lapse |
| `slow_output` as a node returned or was cut off | Only that node had the frame in time, and the agent had found it first | A node that alone was silent is no witness |
| `slow_output` or `late` after an agent's pause | Its frames were at unusual stores, and were due before half a second of silence | The output looks there once the next frame is 250 ms from due |
| `slow_output` in a false lapse | The encoder was never in time, though not past due | An open lapse takes nothing from it |
| `late` for one frame at a lapse's edge | A run's end has its last frame's instant, and a horizon its bundle's first | Both are allowed for |

| Tried | Result |
| --- | --- |
| `lost` for any hole that ends in a frame with under 100 ms to spare | It cured 1 seed in 13,000 and broke 2 in 3,300: a node had those frames. Taken back. |
| Set aside the word of any one silent node | A throttled output has one silent link and another with a queue: a false `late` within 6,000 seeds. The others must be prompt. |
| An encoder that is never in time takes no blame from any lapse | With jitter a few frames are in time, and once overwritten nobody says so. A lapse that stands now takes them. |

We considered asking for two stores' word before blaming an output that saw no trouble. That would cure most of [what is left](what-exploring-found.md#what-still-fails), but only by calling a frame `late`
that did reach a node in time, and so would hide a miss of ours.

## Blame needs a fact

With short delays, far outputs and heavy cameras in the explorer, 10 of 400 shows had a false `late`, and most of the 27 that withheld frames blamed a healthy output for it.
The checker had not even looked at the reason of a frame that it counted as withheld. Both reasons were still defaults: `slow_output` was whatever a store had in time, and `late` was the rest.
Each patch had moved some frames from one to the other. "Under 100 ms counts only in a lapse" and "a node that alone was silent is no witness" both cured a false `slow_output` with a false `late`. They are deleted.

| Reason | Its fact |
| --- | --- |
| `late` | The frame left its encoder too late, or all stores but one have spoken past it and none had it 25 ms before it was due. A store has spoken if it has answered a later credit, or answers at once. For a frame whose header has come, telling of a later one will do. |
| `slow_output` | The frame is not late, and while it was on its way the output took its groups late, or all its links were full, or it failed to hear a store that says it was running. |
| `missed` | Neither. So an output that is still cut off blames nobody, since every node may be down. |

The margin fell from 100 ms to 25, because a frame with 30 ms to spare reaches every healthy output, and its camera is not what an engineer should look at.

| Tried or considered | Result |
| --- | --- |
| Stores stamp each notice with the time that it speaks for | Not built. The source sends only frames, and an idle store speaks every 150 ms, so the end of most holes would have stayed unproven. |
| A store that has told of a later frame has spoken for the hole before it | 7 of 400 shows with a far output and a throttled machine had a false `late`: a short uplink sends its newest frames first. At a far output, the last round trip of a hole is now `missed`. |
| Trust a store's age for a frame of an earlier era | 1 of 1,000 blackouts had a false `late`, since the jump of the time counted as age |
| A gap of run 0 whenever two stores have restarted in a lapse | It alarmed outputs whose stores had kept their disks, and knew every run. It now comes only if the output was stopped too. The right fact would be a store's word that it began without its catalog. |
| Blame the output for a hole if it was hindered since the hole began | 4 of 10 shrunk shows blamed it for frames captured long after its pause. The blame now goes to the frames that stores had told of by then. |
| "It took a group late" as the sign of a short restart | 3 of 600 seeds said `missed`: an output that comes back skips to the present, so its first group is on time. The step between two groups shows it. |
| Send `missed` to first-version plain clients as `lost`, as before | That was defined as on no node. Their `slow_output` was defined as any frame that came in time, so they get that. |

One false `slow_output` was true in its way: the output's links were full, because [we had paced them](needless-resends-are-no-loss.md).

## Two closing gaps that said `missed`

In explorer seed 3000885, a live output added a camera while its link carried 0.3 Mbps, and closed before it heard of any run of it. We first looked for a run that it had heard of and failed to name, but only one node was still answering, and a gap of run 0 was all that it could give.
The reason was the fault. Later runs got the lapse's reason only if the camera had kept up until the lapse, as judged by its last frame, and a new camera has none. The start of its subscription now counts too, as it already did for known runs.
That show failed with 89 of 200 seeds, and now with 13. The seven of those that we read still end with `missed`. Probably the output heard no store of the camera, and so had no fact against its own link, but that was not traced.
Letting the checker count a starved link as a cut would have hidden both, so it is unchanged.

In seed 3100441, a complete output said `missed`, which no code of a complete output can say. The plain protocol has no last group, so the simulator's client makes one from its cursor with the live output's code. It now turns `missed` into a recorder's reason.
That seed still fails, since its outputs are minutes behind when the show ends.

## Proof that was thrown away

The remaining 13 of those 200 seeds, and explorer seeds 3001189, 3101297 and 5000230, all said `missed` where the checker wanted more. We had taken them for one bug. Printing each link's lag beside each gap showed three.

| Show | What the trace showed | What was done |
| --- | --- | --- |
| The starved link, and 5000230 | The output once had proof against its links, since two stores spoke while their answers were overdue. The links then timed out, or a third node died, and a link that is down has no lag. A camera that was added later began with no proof. | The proof belongs to the output and not to a camera, and stands until some store answers promptly. |
| 3001189 | Frames reached a node 40 ms before they were due, and waited behind a keyframe on the output's link. Credits are 50 ms apart, and a link counted as full from 60 ms, so no lag had shown yet. | The late frame is the proof. Either no other holder's notice got there sooner, or the holder that was asked for it was slow too. One node's fault gives neither. |
| 3101297 | A node was cut off 99 ms before the frame was due. The gateway had restarted, but had given groups again before the frame left its encoder. | `missed` was true. The checker now asks for `slow_output` only if the output had not resumed by then. |

With the first change, 2 of the 200 seeds still failed, and 1 of 400 more. Full links as shedding sees them count as proof too, and so does meeting the same two processes again after a timeout.
We considered lowering the 60 ms. One of those frames was due while every link still showed no lag at all, so no threshold would have done.

## Measuring the wait

False reasons came back once more: 4 in 2,000 explorer seeds, and three from other draws. Five were `slow_output` at a healthy output, and four of those had one cause.
An output that has not seen room for second copies does not ask another holder, and we had let that stand for "two stores were slow". But it is the absence of a proof, and holds on a link of 96 Gbps whenever cameras pause or are too light to make trains.
The `missed` ones had the opposite cause. Our only measure of a link was the answer to a credit, once in 150 ms, and the output looked at it only as it made a group.

Each proof so far had inferred a wait from who was asked, and when. The wait is now measured. A store stamps each frame and each notice with the time at which it was ready to leave, in four bytes of its own clock, and the output compares that with the link's quickest message.
The inference, `two_stores_were_slow_with`, is deleted. What blames the output's links is in `OwnLinks`, and always takes two nodes that are as far apart as any:

| Proof | Why one node cannot give it |
| --- | --- |
| A message waited 12.5 ms, while messages from at least half of the sending nodes waited 8 ms | Two different paths had a queue at once |
| A message waited 12.5 ms, frames filled over half of the link's time, and trains from another node are as slow | The narrowest place is common to both paths |
| A node that runs answers late, and no other answers at all | The others' words can sit behind its own, until their links time out |

| Show | Failed before | Now |
| --- | --- | --- |
| `keyframes-queue-on-a-narrow-output-link` | About 1 seed in 9 | 2 of 28 with the stamps, and 0 of 24 with the second row below |
| `camera-is-added-on-a-starved-link`, seeds 3000970 to 3000999 | At least 2 | 0 |

| Tried, or guessed | Result |
| --- | --- |
| One threshold of 12.5 ms for both nodes | Lanes keep the queue at the sender. A keyframe waited 124 ms while the other node's notices waited 8 to 10. Below 8, a driver's own gathering of input, 5 ms, would count. |
| That the last `missed` gaps also lacked proof against the link | They had it. The frames had reached one store 24 or 25 ms before they were due, and the other store had yet to speak, so they were neither `late` nor in time. A frame that a store had before it was due is now "on its way" too. |
| Count the store's own figure for its queue as a wait | The fifth false `slow_output` showed that figure to be wrong. Three idle stores each reported 82 ms. The meter counted 8 bytes for an envelope where a lane has 13, so a message that was still unsent made the one before it look unsent too. The output then took its links for full, and put off its fetches for 130 ms. The count is mended, and only stamps count as waits. |
| Blame the output when its only sending link is narrow | Not done. A node's throttled cable looks the same, and `missed` is true of both. |

Sweeps after that change found four more, three of them behind gateways.

| Symptom | Cause | Now |
| --- | --- | --- |
| `late` for timely frames after a gateway's restart, in 30 of 30 seeds and now in none | Each store begins with its last frame before the time asked for, and a former holder's was 3 s old. The relay took itself to have everything since, so it did not reach back for its next client. | It looks for a hole after that frame |
| `slow_output` for seconds after an output's trouble had ended | A lapse stands for as long as a relay cannot speak for it, and all of it was blamed on the output | Frames that were not yet on their way are `missed` |
| `source_ended` for a stretch that later frames of the run followed | The rest of a replaced agent's run was divided, and each part kept that reason | Only the open end has it |
| `slow_output` in a plain recorder's last group | The simulator's client makes up that group, and guessed | It says `closed` |

One is left, in seed 8320121 of `--paths`. A lapse of 100 ms at a far, lossy gateway takes seven frames of a stalled encoder. That seed passed before the stamps, so we guessed that they had made such lapses the output's own.
Measured waits now blame only frames that a store has told of, but the seed still fails. The likely cure is for a relay to say from when it has had each reader's frames, so that the lapse need not stand.
When replays fill the nodes' own wires, waits toward two nodes are real, but are not at the output's end. Only a node could say so, and its `wire_full` is true only for readers that must give way.
