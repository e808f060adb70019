# A cursor of 15 s ago expired after its recorder had caught up

A model that tested the libraries killed a recorder 12 s after it had resumed and caught up on 70 s. It had kept the rule of storing its cursor every 20 s, yet 24 s of frames were `expired` at its next start, on disks with room.

The hold followed what the output had handed over. The only margin was a quarter of a ring, which is 20 s of a program's time only at the show's pace.

The hold of an output that may resume now also says where it stood in each run 20 s of its own running time ago. Nodes keep from there, and `finish` still goes by what was handed over. An output that ends cleanly just after taking its cursor leaves that trail out.
A camera that is added just before a cursor or a goodbye is now in the hold too.

`tests/ledger/output_hold_test.cpp` tests both. Nodes keep up to 22 s more for each such output, and `HeldCamera` gained a field at its end.
