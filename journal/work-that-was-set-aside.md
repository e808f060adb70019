# Work that was set aside

d6b07ca1 and 7e132232 added second networks, site relays, a datagram lane and an archive, with some bug fixes. Neither passed CI, and 19e255a8 had bugs that lost data, so those came first.
Commit c2175ba2 keeps their tree and their journal, and f57666db goes on from the tree of 19e255a8.

| Option | Outcome |
| --- | --- |
| Go on from their tree | 1,271 files had changed, and every reproduced bug was of 19e255a8. Not done. |
| Port only their bug fixes | Chosen. Each has a note in [bugs](bugs). |

Reading their journal missed several fixes. Running their scenarios found more: of the 66 that this tree lacked, 22 failed on it, and 22 need features that it does not have.

## Bringing it back

By e21027e4 the released line had about 200 fixes that c2175ba2 lacked.

| Option | Outcome |
| --- | --- |
| Port one feature at a time | c2175ba2 is one commit, and about 95 of its files serve several features. Not tried. |
| Redo the fixes on c2175ba2 | The released formats would have had to be put back by hand. Not tried. |
| Revert f57666db, commit the conflicts, and resolve them by folder | Chosen. Git stopped at 172 paths. |

Headers were resolved first, and the formats before anything was compiled. [Protocol 3](protocol-3.md), [one recorder](one-recorder.md) and [the checker's excuses](the-checkers-excuses.md) have the decisions.

**A wrong guess.** We expected the conflicts to be the work. At the first link, 546 of 550 scenarios passed, and soon all but three of 5,633 tests in virtual time.
The time went to compiling, since each change to a header of `base` costs every checkout a whole build of about 6,000 CPU-seconds. In a sample of 30 files that took 162 s, `-O1 -g0` took 138, and a precompiled header with it 122. Parsing and templates alone took 105, so we kept the real flags, whose cache also serves CI.

**What git did not show** did the harm. Twelve messages of one side were malformed to the other. A line that both sides had added, `in_reserve = std::move(...)`, came twice, and the second emptied the first.
Two of us then each deleted one copy, and each put one back. One scenario caught all three wrong counts.

**How we checked that nothing was lost.** A model that wrote none of it listed each test of either side that the result lacked, each limit that had become looser, and each released line that was no longer in the source.
It found no lost fix, but did not trace every missing line. It objected to ten changes of tests, six of which nobody had declared, and most of those came silently from c2175ba2. Restoring them showed two more bugs, which are in the known issues.
