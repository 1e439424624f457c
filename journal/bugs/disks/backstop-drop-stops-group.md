# Replacing a dead backstop stopped groups that had four of five voters up

**Found by** an independent tester (a model), working on the core.

**How it showed.** A backstop's regional died, and two voters' machines booted. The owner died just as it replaced the backstops. Over half of 600 groups stopped until it was back.

**Cause.** A header's list of former nodes meant both "may have counted a vote" and "is to be released". So the booted voters awaited a dead backstop's word, and could vote only if all five answered.

**Fix.** From cluster version 9 the list has two parts, and a dropped backstop is only released. The rule that put off its replacement beside an outage now holds only until then.

**Not chosen.** To leave it out of the header, and have the old owner remember it. If that owner dies or hands the group over, nobody releases it.

**Test.** The story "a dead backstop is replaced after two voters' machines have crashed, and the owner dies before that is published".

**Cost.** Four bytes in a header, until its config is published.
