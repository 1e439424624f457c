package server

import (
	"log/slog"

	"tagalong/internal/member"
	"tagalong/internal/server/cgroup"
)

// limits are what the system enforces on the node's process and its compilers together: a cgroup.Group.
type limits interface {
	MemoryBytes() int64
	CPU() cgroup.Quota
}

// FitBudget lowers a default budget to the limits of this process's container or service.
// It raises none: a limit may be shared with other processes, and one on a slice of the host says nothing of this node.
func FitBudget(cores, memoryMiB int) (int, int) { return fitBudget(cgroup.Own(), cores, memoryMiB) }

func fitBudget(to limits, cores, memoryMiB int) (int, int) {
	if limit := to.MemoryBytes(); limit > 0 {
		memoryMiB = min(memoryMiB, max(int(limit>>20), MinMemoryMiB))
	}
	return to.CPU().WholeCores(cores), memoryMiB
}

func warnAboveLimits(of limits, self member.Profile, log *slog.Logger) {
	if limit := of.MemoryBytes(); limit > 0 && int64(self.MemoryMiB)<<20 > limit {
		log.Warn("the memory budget is above the cgroup's limit, so the system may kill the node: lower --memory-mib, or raise the limit",
			"budget_mib", self.MemoryMiB, "limit_mib", limit>>20)
	}
	if quota := of.CPU(); quota.WholeCores(self.Cores) < self.Cores {
		log.Warn("the CPU budget is above the cgroup's quota, so the node may be given more work than it can do: lower --cores, or raise the quota",
			"budget_cores", self.Cores, "quota_cores", quota.Cores)
	}
}
