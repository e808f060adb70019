# A recording that was renamed at an upgrade lost its downtime

**Found by** a model that tested the operator's tools.

**How it showed.** While a gateway of 19e255a8 was stopped for the upgrade, its recording was renamed and its folder emptied. The time between was in no folder, and `finish` said safe.

**Cause.** That release's hold does not say where its files stop, so its own last run is meant to fetch the downtime. But the folder was now the new name's, so that run only released the hold.

**Fix.** An heir in the same folder inherits from where the nodes say that the hold lacks frames.

**Test.** `HeldShow.SoIsOneThatIsRenamedMeanwhile`, and the tester's script with that release's program.

**Cost.** None.
