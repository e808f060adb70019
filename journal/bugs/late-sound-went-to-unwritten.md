# Late sound went to `unwritten`

**Found by** a model that tested recordings, with a spare encoder and cuts of both machines.

**How it showed.** 35 saved frames of sound were in `unwritten`, as `awaiting_keyframe`. A fresh recording had them all.

**Cause.** The copier gave sound to the reel of its pictures whenever that had no later sound. But the reel can have gone on into another file, as for a spare's other format, and a file takes nothing from before its start.

**Fix.** The copier asks the sink whether the reel has passed that frame. If so, the sound gets a file of its own, as the manual says.

**Test.** `TroubledDisk.SoundThatComesOnceASpareHasBegunAnotherFileGetsOneOfItsOwn`, with real files. The tester's run was seen once and has no script, so it is not certain that this was its only cause.

**A wrong guess.** The earlier test of this bug asked for late sound in its pictures' reel, after a spare's sound had gone there. That loses nothing, and cannot be had: when the spare's sound is written, nothing has listed the other. It is now `Copying.SoundThatComesAfterASparesGetsAReelOfItsOwn`.

**Cost.** A camera can have one more file, of sound alone.
