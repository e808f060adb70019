# The plain rule

## The problem

The checker of outputs had grown an excuse for each way in which the old recording path lost frames: saved too late, a clock in doubt, a broken bundle, out for longer than the history.
So thousands of seeds passed while the known issues listed 21 ways to lose data. And the simulator ran neither `record` nor `finish`.

## The rule

Once faults have healed, each recording has every acknowledged frame exactly once, and none that was not captured. "Safe" was said only when that was so. The only excuses are two lost disks and a full one.

| Choice | Other option | Why |
| --- | --- | --- |
| A checker of its own, of about 100 lines | A strict mode of the checker of outputs | That one's subscriptions, forgetting and fault spans are each an excuse in themselves. |
| A frame is known by its payload | By run and index | A picture that is saved under two names is a repeat to a user. |
| An excuse holds only if no disk has the frame at the end | Excuse all frames near two lost disks | The simulator can read the disks, so it need not guess. |
| `finish` is asked from the start of the show, again and again | Ask once at the end | A false "safe" is likeliest in the middle of faults. |
| A show must also come to an end | Check safety alone | A `finish` that never says "safe" keeps the rule. |
| It remembers every frame | Bounded memory | Forgetting had already given false reports, as below. |

## The old path fails it

`sim --explore 300 --recordings` draws the usual faults on 3 to 12 nodes. It adds crashes of recorders, machines that die for good, and cuts and stops of 132 to 240 s.
At 105df62f a `complete` output stood in for the recording. It saved its cursor with each group, and had 100 s after the last fault. That stand-in was 30 lines, and was not kept.

| The recording | Shows that lack an acknowledged frame, of 300 |
| --- | --- |
| A `complete` output | 95 |
| The same with the options of the old `record`, which kept unaligned frames | 61 |
| The copier and holds, as first landed | 0 |

In 5 of the last 300, `finish` never came to an answer. Four had one cause. A crashed agent's run has no exact end, so its manifest overlapped a recording that began just afterwards.
The reader ruled the run out by the stores' times, the copier so never mentioned it, and `finish`, which goes by manifests, awaited it for ever.
Listing such runs would give ordered outputs gaps from before their start, so the listing names them apart, and the hold settles them.
In the fifth, six frames were `unavailable` for ever. We first took the silent member for a dead node. It had been drained, and disks from before the drain had brought it back into the view.
`finish --without` that node now names the frames as a loss, and the simulated operator gives up drained nodes too.

The rule does catch new faults. A `finish` that ignores what a recorder lacks fails at seed 19, and a hold that claims a whole run as kept fails at seed 12.

## Edges and blackouts

With `--edges`, 150 of 150 shows kept the rule. With `--blackouts`, 51 of 200 failed at first, and 41 of those were the simulator's own mistakes.

| Cause | Verdict |
| --- | --- |
| Its recorder rewound by plain subtraction, and so counted each era's jump as time | It now calls `rewound`, as `record` does |
| Every disk was wiped and the agents restarted, so nothing knew of the frames, and `finish` said "safe" or "unknown" | No observer can know. That alone excuses a false "safe". |
| The nodes lost a finished recorder's last word with their disks | The simulated operator runs it again, as `finish` tells them to |

The other 10 are real, and all are at a recording's edges. Time picks where a recording begins and ends, and around a blackout that time is a guess.
A rewind across several blackouts begins too late, and a machine that is cut off in an old era dates its first frames before the start. Those are open.

At the end, one blackout and one camera were enough. We blamed the guessed times of a clock that was not locked, and were wrong. The stop was read in the last moment of an era, and frames that were still in the encoder got times of the next.
The copier now carries its end over any jump that follows within 10 s. Reading the clock again would also have worked, but only in a recorder that lives through the jump.

With `--scale`, 498 of 500 shows kept the rule. In one, every disk was wiped while the recorder was stopped, which took its hold too. The other was the simulator's miscount of wiped disks after a node had joined.

## Wrong guesses

- Four shows seemed to record frames that were never captured. They were frames that an agent had spooled, and died before naming. Generators now report those too.
- Three shows of `--edges` had long been listed as possible repeats. None was. A recorder that was stopped overnight added a camera back where it stood, and got frames for the first time.
  The checker had forgotten them after 11 minutes, and called any forgotten frame a repeat. It now keeps frames for as long as a stopped output could ask for them.

## Where it stands

| Commit | Draws | Shows | Failed | How |
| --- | --- | --- | --- | --- |
| 75089a00 | `--recordings`, on new seeds | 800 | 0 | |
| 75089a00 | `--recordings --blackouts` | 200 | 7 | Each lacks frames at a recording's start. Six of those shows rewind. |
| 75089a00 | The usual ones, with outputs, on new seeds | 1,000 | 3 | One false `unsynced`. In two, a `complete` output calls a stalled encoder's frames `late`, which the old one did not. |
| 522a46a8 | `--recordings` | 400 | 2 | No frame is missing. A seat was drained and others were wiped, so no conductor was elected, and `finish` never answered. |

The simulated operator never promotes a node, and the simulator does not yet run a clip or check the rows of `gaps.csv`.

## The start of a recording

Two causes took the failures of `--blackouts` from 7 of 200 to 4. Each needs only a restart of all nodes.

- The stores allowed for the jump, and listed a cut-off machine's run from the right frame. The copier then compared that run's old times with its own start, and dropped it. The listing now says that the run reaches the start.
- The stores allowed only for jumps that a clock had measured, and an era that lasts a moment is never measured. They now use the conductor's guess too. A wrong guess starts a reader early, which loses nothing.

In three of the four that remain, wiped disks took the list of jumps with them. The fourth is a rewind that begins 39 frames late across its cameras, and is not traced.

## The operator promotes

A few drawn shows kill one seat for good and wipe another. No conductor is elected then, by design, and the manual says to promote a survivor. The simulated operator now does so, once every fault is over and only in such a show. The rule is then checked as usual.
