# A take that turned up after many later ones was not kept

**Found by** a model that read the complete output's code.

**How it showed.** In virtual time: a machine that no node knew brought a take after 47 later ones, while a complete output was away. The nodes overwrote it, and `finish` did not wait.

**Cause.** An output remembers its last 32 runs of a camera, and its hold's start moves on past the others. Its cursor has a floor for each machine, which tells a late run from a forgotten one, but the hold did not.

**Fix.** The hold carries those floors. Nodes and `finish` apply the output's own rule to them.

**Test.** `Forgetting.TheNodesKeepSuchATakeForARecorderThatIsAway` and `Finish.AnOutputThatHasForgottenLaterTakesIsStillOwedThatOfAnotherMachine`.

**Cost.** Each camera of a hold has two appended fields. Nodes of an earlier release ignore them.

## From a second spool

A take from a second spool under the same machine's name was still taken for forgotten, and skipped by complete outputs.

**Tried:** a floor for each agent process in place of each machine. That test then passes, but two worse things fail. An output that resumes from a stored cursor gave 690 frames a second time, since its floors no longer matched. And after 100 restarts of one agent the floors were used up, so a take of an unknown machine was skipped, which works today. A floor for each tenure has the same limit sooner, since each take has its own.

**Fix.** Each run says which spool file it began on, and floors go by that, or by the name where either is unknown. A copy of a spool is another spool. The id is the run's and not the manifest's, since a successor on a copy lists its predecessor's runs again. Past 65 floors, the oldest of one machine are merged first, so only its oldest takes are in doubt.

**Test.** `Forgetting.ATakeFromAnotherSpool…` and `Floors.*`.
