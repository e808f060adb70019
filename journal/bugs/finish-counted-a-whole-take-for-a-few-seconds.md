# `finish` counted a whole take for a few seconds

**Found by** a model that tested the operator's tools.

**How it showed.** A recording that could not begin was removed after 4 s. `finish` said that it lacked every frame of its camera's take.

**Cause.** Manifests date only a run's ends. Which frames lie within a recording is known only to a recorder that has read the run, and here none had.

**Fix.** For such a run, `finish` counts the share of its time that the recording covers, and says "about". It never rounds to nothing, so no verdict changes.

**Test.** `Finish.ARecordingThatNeverReadATakeLacksOnlyItsOwnPartOfIt`. The tester's script now prints "about 103 frames" for 4 s at 30 fps.

**Also considered.** The nodes' own counts. Each has only its share of the cameras, and nothing of what it has overwritten.

**Cost.** The figure is rough for a take with stills.
