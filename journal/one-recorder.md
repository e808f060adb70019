# One recorder, and a copier for S3

## The problem

`record --to s3://` was a second recorder. It shared the class that decides when a recording starts and ends, but had its own place for the checkpoint, its own store of chunks, and no files. Meanwhile the folder's recorder had gained 16 commits of fixes that rest on the folder itself: its inode tells a copy from the original, its mount point tells an absent disk from an empty one, and its lock tells a rival. None of that means anything in a bucket.

Use from outside had found three more faults, all from making the recorder wait for the server:

| Trouble | What happened |
| --- | --- |
| The server answered 503 for 20 s | The recorder waited inside its checkpoint, so its links stood still. Status called it dead, and advised giving up its frames. |
| The server had no `If-None-Match` | It repeated a 501 for ever, and stored nothing. |
| One 503 while reading | A clip had 55 of 180 pictures, and exited with 0. |

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Give the bucket's recorder each of those fixes | Every later fix would be needed twice, and the server would still be on the path of a frame. |
| Tell users to run `aws s3 sync` | It copies in any order, so the root can name packs that have not come, and readers call those frames lost. |
| Queue each pack for upload as the writer makes it | The queue must be bounded and must survive a crash. The folder already is that queue. |
| **A thread that reads the folder as any reader would** | Chosen. It shares nothing with the recorder, so `archive --copy-to` is the same code with no recorder at all. |

The price is a local disk as large as the recording, and a copy that is a second or two behind. The nodes let go of a frame once the folder has it, so until it is copied the folder's disk has the only one.

## How the copy keeps its place

It keeps no file of its own. It writes in the writer's order: packs, their indexes, pages, and the root last. So the copy is a whole archive after every write, and its root says where to go on. It builds that root itself, 16 packs at a time. Copying the folder's root would have been less code, but then a backlog of hours would show nothing, and save no progress, until its last pack.

A test fails each write in turn, with and without a restart, and demands the same bytes in both stores afterwards.

A folder that was copied and then recorded on has its original's id. So before it goes on, the copier compares the table of the copy's last pack with its own. It looks before each new object, and uses `If-None-Match` only to settle a race, since some servers refuse that header and some ignore it. That costs one small read for each pack.

## Failed requests

The store itself repeats a request whose failure may pass, for 5 s, so every reader has that. A repeated conditional write can meet its own object, if only the answer was lost, so it compares the contents before it says that the name is taken.

Retries were not enough for `clip`. It passes over frames that are `unavailable`, as it must for a silent node. We first made it fail if its last cut listed such frames. But a reader forgets a refusal after a second and asks again, and frames that are being asked for are in no list. It now fails in either case.

## Amazon's files

inih reads them. Its lines end at 200 bytes by default, and a session token has thousands, so that limit is raised. It gives an indented line as another value of the key above, which is how the blocks of single services are told from the profile's own keys. A line that cannot be read, or a profile or `services` section that is missing, is an error. Any of them may have held an endpoint, and without that the show would be sent to Amazon.

## What the two recorders' features did to each other

Git showed none of these.

- **Recovery cut off a plain file's header**, taking it for an unfinished write. It now makes a file fragmented again before it reads its marks. A file that has ended is left plain, unless a bad copy has cut it short.
- **So would the last release, after a rollback.** It leaves alone a tail that has a body with no fragment's head, as another program's work. So a plain file ends with an empty body of 8 bytes.
- **A folder may be moved while it records.** The archive's writer went on numbering its packs in the new, empty folder, which then had no context and could not be read. It now begins a new archive.
- Both sides had fixed how a file recalls its time of day after a restart, with different meanings for one stored field. The released meaning stays.

## Not done

The copy uses one connection, and its speed has not been measured. Status and `finish` do not know how far behind it is.
