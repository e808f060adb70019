# A guest's show file replaced the show's

## Found by
A model that tested narrow keys and stated limits.

## How it showed
A guest's agent started with a newer file of its own. Status stopped missing two machines, and `finish` said safe though the recording had never run.

## Cause
Nodes and status kept only the file that was changed last, whatever its key.

## Fix
A node keeps one file for each set of key patterns. A newer file replaces another only if its keys cover that one's cameras, and otherwise both are expected. A file that nobody reports any more also lapses if another machine that had it has changed it. Otherwise a machine with a narrow key could never be taken out of a show.

## Test
The last two tests of `report_board_test.cpp`.

## Cost
A guest's own machines are expected for a day, or until a wider key reports a file. `NodeReport` and `ShowRoll` each gain a field.
