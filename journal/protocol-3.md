# Protocol 3

**Problem.** The lane, standbys, relays, the archive and the rest were written beside a line of fixes that became release e21027e4. Both had changed messages and files, and git showed conflicts in only seven structs.
Twelve messages that the release encoded were malformed to the new decoder, since their new fields lacked `kMayEnd`. Worse were those that decoded: `Hello::resumable` had become `wants_lane`, type 7 had another meaning, and a bool in `SenderFigures` had become 8 bytes.
A saved plan of two tasks did not decode, since `Task` had grown inside a packed list, and a gateway would have forgotten its unfinished takes in silence.
The one test of upgrades ran this build against a relinked copy of itself, so it could see none of this.

## The rule

The release's fields and numbers stay as they are. New fields follow `kMayEnd`, and default to "unknown". Two defaults did not:

- `Build` defaulted to the *reader's* release, so an old node would have passed for an upgraded one, and `upgrade --commit` would have gone ahead. Senders now fill it in.
- A send stamp of 0 was a time. It is now `kNoStamp`, and a real one skips that value.

What the release would hang up on is a `Feature` of protocol 3: `stand_by`, relayed subscriptions, three message types, and following new kinds of catalog record.

## When a link may use it

| Option | Outcome |
| --- | --- |
| A node offers no more than the charter's version, as [first designed](upgrading-on-air.md) | A link keeps its version for life. So after the commit, standbys would not work until each agent reconnected, and in a new cluster any link that beat the first charter would stay at 2. |
| The same, and nodes close their older links at the commit | Every link of a live show would break in one moment. |
| A second Welcome on a living link | Each session would need a state for the change. |
| **A link speaks the newest that both ends do. Only what is stored waits for the commit.** | Chosen. A message is gone once it is read, so it cannot spoil a rollback. It also deleted an argument. |

The first design feared that upgraded nodes would store what an old one cannot read. But catalog records of unknown kinds are kept and passed on, and the known ones can grow.

## What had to wait for the commit

I first thought that nothing did. The real programs showed otherwise, twice, with one feature: a finished recording's files become plain MP4s.

1. The release, asked to go on in that folder, took the file's only header for an unfinished write and cut it off. Nothing played. The header is now followed by an empty `mdat`, which that recorder takes for another program's work and leaves alone.
2. It then began a new part, at the next keyframe. Four rollbacks lacked 1, 21, 21 and 25 pictures of a GOP of 30, each listed in `gaps.csv`.

So `record` leaves its files fragmented until the commit. It must be told of that:

| Carrier | Why not |
| --- | --- |
| The Welcome | Stale for a recorder that runs through the commit, or that connects before a new cluster has a charter |
| The View | It is passed on only when its version rises, and through old nodes that drop the field. |
| **Each receipt of its hold** | Chosen. The recorder awaits one just before it closes its files. It cost 9 lines. |

A show's recording is made plain only when it is retired, and a paused one never was, so those needed nothing.

## Tests

| Option | Outcome |
| --- | --- |
| Sizes of packed structs, as before | It covers 6 structs, and cannot see two fields change places. |
| Samples filled in by hand | About 100 formats and 3,000 values. A field that is forgotten is not covered. |
| Fill by position, and compare bytes | It passes `wants_lane` in the place of `resumable`. |
| **Fill and compare by each field's name** | Chosen. The test redefines `FRAMEALIGN_FIELDS` to keep the names, so the product pays nothing. |

The same source, compiled against the release, wrote `formats.txt`: each format's bytes, and the steps that decode them. CI decodes the bytes, and walks what is sent now along those steps with every new field set.
Once, the release's own decoder read this build's samples, and gave back its own file byte for byte. The test takes 0.1 s to run, but a minute to compile, so it is not optimized.

`tests/upgrade/from_release.py` needs a second build, so it is run by hand. It upgrades a show of the release's programs, rolls it back and upgrades it again, with old and new agents, inputs and outputs side by side throughout.
The release's nodes mirror a hot camera to others, and ours pull it, so one case runs 26 outputs of both releases on a camera of 48 Mbps through each mix of nodes.
Five planted changes (a missing `kMayEnd`, two fields swapped, `wants_lane` for `resumable`, and a field added to `Member` and to `Task` in files) each failed it by name.

## Why the test of upgrades once failed in CI

That run's log is gone, so this is not proven. The test passed 28 times of 28 here, five at once on four cores of a crowded machine, and the archive's test that failed beside it 18 of 18. Two provoked conditions do fail it every time:

| Condition | What happens |
| --- | --- |
| The restarted agent comes 2 s later | It cannot vouch for the oldest frames that were kept for it, so 60 are `unsynced`. They are saved, as the manual says, but the test looks for them in groups. |
| Every process stops for 300 ms | The live outputs give about 15 frames up as `slow_output`. At their delay of 1,400 ms a frame has only 100 ms left to be live. |

Four unrelated tests failed in that same run, which suggests a stall of the whole machine. Real-time tests now have cores of their own. The test is unchanged.
