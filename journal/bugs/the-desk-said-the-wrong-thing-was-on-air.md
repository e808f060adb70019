# The desk said that the wrong thing was on air, and lost edits

A model worked the desk in Chromium, as one of several operators. Its faults had four causes.

## The desk remembered its own orders, and never looked at the channel
The lamp stayed red after a colleague had taken the channel. And any refusal let go of the channel, so the wall showed a green LIVE while readers had a paused picture.

Comparing the channel's camera and state with the wall's would miss a colleague's replay of the same camera. So the router says it: a channel's `revision` changes with each order, and begins at random. The lamp goes out once that is not the revision of the desk's last order. A refusal now turns it amber, and keeps the channel. Any replay that the wall is not leading has a red button to end it. Plain `End` does not, since an operator who is only browsing would cut a colleague's replay.

A live channel whose camera is dead, and an item that is left out, are now in the channel's `problem`.

## The lists were drawn anew at every change
A click was lost if a rename redrew its row between press and release, and a new mark could slide under the pointer. Rows are now kept and updated in place, and do not move for 3 s after the pointer has moved over their list. The test of that still failed: the press also cleared a message above the lists, which moved them by a line. Messages now have a fixed height.

## An edit sent back a whole playlist, from a copy up to a second old
The desk now reads it afresh, and sends its `revision` with the edit. Two multiviews that change one playlist within the nodes' round trip could still lose an edit, until [edits took turns](../edits-take-turns.md).

## Pools had no shares
One key could take all marks, clips or downloads. A flat half would let two guests take everything, so a key may hold only as many as it leaves free: a half for the first, a quarter for the next. An admin has no share, nor has a cluster without keys.

## Beside these
A replay tagged every angle with the first one's colours. libswscale converts matrices, but neither primaries nor HDR, so the encoder is opened anew whenever a picture's looks differ. That costs an IDR frame at such a cut.

The tests are `test_replay_desk_shared.py`, `Shares.*`, `Api.*` and `HighDefinitionChannel.EachAngleKeepsItsOwnColours`. The cost is four bytes in a channel's state, and one duration in the page.
