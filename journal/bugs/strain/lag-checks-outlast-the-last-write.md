# While edges flapped, unchanged groups were checked at every verdict

**Found by** an independent reviewer (a model), in the simulator, and then shown on real nodes by a tester (a model) who worked on broken links.

**How it showed.** Four of twelve edges kept pausing. From 30 to 60 s after the last write, nodes sent 11,330 checks about 4,000 groups.

**Cause.** A node that went out again within 10 s kept the start of its first outage. Each verdict began every search again, and a check counted as a use of the replica, which kept it in range.

**Fix.** Each outage is kept apart, for 10 s after its end. Its search covers the groups that were used during it, and is begun once for each owner that goes out. A check is no use. All searches share one ration.

**Cost.** If an owner is found down twice within those 10 s, or the returned node goes out during a search, the rest is left to the group's next bid.

**Test.** `TestGroupsAreNotCheckedAgainWhileEdgesFlap`.
