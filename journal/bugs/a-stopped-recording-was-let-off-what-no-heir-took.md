# A stopped recording was let off what no heir took

**Found by** a model that tested the operator's tools.

**How it showed.** A gateway was stopped, and started with a new `to` for only some of the cameras, or with `no_audio`. The other cameras, or the sound, of the time between were in no folder, and `finish` said safe.

**Cause.** Files that were whole when their gateway stopped passed for whole now. And debts do not tell sound from pictures, so an heir without sound seemed to have all.

**Fix.** A recording with heirs is let off only if they have every camera, with its sound. Otherwise its last run goes up to the present.

**Test.** `HeldShow.ACameraThatNoHeirTakesIsOwedTheTimeSinceItsGatewayStopped` and `SoIsSoundThatItsHeirDoesNotRecord`, and the tester's two scripts.

**Cost.** The old folder then also gets the time between of the cameras that an heir has, and is made again if it was archived after a crash.

**A regression, and what it leaves open.** At first the folder was made again after a clean stop too. On a second day with one camera fewer and the first day's disk taken away, the old recording then failed for ever, and the nodes kept the whole day for it. Asking the nodes whether it lacks anything would not help if the cameras start before the gateway. So a folder that was whole and has gone is let off, as before, and a dropped camera's time since the stop is then in no folder (`dropped_camera_of_an_archived_folder_loses_the_downtime`).
