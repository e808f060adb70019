# `finish` awaited a pattern that had been split

**Found by** a model that read the gateway's code.

**How it showed.** A recording of `cam*` never began, and was replaced by one of `cam0*` and `cam1*` under another name. That had every frame, but `finish` awaited the old one.

**Cause.** Narrower patterns never surely cover a wider one, and the old hold left out only cameras that an heir had by name.

**Fix.** It also leaves out each of the show file's cameras that its heirs have taken on.

**Test.** `HeldShow.ButNotTheShowsCamerasThatNarrowerPatternsTakeOn`.

**Cost.** None. A camera that is not in the show file is still owed to the old hold.
