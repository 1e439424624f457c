# The checker takes a reused ID for a young one

**Found by** seed 47244640263 of `TestSeedsWithSheets`, at d10de7f0: "a request ID expired after only 67 ms".

**How it shows.** Simulated clients now and then send a new call under an ID that another call has used, to provoke `conflict`. In this seed the world had slept for 747 s between the two. The group had forgotten the ID, and rightly answered `request_expired`.

**Cause.** The checker counted an ID's age from the first attempt of the same call, not from the ID's first use.

**Wrong guess.** We suspected the changes to a portable write's check of the time, which had just landed. The group was strict.

**Fix.** The age counts from the first use by any call. An ID that expires within a minute of that is still a violation.

**Test.** The script "ID forgotten early, as another call shows".
