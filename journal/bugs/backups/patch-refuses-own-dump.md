# A patch refused a group's own dump

**Found by** an independent tester (a model), working on the clients.

**How it showed.** The unedited dump of a group with 5 MiB of small bytes, or 7 MiB of HTML, got 413.

**Cause.** A patch's body could take three bytes of JSON for each of a group's, and an escape takes six.

**Fix.** It may take seven.

**Test.** "A patch puts a dump back" in `TestFeed`.

**Cost.** Such a patch takes up to 56 MiB of a node's room for requests.
