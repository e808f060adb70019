# The reader misjudged what silent machines owed a recording

Models that reviewed the design and tested `record` found two cases.

**A silent spare did not count.** `record` exited with 0 while a spare that was cut off had its camera. The reader took a camera to be on any running machine that had ever had it. Now only a run that is open, or that passes the query's end, places it there.
So `record` by name now exits with 2 if the take is over and a machine that may begin that camera is silent.

**A dead machine's old take counted.** Once the rings had passed a recording's start, `finish` said that it lacked every frame of a take that had ended 20 s before that. The run was cut short, so its frames were dated up to its successor's start. Those that the last watermark counted are now dated by that watermark.
That alone left the script failing, since the successor counts a few more. The reader now also remembers which entries had already expired before its query began.

The last three tests of `tests/ledger/proof_test.cpp` show them. No format changed.
