# Untraced seeds of the last sweep

We fixed none of these, and traced none to its cause. Each is [a known issue](../../docs/known-issues.md). We also ran each drawn show with the build of 8c57bc14, to see whether it was new.

| `sim --explore 1` with | What showed | With 8c57bc14 | What we know |
| --- | --- | --- | --- |
| `--blackouts --seed 150200109` | One late frame is `missed` | That seed passes, but 2 of the show's first 40 fail so, against 3 now | It comes as its machine returns, two eras on. `missed` blames nobody, so it says too little but nothing false |
| `--networks --seed 150400281` | Three late frames have no mark | The same | They fall due just as the output's one-way cut of 0.4 s ends |
| `--buildings --standbys --seed 151400317` | Fifteen late frames have no mark | The same | They are a standby's first, just after a building's loss |
| `--standbys --seed 150600340`, and `--blackouts --seed 150200576` | Good frames are `unsynced` | The same | They are from just before a new era, which ends a long lack of a conductor |
| `--seed 150000412` | Frames are `shed` with room on every link | The same | They fell due at the end of a client's pause of 51 s, which began in a real shortage |
| `--paths --seed 150500504` | A distant machine's frames are `unsynced` | That seed passes, but 11 of the show's first 50 fail, against 12 now | Its agent does say that its clock cannot be vouched for, so the reason may be true and the lock too slow |
| `--blackouts --seed 150200515` | Frames are `unsynced`, and pictures freeze for 9.6 s | That seed stays stuck. All of the show's first 50 fail with both builds | The cluster has forgotten its time, as in `output_ahead_of_a_forgetful_cluster`, but no output is away |
