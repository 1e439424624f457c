# Up the rungs, on many machines

## The district on seven machines

**The question.** The district was 94.5% on time on seven machines, and one slow machine made half of the late calls. Where does it stand now, and what are its late calls?
How many of the packets between machines are travellers', who stay with the generator that they began at? On one machine CPU a call rose by a third in ten minutes,
while the host took ever more of its time. Does it rise where the nodes share neither one disk nor one host? One machine has no tunnels and no view from outside, so it can't say.
