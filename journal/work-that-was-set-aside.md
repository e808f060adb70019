# Work that was set aside

d6b07ca1 and 7e132232 added second networks, site relays, a datagram lane and an archive, with some bug fixes. Neither passed CI, and 19e255a8 had bugs that lost data, so those came first.
Commit c2175ba2 keeps their tree and their journal, and f57666db goes on from the tree of 19e255a8. To take the features up, start from `git diff 19e255a8 c2175ba2`.

| Option | Outcome |
| --- | --- |
| Go on from their tree | 1,271 files had changed, and every reproduced bug was of 19e255a8. Not done. |
| Port only their bug fixes | Chosen. Each has a `bug-*.md` here. |

Reading their journal missed several fixes. Running their scenarios found more: of the 66 that this tree lacked, 22 failed on it, and 22 need features that it does not have.
