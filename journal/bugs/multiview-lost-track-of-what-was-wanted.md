# The multiview remembered the wrong thing

**A step that stuck.** Paused, Left and then Right at once, and Left again later, left a tile on "Catching up" for good. The decoder seeks a picture only once, so that one which the codec withholds cannot start a loop.
It forgot that seek only when the picture was shown, and here the picture came when nobody wanted it. Now it forgets as soon as another picture is wanted.

Our first test pressed more keys in between, which sought other pictures and so passed on the old code. The second showed the bug with live encoders, but only while decoding takes longer than a paint. So the one that was kept hands the decoder made-up frames.

**An old layout came back.** Any change to a window's layout made it the one that new windows start from, and placing a new camera counted as a change. Only an operator's changes count now.

Two more came from taking the stream of records for the whole truth. An encoder that dies in mid-bundle has already sent a later reference, so its absence was dated before its last frame. The page never flushed that decoder, and the wall waited for it.
And cluster time jumps by 10 s when all nodes restart, which a replay played as "No signal". The page is now told of each jump. It cannot simply leap at the jump's start, since cameras go on in the old era until they hear of the new one.
Three kills of ffmpeg in a browser did not show that wait on the build before, so its fix rests on reading, and on a test of the records.
