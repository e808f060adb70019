# An agent crashed as its camera left the air

**Found by** `framealign sim --explore 1 --sites --standbys --seed 3022`.

**Cause.** Frames that wait for a distant machine's clock are drafted in the spool, with their numbers in the open run. Every other end of a run waits for those, or withdraws them. A standby's takeover ended the run at once, so the frames were written in the next run, and their drafts were not found.

**Fix.** A run that ends withdraws its drafts, and the frames are drafted again in the next. The test is `source-leaves-the-air-with-drafted-frames.toml`.

**Cost.** One line. Those frames are in memory alone until the next write of the spool.
