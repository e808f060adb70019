# Seats that pass on

## Problem

A seat passed on only when its holder was drained. That left three holes.

- A seat that died for good stayed dead. With nine nodes, two deaths a week apart could leave no conductor.
- Seats knew nothing of racks, so one rack could hold a majority.
- A seat that was drained with no node to take it still counted as *absent*. A blank disk votes only while every seat is present, so one more wiped disk left no conductor for ever, though every member was up.
  Exploring with recordings found this on three seeds.

## The danger

With seats a, b and c, suppose that the conductor a names d in place of a silent c, and b never hears of it. Then a and d are a majority, and so are b and c.

## Options

These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Name the heir of a silent seat at once | It gives the two majorities above. |
| Make the seat vacant, wait until a majority has that on disk, and then name the heir (kept, for a silent holder) | Every majority then includes a seat that refuses the old holder. It is the rule that already admits a blank disk, so it needs no new record. |
| The same, to move a working seat to another rack | For about half a second only two of three seats exist. If either dies then, there is no conductor until it returns. One failure must never do that. |
| A joint vote, in which old holder and heir must agree | Safe, with no such moment, but every count of votes has to know of it. |
| The charter asks the holder, which names the heir once it has that charter on disk (kept, for a working holder) | The holder can never vote again, even after a restart, and the seat always has one. |
| Leave a retired seat out of "every seat is present" | A seat that was cut off may not know that the vacancy was filled. With a wiped one it would make a second majority. |
| Leave it out only while the charter says that no node could fill it, and fill it only once a majority has a charter that says otherwise (kept) | A seat that believes the vacancy will stay is then right. |

A conductor that finds a vacancy declares it again before it fills it, since an earlier conductor may have named an heir that only a few nodes know of.

The wait of 30 s before a silent seat is taken decides nothing about safety. It only keeps a restart from moving seats.

## A choice with a cost

When a whole rack is gone, its seat goes to one of the two others, which then has a majority. That survives the loss of any further node, where keeping the dead seat would not.
But if that rack fails too, and only the first returns, the cluster needs `promote`. The seat moves back within 3 s of the first rack's return.

A retired node that is started again no longer has its vote at once. A conductor has to give it the seat, as to any other node.

Two cases stay beyond any rule. A seat that is restored from a backup has forgotten the vacancy, and is a majority with the old holder if both are cut off from the rest.
And once every disk is lost, nobody remembers that a seat was retired, so the cluster waits for it like a new one. Two more of the failing seeds seemed to be of that kind.
A test of twins now shows that the wait is right. Two blank seats have the same view and the same votes whether the third was retired, or is cut off and conducts with their two heirs. So status warns beforehand, while the settings name a retired seat.
Seed 308 had not failed for that wait at all. Its operator promoted a node within 3 s, and the checker then expected `finish` to know of an agent, since it counted the retired node's disk as one that was left.

## What the first version missed

- A seat could move to a distant node whose clock cannot lock.
- If a witness's disk was full, the old holder could not have its vacant seat back, though no heir had been named.
- Settings that named the heirs were recognised only if no seat had moved since they were edited. Now a running majority overrules settings that name only its members.

## Tests

`Seating.*` runs on 30 seeds each, and `BlankDisks.*` on 10. Their fixture checks throughout that no two nodes lead. Leaving out the wait for witnesses fails the tests of that wait, but the mix of random faults did not find the two conductors that it allows. The two scenarios `seat-is-*-beside-a-vacant-one` failed before.
