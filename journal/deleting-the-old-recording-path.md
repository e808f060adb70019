# Deleting the old recording path

## The problem

Once recorders read the ledger, a second way of knowing about agents was left beside the catalog. Each store kept a roll of the agents that it had stopped hearing, by name, address and spool path.
It also kept each camera's earlier tenants and each agent's last word on what was unsaved, swapped them with its peers, and wrote them to disk.
Recorders no longer read any of it. Live outputs, the name lease, the public list of cameras and the multiview still did, so it could not simply be removed.

## What took its place

| User | Before | Now |
| --- | --- | --- |
| A live output, which must name runs that a cut-off machine may have begun | The length of a silence, less 4.5 s, until 5 s after the machine's return | That source's last watermark, until it is closed or a later watermark covers the silence |
| The name lease, to free a dead agent's names | Goodbyes, passed between stores or said by a successor that had read a note beside the spool | The catalog calls the source closed. An agent's instance is now its source's id. |
| `CameraList`, which is public | The roll | The same fields, from watermarks. A machine that any node hears is no longer silent at another. |
| The multiview's list of cameras | Links of its own to every node | The ledger reader |

Two other designs for live outputs were rejected without being built.

- **Each output follows the catalog.** 420 outputs would each get 600 watermarks a second, for a fact that changes only when a machine fails.
- **Always send the least watermark, silent or not.** That needs no notion of silence. But a watermark trails by over 3 s and an output by 1.4 s, so every output would end by naming runs that never existed.

One limit stays. The silence of a machine that was not a camera's last counts for 75 s, after which its clock could align no frame. Otherwise one dead machine would keep every dropped idle camera subscribed for good. It affects no recorder.

## The list of what was to go

| Item | Outcome |
| --- | --- |
| `agent_roll`, `tenant.h`, `outstanding.h`, `camera_directory`, `numbered_drafts`, the note beside the spool | Gone. The node's facts are still read past five of their fields. |
| `give_up_policy`, `store_poll`, `complete_schedule`, `decode_order`, `camera_scout`, `wind_down`, `trailing_readers.h` | Gone |
| `Presence` | 7 fields, from 15 |
| Stores', fetchers' and gateways' paths for complete readers, and appended fields between peers | Gone. The codec refuses to compile the latter. |
| `record`'s methods in `Output` | Gone. `add_camera_since` stays, for a replay that finds a track of sound late. |
| `kOwnMachineFirst`, `kRefusalIsFinal`, `kOnlyCopyWait`, `kSweepStep`, `kAbsenceWait`, the recorder's `kSilenceLimit`, `kWhileHistoryLasts`, `kLastStretch`, `kWaitForBacklog`, `kStartOnRepair`, `kMaxLag`, and those of the files above | Gone, with `kTellOutstanding`, `kLongestTrailing`, `kUnhurriedFetchTimeout` and `kLongestSharedTrail` |
| `kHeadStart` | Deleted, and put back. With full disks and a cut of 70 s against a history of 25, a backlog that is sent in order overwrites itself. A complete output then lacked 6,755 frames. It lacks 3,996 with the head start, and lacked 1,882 before it had a hold, which slows the backlog. It only orders the sending: what it skips stays in the spool, and goes last. |
| `kStreamEndsAfter`, `kEncoderGoneAfter` | One timer remains. It [gives up a camera's name](what-silence-ends.md), and the next run follows on with every frame. |
| `kEncoderAllowance`, `kQuietWait` | Kept by ordered outputs, as the error of a guessed time and the time to find a restarted node. They affect a gap's extent or reason, and nothing that is stored or recorded. |
| `kBacklogAge` | Kept. It chooses a frame's segment. A segment that a hold lacks is not reused while the ring can grow, whichever it is. |
| `kPromptCommit` | Deleted twice, and put back. It sends the rest of a long backlog to repair's segments, unless the disk is busy, so it too matters only once a disk is full. Before complete outputs had holds, they lost 3% to 12% of their frames in three scenarios without it. With holds they lost 18% and 3.5% in two, and in a third a frame was left with one copy. |
| `kLongestRewind` | Gone. A recording that had reached no node for over a day began 24 hours back, which did decide what it kept. If its machine's clock was far too early, it now takes the whole history. |
| `Overview::silent_recorders` | Gone. Only tests read it. |

## Lines and named durations

These count the `.cpp` and `.h` files of `src`, and `constexpr Duration k` in them.

| | At 272142c | With both paths, at ecb3f038 | After, at 997f62bd | With the later features, at afa22b1f |
| --- | --- | --- | --- | --- |
| All of `src` | 68,053 and 711 | 80,892 and 791 | 88,531 and 840 | 107,305 and 971 |
| `node/store` | 6,463 and 52 | 7,358 and 55 | 7,339 and 50 | 8,111 and 64 |
| `playout/barrier` and `output` | 6,879 and 109 | 5,654 and 95 | 6,320 and 97 | 6,949 and 97 |
| `playout/ledger`, `complete` and `copier`, `node/catalog`, `apps/verdicts` | 0 and 0 | 6,694 and 49 | 7,672 and 53 | 8,672 and 58 |
| `agent/uplink` | 4,125 and 46 | 5,205 and 54 | 5,499 and 53 | 5,793 and 57 |

The plan expected about 28 durations to go and the size to stay level. About that many went, but their replacements brought more, and racks, RTSP and the switchers' plugins were added meanwhile.
The new ones were listed and judged by name, value and comment, and none is unused. Those of the ledger are mostly intervals for polls, retries and reports, or margins on a time. The gain is in what a timer may decide, and not in their number.
The longest that an encoder buffers is still stated in several places, and so is the length of a bundle.

## Splitting what was left

`CameraRelease`, `Store`, `ReaderSession` and `Uplink` were each split by the state that a part owns. For `CameraRelease`, 64 simulated shows gave the same verdicts, figure for figure, before and after.
Its new assertion that each run's frames leave or are named once, in order, exempts a run that turns up after its successor, which is named whole.

`CameraMerge` was one class of 1,100 lines in two files. Its subscriptions, its runs, the choice of a source and the watermark now each have an owner. `CameraFileWriter` gave up its calendar, its waiting frames and its count of holes, and is one file in place of three.

## Wrong guesses

- Every appended field looked like a relic of old releases. The clock reply's last field is not: a probe that is 8 bytes shorter asks for a reply without it. With that field made plain, no clock ever locked.
- 12,360 spooled pictures seemed to be on no node. All were saved, but the ring's index had their off-air log's name where its description promises the camera's, so a program that read the ring missed them. The index now has the camera, and lists the off-air records at its end.
