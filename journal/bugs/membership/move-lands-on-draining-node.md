# A drain never ended if a group was just moving to its node

**Found by** a maintainer, in the simulator: seed 27015458 at 1762d9c.

**How it showed.** A move had chosen an edge, and the edge was drained before the move committed. The group then went idle with a seat there. The drain waited for ever, and the regionals stayed under strength.

**Cause.** A drain has each node search its seats once, and again only if it has found any to repair. A learner isn't in the config, so every search found nothing. Births of minted names had the same race, and a check of their own.

**Fix.** That check now follows every change of seats: once the directory has the new config, the owner searches again if the group is misplaced.

**Test.** The three stories "an edge is drained while an idle group is moving…", which all failed before. The mutant is "move leaves a seat on a draining node".

**Cost.** One check of the seats for each move.
