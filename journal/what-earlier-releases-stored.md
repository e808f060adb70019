# What earlier releases stored

## The problem

The changelog says that what earlier builds stored opens whole. The tests showed much less.

| Test | What it had of earlier releases |
| --- | --- |
| `tests/released` | The encodings of e21027e4's formats, and four small files of that release. No ring, spool or key. |
| `tests/upgrade/from_release.py` | The real programs of e21027e4, by hand. Every process stops in good order, so no spool is used. |
| `tests/media` and `tests/operations` | One interrupted recording of 272142c, and keys that the test writes in that release's format |

Older releases had been tried [once, by hand](a-manual-for-a-crew.md#old-data), before protocol 3 and many appended fields.

## The options

| Option | Verdict |
| --- | --- |
| Commit each release's rings, spool and keys, and open them in CI | Not built. It would run in every CI, but a show's three rings are 900 MB before compression, the files carry dates and addresses, and the repository would hold private keys. |
| Write the old formats from a test | Not built. It would show only that we remember them rightly. |
| Run each release's own programs, and crash them | Chosen, as `tests/upgrade/stored_by_releases.py`. It needs five more builds, so CI does not run it. |

## The test

A release runs three nodes with keys, and one camera whose pictures carry their numbers. It revokes a key, stops an output that has a cursor, and has its recorder killed.
Some seconds later the nodes are killed, and 5 s after that the agent. So the recording's missing pictures are first only in the rings, and then only in the spool.

This build then takes the changelog's steps that apply: `key upgrade` before 19e255a8, and `finish --without` for the agent that could not say goodbye. It must then pass these checks.

- `record` goes on in the old folder, exits with 0, and has every picture that the encoder made, once, up to 3 s before the agent died.
- The cursor goes on with the runs, numbers, hashes and capture times that a second output of the old release had seen.
- A guest's key still works, and the revoked one does not.
- `finish` says safe.

## Results

Each ran against 4467e3fc, on two reserved cores of a shared machine, and took about 55 s.

| Release | Result |
| --- | --- |
| c8317ca, which has no spool | Passed |
| 32c2a7a, 272142c, 19e255a8 and e21027e4 | Passed |
| 272142c with its spool deleted, as a control | Failed, since the last pictures never came |
| 272142c with its rings deleted | Failed, since the recording had a hole |

The old releases were built without optimization and without their testbed, to save CPU. The last four then needed [a type renamed](bugs/two-types-had-one-name.md), which changes nothing that they store. The test's own builds are optimized.

Two things cost something, and both are on the safe side.

- In a run from 272142c, the resumed output named 186 frames `unsynced`, which is about what only the spool had. The recording has them.
- In that run `finish` waited for an output that had said goodbye just before the nodes died. The test now gives that output up.

It does not cover saved routes, a show file's recordings, sound, or the time of day of old frames.
