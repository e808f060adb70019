# One lagging path was taken for a shortage

**Found by** `framealign sim --explore 1 --seed 270`, after a change to agents moved its timing.

**How it showed.** One node's link was throttled to 0.5 Mbps again and again. A live output shed a camera, though its own link had room, and the picture froze for up to 3.6 s. That was in 4 of 40 seeds of the shrunk show, and in none before links had lanes.

**Cause.** An output does not shed if only one of its paths is bad, but it knew a bad path only by its losses. The lane on that path lost no packets. Its words came 500 ms late, while the other two links had no queue at all.

**Fix.** A lane that still flows, and lags by over 200 ms, is a bad path too. None of 80 seeds then failed. The test is `one-lagging-path-is-no-shortage.toml`.

**Cost.** One condition. No scenario or exploration of CI changed its verdict.
