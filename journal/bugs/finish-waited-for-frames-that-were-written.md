# `finish` waited for frames that were written

## Found by
Three seeds of `sim --explore 1 --recordings --show-file`. Each ended with a false lack, and needed `--without`. Logging each version of each hold showed the first two.

| Seed | Cause | Fix | Scenario |
| --- | --- | --- | --- |
| 97500473 | A used folder leaves the time that it has passed over in another hold. That was never released, since the folder's own hold spanned the time too. | The folder keeps what it has passed over, and its hold leaves that out. The nodes then release the other once some recording has written its time. | `show-adds-a-camera-whose-past-another-folder-writes` |
| 120900004 | A hold with no folder asked for sound, and the only files of its 0.3 s were recorded without. No camera had any. | Sound counts only if one of its cameras has some, or a machine has yet to say. | `show-leaves-a-moment-to-a-recording-with-no-sound` |
| 110900456 | A dead agent and its successor both list a run. One era ended at 11.9 s or at 28.6 s, by whose manifest a process had read first. So the nodes kept the run for a recording which saw that it was too early. | The catalog keeps a run's listings in the order of their sources. | `show-begins-a-folder-just-after-a-run-that-two-agents-list` |

The first fix had a bug, which 80 new seeds showed. If that time was already written, a node released the hold before it was on disk. The recorder spoke again each time, and never began. It now gives way to any later word: `show-passes-over-a-moment-that-is-already-written`.

## Wrong guesses
The third first looked like two estimates of a jump that differ, for which the recorder would have settled runs within some margin. Printing both sides showed the same jump, and different eras.

## What was turned down
- A used folder could simply not take on what it has passed over. But a camera whose files have not begun can still be written, and those frames would then be in no folder.
- A replaced recording could stop waiting for a dead machine's last frames while one node is silent, since each acknowledged frame had two copies. That would end 4 of the 7 open holds that we traced. But if the node returned with more, no recorder would be left to write them. Retiring the node ends the wait.

## Where a pattern spans it
A pattern cannot leave out one camera. So at first, a passed-over hold that the folder's own pattern spanned was marked never to be released.
Now the folder's hold spells the pattern out for that time, once it is written: it names each camera that it has, but for the one passed over. Until then it does not say that its files reach that far. The mark is gone. `Copying.APatternClaimsNothingOfACameraThatItsFolderHasPassedOver` tests it, since the simulator's edits never turn names into a pattern.

A node could have skipped the folder's hold instead, since the other's id follows from it. But a renamed recording has a new id and the same claim, which would have given a false "safe".

## Two gateways end one hold
In seed 141000044 a recording moves to a machine that never reads that file, and then leaves the show. Both gateways ended its hold with no folder at once. The far one dated the edit 40 ms earlier, and ended its own folder then, but the other's word won. So 40 ms were owed to nobody's folder, the hold was never released, and `finish` said that all its 633 frames were lacking.
The first gateway to read such an edit has always ended that hold. Now the earlier reading also wins when both speak at once. It cuts only debts that had begun by then, and only if the name has left the show, since later ones are of an edit that it has not read. The scenario is `show-ends-a-moved-recording-at-two-gateways-at-once`.
