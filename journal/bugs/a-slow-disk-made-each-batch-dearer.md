# A slow disk made each batch dearer

A ring's queue was one vector. Each batch took entries from its front, and so moved all that waited behind them. While the disk kept up, nothing waited.
Once it fell behind a flood of small frames, that moving took 18% of the loop, just when live frames needed it most.

The queue is now a list of chunks, and a batch leaves in whole ones. `tests/flood` showed it, on a disk that other work was slowing. [What a frame costs](../a-frames-cost.md) has the figures.
