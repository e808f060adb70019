# Lanes left a thin uplink idle

**Found by** `ThinUplink.WithRoomForOneCopyNoFrameIsLostAndTwoAreSentAgainLater`, once frames were spooled after 800 ms instead of 1 s.

**How it showed.** An uplink shrank to 38 Mbps for cameras of 32. Its three lanes carried only 30, so 120 ms of frames stood in the agent, and it left out a camera that fitted.

**Cause.** A lane's window is its share of a span of time, at its trains' rate. Busy lanes' trains mingle, and each read 15 to 20 Mbps. So the uplink was shared out twice.

**Fix.** While a lane meets no more queue than it may, its window rests on no less than what all of its agent's lanes have just delivered.

**Not built.** Using that rate whatever the queue, since a lane on a narrow path of its own would then queue for as long as the others are wide. And judging the shortage more kindly, which would have left the frames waiting.

**Still open.** The rate by which lanes reckon their common queue falls by only a tenth in 5 s, so it is of no use for minutes after a fast uplink has shrunk. The window alone holds them then.

**Cost.** A lane on a narrow path can overshoot until its smoothed round trip shows the queue.
