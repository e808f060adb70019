# A new folder repeated all since a machine went silent

**Found by** a model that tested the operator's tools.

**How it showed.** A gateway was restarted with a new `to` while one machine had long been silent. Every camera's new files began when that machine went silent. What the rings no longer had was called lost for good, though it was in the old folder.

**Cause.** A hold had one time up to which its files were whole, and any silent machine holds that back.

**Fix.** While a machine is silent, the hold also says how far the files reach without it. Heirs begin there. They then do not cover the old recording's debts, so that runs on until it has the backlog.

**Test.** `HeldShow.ASilentMachinesBacklogIsLeftToTheOldFolderSoThatTheNewOneRepeatsNothing`, and the tester's script.

**Also considered.** A time for each camera. A pattern also stands for cameras that only the silent machine knows, so it would need exceptions in every term.

**Cost.** One appended field. The gateway's downtime is in both folders.

**Still open.** If the old folder has gone, or is on another machine, some folder must begin at the silent machine's last word to get its backlog, and repeats the other cameras from there.

**A regression.** At first the backlog was left to the old folder even if its disk had gone, and then went nowhere. The gateway now looks for that folder first (`HeldShow.ButItGoesToTheNewOneIfTheOldHasGone`). One that is there but cannot be written keeps the backlog waiting on the nodes until it is mended.
