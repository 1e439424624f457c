# A majority stayed in one domain

**Found by** an independent tester (a model), working on drains and removals.

**How it showed.** Six regionals in three domains started in order of name. The root kept two voters in the first domain, `status` found nothing wrong, and that domain's outage stopped births. A drain that was undone, or a changed `--domain`, did the same to users' groups.

**Cause.** Domains were weighed when seats were chosen, and never again.

**Fix.** A majority in one domain is cause for a repair whenever the owner has a choice. A pass looks for that at each start, and when a member brings a new domain or changes its own. Such groups count as under strength. If the regionals leave no choice, `status` says so.

**Test.** The stories in `domains_test.go`, `TestDiagnoseNamesWhatNoRepairCanMend`, and `TestEveryLopsidedGroupHasARepair`. The last found that a regional had no plan if all regionals shared its domain. It now takes two edges.

**Cost.** One more search of a node's seats at each start, beside the loop.
