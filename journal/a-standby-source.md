# A standby source

## The problem

A camera had one encoder. A second machine that sent the same name was saved off air, and got the name only when the first agent had been silent for seconds. It never got it if only the encoder hung.
A broadcaster expects the picture back within a GOP.

## The options

Only the last was built.

| Who changes the source | What is wrong with it |
| --- | --- |
| Each output, by following both logs | Every output pulls two streams, or pays a fetch at the worst moment. Two outputs can choose differently, and every kind of output needs the logic. |
| The conductor | It is not on the frames' path, and an election would stop the change. |
| The stores, by renaming a run | Each store would choose its own keyframe, and a run's place in a log would no longer be fixed. |
| The standby's agent, on the stores' word | It can act only at its own keyframe, but no other place could show a picture sooner. |

A store says that the source on air is silent once it has paused 30 ms longer than it lately has. The standby takes the name at its next keyframe if no store that answers still hears the other. It waits for no grant, since a later tenure wins everywhere. To outputs this is a change of agent, which they already knew.
A needless change costs no picture, so the rule can be hasty. The displaced source stays on air up to the moment at which it hears of the change, and an output leaves it at the new keyframe.

In the simulator, with a GOP of 500 ms and a delay of 100 ms, the longest hole over an encoder's death and two machines' was 483 ms. With two stock ffmpeg encoders and that GOP, a router's reader saw the picture stand for 517 ms at an encoder's death and 400 ms at an agent's freeze, and lost no picture at an operator's word.

## Wrong guesses

- **A head start settles who goes first.** Two encoders that began together were both silent at first, and the standby won with its first keyframe. Asking for 500 ms of its own frames was not enough either, since a first source may hold its frames for 1.2 s to wait for a beat. It now needs 2 s of frames that are being saved, unless the other agent has gone. That also ended a change at every GOP while the cluster could save nothing.
- **Any keyframe will do.** A standby with a slower encoder took over at the end of every show, with pictures that the first had already sent. Stores now say how far the first got.
- **A complete output already ranks two sources.** It fixed a run's rank when it first saw it, which can be before its manifest says that it is off air. It then gave the standby's frames for the rest of the show. And a dead machine's open run went on outranking frames that came long after its last.
- **Overlaps are rare.** Of the first 120 explored shows, 35 failed. Most were a displaced source's backlog, which comes after outputs have moved on: it was called `late`, or not named at all if the subscription began after the change. Seven were the checker's, which did not know that a run can leave the air in the middle of a GOP.
- **Time rises along a camera's log.** A source that was cut off for minutes puts its backlog before its successor's runs. Repair looked for the first frame within the history, took all that followed for recent, and offered expired frames for ever, so `finish` never ended. A stopped recording's hold made the same search. Both now search each tenure.
- **A new tenure is a source with pictures.** A first source that restarted within a GOP got its name back 320 ms before its first frame, and the stores gave it the 500 ms that a new source has. The standby let a keyframe pass. Now only a frame, or a takeover at one, ends the silence.
- **Instants tell exposures apart.** Two agents can give one free-running exposure instants that are over half a period apart, so a change of source lost it or gave it twice. Outputs now compare capture times.

## When nodes fail too

A source that died with a rack was replaced half a second late, and the verdict said held, because any node's fault excused a standby. With that excuse gone, there were three causes. The first guess, that the dead nodes' last word held the standby up, was the least of them.

| Cause | Change | What it gained by itself |
| --- | --- | --- |
| The standby turned to a new store, which gave a source of unknown ways 500 ms and meanwhile said that it heard it | A store says nothing until it has heard a frame or the time is up | With the next change, the reported show's hole fell from 750 ms to 250, its GOP |
| A dead store had last said that it heard the source, and is found to be dark only after about 130 ms | Its word lapses once it has owed an answer for 60 ms, since before another store missed the frames | Without it, 1 of 10 seeds of `standby-takes-over-as-a-rack-fails` loses a keyframe |
| A store that stood in for another took its wait for the first frame to be the source's usual pause | A pause counts only between frames that follow each other | In `deaf-relay-returns`, five keyframes had passed |

We then drew 120 simulated shows of five cameras, with 3 to 9 nodes, GOPs of 250 ms to 1 s, and no or two B-frames. The source was killed, paused, cut off or lost power. In half of them a rack lost power too, from 800 ms before that to 50 ms after.

| The longest hole, beyond one GOP | Before | After |
| --- | --- | --- |
| 300 takeovers with no other fault | 83 ms | 83 ms |
| 300 with a rack's loss | 2,233 ms, and over 100 in 42 of 60 shows | 83 ms |

Eight real encoders that were killed at different points of a 1 s GOP froze for 133 to 1,000 ms. That was before these changes, on a shared machine, so [the cure of the last picture](bugs/a-dead-encoders-last-picture-held-up-its-standby.md) had already ended the missed keyframes that were reported there.

A store still takes a pause of its own network for the source's, so it is slow to miss the source for up to 2 s after a short cut. Counting only the encoder's pauses would cure that, but a lossy path would then change the source at every late packet. That was not tried.

## Not done

A live output drops the whole bundle that straddles a change, so up to a run of B-frames is skipped. A stream carries frames in decode order, and their reference would show an exposure twice.
A standby with a quicker encoder has already sent off air the pictures that die inside the first, and live outputs do not go back for them. With encoders of 24 and 214 ms and a GOP of one frame, the picture froze for 250 ms.

Nothing judges the picture, so a source that sends black stays on air. Neither does lateness count: a store does not know which delay matters.
