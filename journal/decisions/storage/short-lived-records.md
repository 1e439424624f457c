# Request records that are short-lived, and cheap to forget

The batches have stayed. The short life [refused late calls, and was taken back](../../bugs/serving/short-lived-records-refuse-late-calls.md).

**Problem.** In 20 minutes of `commute`, CPU a call rose by 13 to 17%. Records were kept for ten minutes, so every copy of a busy group grew for that long,
until four fifths of all copied bytes were records. From then on each follower read every forgotten record by itself, to count it out of its checksum:
point reads of Pebble went from 0.6% of the nodes' CPU in minute 2 to 2.1% in minute 13.

## The cost is the seek

To look for old records, or to check their deletion, takes a seek of some 60 to 100 µs at each of five replicas. Each further record in a scan takes well under 1 µs.
So a shorter life is cheap only if records go in batches, and a batch takes one seek at each replica.

| a group | looks | keeps |
| --- | --- | --- |
| with under 48 records | at its first write after a pause of ten minutes | all, until then |
| with more | when 128 more are old, or after 68 s | 68 s of them, and its last 16 for ten minutes |
| with a backlog, after an upgrade or a site's outage | 256 at a time, at the rate that would take all in 45 s | |

A large result counts as several records. A look goes on through the next 128 young ones, and so knows when to come back.
An estimate from the count would have been wrong for a group whose records mostly have IDs that never expire: it would have looked at every write.

## How a follower checks a batch

| option | verdict |
| --- | --- |
| Delete unread, and skip the check of that update | A prototype did. It leaves timers, letters and streams unchecked too |
| The owner sends the sum of what it deleted | A record that is damaged in the owner's memory would give every replica a wrong checksum, which the check exists to prevent. And it is a new format |
| Sum only the records' keys | Results would be unchecked on disk and in copies |
| **One scan of the deleted range** | The same check as before, and no format changes |

A follower used to try a quick reckoning, and start again if any key changed twice in the update, as a hot counter does. The second try looked up each new record.
It now sorts the changes and counts the last of each key. A map that was cleared for each update did the same, but clearing it took 0.27% of the nodes' CPU.

## What it costs

A repeat after more than 68 s then got 410 in any busy group, where only those with over 50,000 records gave it. So did a first attempt whose UUIDv7 was that old.
The promise was always 60 s. A site with a stream still keeps its group from forgetting what it hasn't seen.

## Wrong guesses

- That a quiet group can tell a pause by its newest ID alone. One ID from the future then stopped it from forgetting; a mutant that survived showed that.
- That records could be the smaller part of a hot group's copy. A key that is rewritten every ten seconds has six records in the promised minute. [That stays](../../bugs/serving/records-travel-with-each-move.md).

[The store's entry](store-misses.md#a-long-run) has the long run.
