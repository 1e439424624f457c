# The fall, in one metro of 100 edges

## The question

At [the full size](time-of-the-full-size.md) the share on time fell for ten minutes, and frames a call rose by a third. A district doesn't show that, even when it is strained.
Does one metro of 100 edges show it, on machines that are as full? Which messages and moves rise, and do our changes end that?
One machine holds 32 edges at this load, and has no network between them. A metro of 100 is the smallest in which commuters leave their voters behind, and it takes a twelfth of the full size's machines.

At Lanternfield's density such a metro is only 15 km across, and showed little of it. So the second question is whether the fall comes from distance: the same edges, spread over the 30 km of a real metro.
