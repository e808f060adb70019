# Declared genlock

## Problem

About 1,100 lines guessed which cameras are genlocked, and [each round of tuning](a-few-genlocked-cameras.md) left shows that split. In one, with no
fault, two free cameras on one machine were 0.2 ms and 1 ppm apart. No stamp can tell that from genlock. The engineer knows, so an encoder can now say.

## How far to believe it

A declaration only chooses among windows that already hold the frame, so it cannot misalign anything. We rejected giving a declared
frame its tick when its interval does not fit: that would cure every split at a distant site, and let one wrong flag break the 8.3 ms promise.

A false declaration can still take the beat from honest cameras. `scripts/explore-venues --declared wrongly` gets three in ten declarations wrong.

| Rule | Venues that failed |
| --- | --- |
| Any two declared cameras that agree within their bounds outvote the guess | 11 of about the first 500 |
| A minority of a family's declared cameras needs another family's word | 9 of those 11 |
| Cameras on one machine check each other, and only a majority is believed (kept) | 1 of those 11, which fails undeclared too; 2 of 600 new ones, both with an undeclared camera |

The wrong guess was that agreement is rare. A young fit's rate agrees with nearly anything, and two distant cameras agree within 3.4 ms of
16.7. Sixteen false declarations nearly always hold a pair. Where most are false, the family now falls back to the guess.

That rule still loses when two of a machine's three false declarations agree. Two of about 3,600 explored shows had such a pair, about 0.5 ms apart, and undeclared cameras split for their first 2 to 4 s.
A true pair whose anchors differ by that much sends the same stamps, as `GenlockTwins.ADeclaredPairAndOneThatKeepsStepByChance` shows for an exact pair. Preferring the undeclared party would punish the engineer who was right.
So this is an assumption, and the checker excuses only undeclared cameras, in shows that have a false pair within 1 ms and 40 ppm. That is about what the conductor accepts after ten seconds. We first tried 0.6 ms and 25 ppm, which covered only one of the two shows.

## Who reports

The conductor sees a nameless sample of at most 256 cameras a family, so each agent holds its own cameras against the published beat. The
conductor adds three flags for what no agent can see: the guess is in doubt, the followed camera is disputed, or too many free ones keep step.
One camera declared free-running cannot be contradicted. By our estimate one in 200 matches the beat by chance, so a large show would always have a false alarm.

## Joining other rates

A family with free cameras could move its tick only 0.5 ms, to keep four groups a period. That is too little for a twin at a distant site.
Of 1,900 fully declared venues, these were the ones that any variant failed on:

| Two declared ticks may move as far as their frames fit | Split | Five groups in a period |
| --- | --- | --- |
| Only if all the joined ticks could be one exposure | 1 | 0 |
| The same, and otherwise up to 1 ms | 1 | at least 1 |
| Always (kept) | 0 | 2 |

A split exposure is wrong in the picture, and a fifth group is not, so the declaration wins. Giving a shortened period three groups would
cure both, at the price of finding two more instants for each free frame. It was not built.

One venue fails under every rule: 240 fps cameras whose paths put them 2.5 ms apart, in a period of 4.2 ms. Two readings of the stamps fit about equally well.

## Undeclared shows

The guess spared any close pair from the house signal's judgement, in case it had a signal of its own. Such a pair can now be declared, so
that exemption went, and the show above holds. The rest of the guess stays, since undeclared shows need it.

The conformance part `handovers` with seed 12 split 265 exposures. The docs blamed the distant machine's small room. The record showed more:
a lone free-running 59.94 at that machine drew the 60s' ticks by up to 1.2 ms, just when changes of conductor had used that room. A sure beat now keeps 2 ms of its
room from one that may be chance, and those ticks moved 0.2 ms. The first form of this rule split 3 of 700 undeclared venues, against none before, since it
forgot that a party may already have moved to join another sure one.

That part then held once, and split 94 exposures on a saturated machine. All were in the 2 s between a fourth change of conductor and its branch, with the tick
unmoved: the distant clock's bound alone fills the window, which no declaration can mend. The conductor had taken every agent's bound for a node's.
The view now says how much allowance each family has room for, and a successor branches before it would use more.

That cured the gaps, and at first left long splits. In a branch's 2 s of notice, agents reported exposures by the old era, and the new conductor dropped them. One that lasted 7 s then never
corrected the beat. They now report by the new line. With nine handovers 8 s apart, seats 1.2 to 2 ms apart, and a 40 ms site that is even or uses 2.7 of its 3 ms, on 24 runs:

| | Runs with a split | With `unsynced` frames |
| --- | --- | --- |
| Before | 23 | 24 |
| Branch by the site's room | 10 | 3 |
| The same, less the 0.6 ms that a tick may be off | 12 | 3 |
| And the beat is corrected during branches (kept) | 7 | 2 |

The price is that a machine which is cut off meanwhile leaves in groups of its own, after fewer handovers than before.

## On seeds that nothing was tuned to

| `scripts/explore-venues 400 --seed 6300001 --declared` | Split | Five groups in a period |
| --- | --- | --- |
| `none` | 5 | 2 |
| `wrongly` | 3 | 0 |
| `all` | 1 | 0 |

The declared split is of 5 exposures, at a site that uses 2.7 of its 3 ms, while its clock was young and a node congested. A declared
tick now leans toward such a site, as a family that is alone in its show always did, which cured it. One of the `wrongly` venues holds undeclared. There, genlocked cameras that were declared free
left a distant undeclared party with no near member, and a tick that cannot move. Such cameras now count as undeclared members, if more of them keep step with the followed party than chance explains.
Letting them count wherever they keep step gave the beat to a chance party. A falsely declared camera could also bear itself out, with the track of its agent before a restart, so such a track has no word. `framealign sim --explore 2000 --seed 6100001` split nothing.

After an agent's restart, a family of one camera has a stale track and a young one. The party was centred on the stale one, and the young one was carried back 4 s without a rate:
0.7 ms off at 200 ppm, so the beat glided there and back (`restarted-camera-has-two-tracks.toml`). No camera was a member of that fit, and a settled beat now ignores such a fit.

## Conductors that change before the beats settle

We drew truthfully declared shows with a blackout and then a change of conductor every 3 to 10 s. Each conductor began to listen anew, so the beats stayed provisional. Each also put them in
another order, which decides whose tick twins take, and so changed the instants of frames that slow encoders still held. On 600 such shows:

| Way | Exposures that split with locked clocks |
| --- | --- |
| Before | 207, in 21 shows |
| A new conductor calls declared beats settled | On 1,000 shows, 9 split in place of 36, but by up to 404 exposures: a beat with no rate was frozen. |
| Nodes replay their last 7 s of samples to a new conductor | 4, in 1 show |
| And inherited declared beats keep their order (kept) | 0 |

Agents report to two nodes, so a survivor has every camera's samples, and no message changed.

## While a machine is cut off

A correction at 2 s of notice surely parts a cut-off machine from the rest. With a distant site, one came as soon as a tick was 0.5 ms off, since the site *might* err by its whole bound. And a family's doubt
rose at once when its near camera went missing, though the ticks had not moved. Of 200 shows with two machines cut off for a minute, these exposures left in two groups:

| Way | Exposures |
| --- | --- |
| Before | 16,817 |
| While someone is missing, go by the room that was measured | 6,222 |
| Raise the doubt only when ticks move | 14,110 |
| Both (kept) | 3,304 |

That first form cost a cloud dearly, where handovers need the same room: `sweeps/conductor-cuts-in-a-cloud.toml` failed 35 of 60 seeds in place of 25. The room now leaves out
the era's allowance. That sweep then held on 53 of 100 seeds, against 50 before either rule, and with the clock changes made meanwhile the figure above was 897.

The price: of 1,200 shows with a blackout and constant handovers, 6 split in place of 3. `TicksStayWhereACutOffMachineKnowsThem` keeps one case; 4 of 30 seeds of it still split, where 12 of 12 did.

## Splits that remain

Of 48,000 seeds of `sim --explore`, 11 split. All had undeclared or falsely declared cameras in the family: two or three genlocked ones among as many free-running ones, or a party that came back after over 70 s.
Truthfully declared cameras can still split in the first second of a rate that has no beat yet, and when a beat is corrected while their machine is away.
Where queues leave a clock over 2 ms unsure, a frame may not fit its tick. It then takes the nearest instant that does fit, since the other choices are a gap or a group that may be too wide.

`scripts/conformance clients --seed 59971` still splits about 40 exposures of a machine that is cut off, from soon after a spare takes over from another. Only two of every twelve ticks at 120 fps differ.
So we suspect a Sharing entry at short notice, which lets those ticks join another family's. We have not confirmed it.

## A loner that outvoted a pair

A camera's credence was its odds of following the house, over the best odds in its family. Against a house at 25 fps, a camera at 120 fps can match only one phase in 1.7 ms, and one at 30 fps one in 6.7 ms.
So a free-running 30 that matched by chance had better odds than a genlocked pair could reach, discredited it, and took its beat (`one-chance-match-outvotes-a-pair.toml`). A pair that meets the house now keeps its credence.

## A camera that bore itself out

The conductor knew a camera by its place in its agent's report. When the camera before it closed, it took that place and had two tracks in step, so a false declaration was believed and took the beat (`--edges`, seed 7000114).
We began a second rule to tell such tracks apart by their times, and dropped it. Reports now carry a hash of each camera's name.

## What no stamp can decide

Three cameras keep step, and so does a pair 3 ms earlier. The stamps are the same whichever party is on the house signal. The guess follows the three, and splits the pair if that is the genlocked one. Declarations serve either (`Twins` in tests/beat).
A wrong guess never widens a group. `check` says that undeclared cameras are kept together only by a guess, and fails where the stamps leave it in doubt. We did not make it fail every undeclared camera, which would fail most shows that work today.
