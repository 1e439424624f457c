// Package cgroup reads the limits that a container, or a service manager, has put on this process. It knows both versions of Linux's control groups.
package cgroup

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// Group is the folders of a process's control groups, its own first and then those above it. Limits may change, so each use reads them again.
// The zero Group has no limits.
type Group struct{ memory, cpu, cpuUse []string }

// Own is this process's Group.
func Own() Group { return under("/") }

func under(root string) Group {
	system, err := procfs.NewFS(filepath.Join(root, "proc"))
	if err != nil {
		return Group{}
	}
	self, err := system.Self()
	if err != nil {
		return Group{}
	}
	// A system that doesn't show these has no limits that could be read.
	groups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	find := func(controller string) []string { return folders(root, groups, mounts, controller) }
	return Group{find("memory"), find("cpu"), find("cpuacct")}
}

// folders prefers a hierarchy of the first version, since a controller that is bound to one is missing from the second.
func folders(root string, groups []procfs.Cgroup, mounts []*procfs.MountInfo, controller string) (found []string) {
	i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, controller) })
	holds := func(m *procfs.MountInfo) bool {
		_, bound := m.SuperOptions[controller]
		return m.FSType == "cgroup" && bound
	}
	if i < 0 {
		i = slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
		holds = func(m *procfs.MountInfo) bool { return m.FSType == "cgroup2" }
	}
	if i < 0 {
		return nil
	}
	for _, m := range mounts {
		// A container is often shown only its own part of the tree.
		if path, err := filepath.Rel(m.Root, groups[i].Path); holds(m) && err == nil && filepath.IsLocal(path) {
			for ; path != "."; path = filepath.Dir(path) {
				found = append(found, filepath.Join(root, m.MountPoint, path))
			}
			return append(found, filepath.Join(root, m.MountPoint))
		}
	}
	return nil
}

// MemoryBytes is the least limit on the memory of all the group's processes, or zero.
func (g Group) MemoryBytes() int64 {
	const none = 1 << 62 // the first version says so with a larger number
	least := int64(none)
	for _, dir := range g.memory {
		for _, file := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			if limit := number(words(dir, file), 0); limit > 0 {
				least = min(least, limit)
			}
		}
	}
	return least % none
}

// Quota is a limit on CPU, and how much has been used under it.
type Quota struct {
	Cores float64 // infinite if there is no limit
	Used  time.Duration
}

// CPU gives the least quota.
func (g Group) CPU() Quota {
	least := Quota{Cores: math.Inf(1)}
	for i, dir := range g.cpu {
		limit := slices.Concat(words(dir, "cpu.max"), words(dir, "cpu.cfs_quota_us"), words(dir, "cpu.cfs_period_us"))
		quota, period := number(limit, 0), number(limit, 1)
		if cores := float64(quota) / float64(period); quota > 0 && period > 0 && cores < least.Cores {
			least = Quota{cores, g.used(i)}
		}
	}
	return least
}

func (g Group) used(level int) time.Duration {
	stat := words(g.cpu[level], "cpu.stat")
	if i := slices.Index(stat, "usage_usec"); i >= 0 {
		return time.Duration(number(stat, i+1)) * time.Microsecond
	}
	if level < len(g.cpuUse) {
		return time.Duration(number(words(g.cpuUse[level], "cpuacct.usage"), 0))
	}
	return 0
}

// WholeCores is how many of some cores the quota can keep busy, at least in part.
func (q Quota) WholeCores(of int) int { return int(math.Ceil(min(q.Cores, float64(of)))) }

// Unused is how much of the quota was left over, in cores, in the time since an earlier reading.
func (q Quota) Unused(before Quota, elapsed time.Duration) float64 {
	return max(0, q.Cores-float64(max(0, q.Used-before.Used))/float64(elapsed))
}

// words gives none for a file that this version, or this level, lacks.
func words(dir, file string) []string {
	text, _ := os.ReadFile(filepath.Join(dir, file))
	return strings.Fields(string(text))
}

// number gives zero for "max", and for anything else that is no number.
func number(words []string, i int) int64 {
	if i >= len(words) {
		return 0
	}
	n, _ := strconv.ParseInt(words[i], 10, 64)
	return n
}
