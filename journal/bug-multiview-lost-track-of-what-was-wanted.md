# The multiview remembered the wrong thing

**A step that stuck.** Paused, Left and then Right at once, and Left again later, left a tile on "Catching up" for good. The decoder seeks a picture only once, so that one which the codec withholds cannot start a loop.
It forgot that seek only when the picture was shown, and here the picture came when nobody wanted it. Now it forgets as soon as another picture is wanted.

Our first test pressed more keys in between, which sought other pictures and so passed on the old code. The second showed the bug with live encoders, but only while decoding takes longer than a paint. So the one that was kept hands the decoder made-up frames.

**An old layout came back.** Any change to a window's layout made it the one that new windows start from, and placing a new camera counted as a change. Only an operator's changes count now.
