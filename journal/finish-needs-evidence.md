# `finish` needs evidence

## The problem

`finish` said safe when status remembered nothing bad. Its memory was made for a page: rosters that drop a silent output after 10 minutes, logbooks that are merged by who watched last, and a show file's roll that lapses.
So forgetting gave a yes. Three known issues had that cause:

- A recorder lost power with two nodes, and the third stayed up for over 10 minutes.
- A gateway was stopped in mid-show, and then an agent and the nodes restarted.
- A recording could not make its folder. Mended after the show, it began at the present, and had passed the show's end with no picture.

## What was chosen

`judge_finish` is a function of the catalog and of the nodes' latest reports. It has no memory. `FinishInquiry` gathers those from every member, with no I/O of its own, so the simulator runs it.

| It needs | From |
| --- | --- |
| Each source is closed, or is heard with nothing unsaved, and has listed all that was captured before `finish` began | Manifests and watermarks |
| Each hold has kept every listed frame of its cameras and its span | The hold |
| No node keeps anything more for a hold | The nodes. A dead source's last frames, and those of earlier releases, are in no manifest. |
| Every frame has two copies, by a count from after all the above | The nodes |
| Fewer than two nodes are silent | Frames, manifests and holds all have two copies |

A gateway registers an `expected` hold for each recording of its show file. Such holds take odd versions and recorders take even ones, so a recorder that speaks at the same moment wins, and the two need no lock.
We had planned to hold the command back until the hold was stored. That would have lost the start of a recording whose gateway came up before the nodes and then crashed, which the recorder's own folder keeps.

`--without` writes a closure that names a hold's version, and not a new version of the hold. So each record still has one author, and the recorder's next word overrules the operator's.
Closures are sent only with a final verdict. An early answer from one node that is cut off makes a healthy machine look silent.

## Wrong guesses

- "A source with an open run is capturing." An `ingest` that listens on UDP keeps its run open after the encoder stops. So the test is whether its count of entries still grows.
- "Any lost frame fails the verdict." Giving up a dead machine turns its unsaved frames into lost ones, so `--without` could never have ended in safe. Those are printed, and count as accepted.
- "A run is owed if its possible times overlap the hold's." A dead source's run may have lasted until its successor began, so one that had died before the recording was awaited for ever.
  We first had the verdict excuse such a run if the recorder had not mentioned it, which could hide a backlog that was overwritten. Now the recorder lists the runs that it passes over.
- "A silent recorder is always awaited." One that has every listed frame lacks nothing, and no longer holds anyone up.

## What still comes from status

Running agents and gateways report which machines their show file has. `finish` waits for any that has not run its part. That memory can only add to what is awaited. `--show FILE` asks the same of the file itself.

A library's complete output has no hold yet, so `finish` knows of it only from that memory too, and the first of the three issues stays open for it.

## What it costs

A watermark trails the present by 3 to 4 s, so `finish` takes about that much longer. A hold that nobody closes is awaited for ever.

## Frames that leave no trace

An agent counts its frames to the nodes once a second. If it dies within that second, and both disks that had its last frames then go back to before them, nothing that remains knows of those frames.
A show in which the agent died a moment sooner, and the same nodes merely restarted, leaves the same disks and the same manifests. `finish` says safe in both, and `gaps.csv` has a `source_ended` row of unknown length in both.
The plain rule called that unsafe, though it excuses two lost disks. It now allows it, only for that last second.

Giving up a machine also excused every `lost` frame of its runs, though two lost disks had taken some that it had long since saved. Only those that its last watermark did not call saved now go with it.
