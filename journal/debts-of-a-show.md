# What a show's recordings are owed

## The problem

A show file can rename, move, split, merge and resume a recording. The gateway worked out who inherited what, and about nine known issues were edits that it got wrong. They had three causes.

- **Only a recorder could end its hold**, by writing to its folder. So a full, read-only or missing disk left the hold open, and the nodes kept the rest of the show for it.
- **One time stood for all cameras.** Beside a silent machine, a new folder either repeated every camera from when that went silent, or left the backlog to the old folder.
- **The gateway guessed** from whether the folder was there, and whether its recorder had exited with 0. Four kinds of last run, four kinds of heir and two hidden flags carried those guesses.

## Options

| Option | Why not |
| --- | --- |
| Inherit nothing: the old folder is owed everything up to the edit | It deletes most. But a second day's first minutes would go to the first day's disk, and a full disk could not be mended by a new `to`. |
| The new folder skips the old one's `kept` ranges | A file begins at a keyframe, and only a time finds one. Ranges would also have to travel through every later edit. |
| The gateway follows the catalog, and finds ended holds there | It needs no memory of former recordings. But an output's key may not read other holds, and that limit is worth keeping. |
| Take the file's modification time for the edit's | `cp -p` and a wrong clock make that a guess. |
| **The gateway amends holds, from facts** | Chosen |

## The design

A debt is some cameras, one folder and one span. `ShowHolds` reads the holds, takes one step and reads again, so the holds are the only record.

1. A recording is owed its cameras from the edit. One that has yet to start is also owed what a former recording's files lack of them, unless that one's recorder is running well.
2. A former recording is owed nothing after the edit, and nothing that another's hold has been read to owe.

| Fact | Who says it |
| --- | --- |
| What the files lack: all since one time, and a list of exceptions by machine or camera (`Hold::behind`) | The recorder |
| Whether that recorder runs | The supervisor |
| Whether an ended hold lacks any frame (`Arrears`) | The nodes, by the rule of `finish` |
| That the show was whole at some time (the seal) | `finish` |

An amendment keeps the recorder's progress, so its losses are still named. It has the state `expected` where a recorder must act, since that gives way to the recorder's own word. A recorder learns its last run's terms from that word, and needs no flag.

A recording that moves to another machine is held under its name alone, until some gateway with that name takes it on. Before, the old gateway registered the new machine's folder, which nobody withdrew if the `to` was corrected first.

## The seal

A gateway that starts with a changed file cannot tell when the change was made. A break in the show and a second day give it the same holds, and it used to tell them apart by a missing folder. Now a safe `finish` stores its time. A recording that has left the file ends there, unless it has recorded or been failing since.

Only an admin's key stores a seal, since it ends debts. Without one, the old folder is owed its cameras up to the edit, which loses nothing.

The seal also ends a goodbye. The first plan ended only goodbyes from before the seal. But operators stop their agents just after `finish`, so that missed the usual case. A goodbye now lapses if its agent captured nothing after the seal, and stopped within five minutes of it.

## Wrong guesses

- The exceptions were first a list of machines. A screen's still would then have had the new folder repeat every other camera of its machine.
- A retired machine was first to be known by other machines' takes going on after its goodbye. Agents that are stopped one by one look the same, so the agent says it in its manifest. That alone was a false "safe" too, as a model's review found: the machine may have been given cameras again, and have booted cut off. So it also takes an operator's word, and counts only while other cameras are on.
- The hold under a name alone first let the old folder off. Two gateways that reload together can miss each other's word, and its past then had no folder. It now lets nobody off.
- A recording that never began first got no last run, as before. Its debts then had no folder, and a second restart forgot it. Seeds 23, 112, 116 and 200 of `sim --explore N --recordings --show-file` showed that.
- A pattern that an edit ended still counted as covering the names that replaced it (seed 2). That was a silent loss.
- A recording that was merged into another machine's ended at once, though that one's gateway was stopped (seed 1002). It now goes on until the other's hold has its cameras.

## Cost

- A recorder of a show now waits for enough nodes to tell it its hold, also when it only restarts.
- A removed recording whose folder has gone makes it again, where it used to wait for it.
- `finish` waits for an encoder that has died behind UDP or RTP, until its camera is off.
- The code grew from 496 lines to 843: the guesses went, but `HoldReader` and the nodes' answer came. No hold state was added.

## What is left

Of 500 further shows with edits, 3 left frames in no folder and 8 did not let `finish` pass or kept a hold. The old design failed 25 of 300.
One of the three had a false "safe". The holds are meant to be the only record, but a `Wish` lives only in the gateway's memory until some node has stored it. A gateway that restarts while it is cut off forgets when the edit was.

Later, [wishes were put on disk](bugs/a-restarted-gateway-forgot-an-edit.md), [a sound recorder came to offer its past too](bugs/last-seconds-of-replaced-recordings.md), and [`finish` stopped remembering retired machines](bugs/finish-said-safe-for-machines-out-of-sight.md).
