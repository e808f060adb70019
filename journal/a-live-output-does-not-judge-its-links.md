# A live output does not judge its links

## Problem

[Five rounds of rules](whose-fault-a-gap-is.md) had tried to prove that an output's own links were what kept its frames away, so that it could say `slow_output`.
Seven known issues were still about that choice, in both directions. Each new transport reopened it, since a wait toward two nodes looks the same whether the queue is at the output, at the nodes' end, on a site's line or inside a relay.

## Options

| Option | Result |
| --- | --- |
| Have nodes and relays say where each wait was | Not built. It adds fields and thresholds for a distinction that status already shows better, from both ends' figures. |
| Keep the proofs, and let the checker accept more | That leaves the false answers. |
| `slow_output` for whatever falls due while the program is stopped, with no word from a store | Not taken. It blames the output for frames that a stalled encoder never sent in time. |
| **`slow_output` only if a store had the frame in time, and it fell due while the program was not taking groups** | Chosen. Both are facts that one process knows. |

`OwnLinks` and its five thresholds are deleted, with "a running store went unheard", "full links", "a store had it just before it was due", "this encoder was slow, so its unseen frames are late" and "a store offers this run, so it was late".
A lapse remains, but only as a time in which the stores' silence proves nothing. It blames nobody.

An absence is measured on the machine's clock, from when a group is ready until the program has taken all that are. The old sign, a long step between two groups, was also given by a jump of the time.

## What went wrong on the way

| Symptom | Cause | Now |
| --- | --- | --- |
| An output that was paused for long said `missed` | A store sent its newest frames before the notice that the older ones had come in time. So did a relay. | That notice goes first. |
| The same across a jump of the time | Absences are instants, and were forgotten with their era | The last one is told again in the new era's time. |
| A client that resumed called timely frames `late` | A cursor holds no store's word, and the relay had forgotten | The cursor's lapse covers what had come in time, or had not been spoken of. |
| A late frame was `slow_output` behind a relay | The relay had asked the nodes about longer delays, and passed their word to every reader | It goes only to readers for which it is true. Dropping it before a reader's first credit broke two tests, so it waits for that. |
| A restart was blamed while no node had the time | An absence lasted until the first group, and took the instants of earlier eras | It ends 1.5 s after the start, and is of one era. |
| Tried: a resumed output takes all its unnamed frames for a lapse | A cut machine's frames became `missed` at each move between gateways: 99 `late` where a test wants over 200 | Taken back. |

## The checkers

They now call `slow_output` false unless the process was stopped, so four excuses are gone: a slowed link, a far output, a narrow node, and two nodes down. They no longer demand it of a cut or throttled output.
They still demand it for a frame that was saved in time and fell due in a pause or a restart, and `late` for one that left its encoder after it was due.

## Cost

A throttled or cut output says `missed`, and an engineer must look at status to see that its link is full.
A paused output says `missed` too where the first store that it hears never had the frames, or where a relay has forgotten them.
