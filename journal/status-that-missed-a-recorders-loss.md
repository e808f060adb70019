# Status that missed a recorder's loss

Three verdicts passed while a recorder lost frames. Each looked at one moment of one process, where the fact was a change.

| What was seen | Cause | Cure |
| --- | --- | --- |
| `check` said ready with a recorder 34 s behind and losing ground | Nothing spoke until it was half of the history behind | `check` fails a recorder that is over 7 s behind and has read less than a second in each second. One that catches up passes. |
| A recorder resumed after the history had passed it, was told of 3,421 expired frames, and no event or alert said so | Only growth between two reports of one process counted, and these were in its first | The first report of a recorder under 10 s old is compared with zero. The alert reads the age of the latest such event, since a counter that is born high shows no `increase()`. |
| After a dismissal, further holes in a recording gave no warning | The dismissal was compared with the process's start | The recorder reports how long ago its holes last grew. |

For the last, a node could have noticed the growth itself. But a recorder moves its reports to another node after a failure, and that one would have had to guess.
Storing the dismissed count would have changed the logbook's format.

Two lines were also wrong in smaller ways. A router's delay was quoted without the 90 ms that its stream takes, so it named a figure that the user never set.
And sound that shared a word clock was told to declare itself genlocked, though it is `ingest` that declares all sound free-running, to keep it from leading a beat.
