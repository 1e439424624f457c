package cgroup

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const (
	unified = "30 23 0:26 / /sys/fs/cgroup rw,nosuid - cgroup2 cgroup2 rw,nsdelegate\n"
	// As a container sees the first version: only its own folders.
	split = "40 36 0:36 /docker/c1 /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n" +
		"41 36 0:37 /docker/c1 /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n" +
		"42 36 0:38 / /sys/fs/cgroup/unified ro - cgroup2 cgroup2 rw\n"
	inSplit = "4:memory:/docker/c1\n2:cpu,cpuacct:/docker/c1\n0::/\n"
)

type files map[string]string

func (f files) write(t testing.TB, dir string) {
	for name, text := range f {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}

// system makes a machine's files, and gives the folder that stands for its /sys/fs/cgroup.
func system(t testing.TB, mounts, groups string, limits files) (Group, string) {
	root := t.TempDir()
	files{"proc/7/mountinfo": mounts, "proc/7/cgroup": groups}.write(t, root)
	if err := os.Symlink("7", filepath.Join(root, "proc/self")); err != nil {
		t.Fatal(err)
	}
	tree := filepath.Join(root, "sys/fs/cgroup")
	limits.write(t, tree)
	return under(root), tree
}

func TestLimitsAreRead(t *testing.T) {
	none := Quota{Cores: math.Inf(1)}
	for name, c := range map[string]struct {
		mounts, groups string
		limits         files
		memory         int64
		cpu            Quota
	}{
		"a container":                  {unified, "0::/\n", files{"memory.max": "536870912\n", "cpu.max": "150000 100000\n", "cpu.stat": "usage_usec 2000000\nuser_usec 1\n"}, 512 << 20, Quota{1.5, 2 * time.Second}},
		"one with no limits":           {unified, "0::/\n", files{"memory.max": "max\n", "memory.high": "max\n", "cpu.max": "max 100000\n"}, 0, none},
		"one that is slowed before":    {unified, "0::/\n", files{"memory.max": "2048\n", "memory.high": "1024\n"}, 1024, none},
		"a service in a tighter slice": {unified, "0::/a.slice/b.service\n", files{"a.slice/b.service/memory.max": "2048\n", "a.slice/memory.max": "1024\n", "a.slice/b.service/cpu.max": "200000 100000\n", "a.slice/cpu.max": "25000 50000\n", "a.slice/cpu.stat": "usage_usec 7\n", "other/memory.max": "1\n"}, 1024, Quota{0.5, 7 * time.Microsecond}},
		"the first version":            {split, inSplit, files{"memory/memory.limit_in_bytes": "268435456\n", "cpu,cpuacct/cpu.cfs_quota_us": "200000\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n", "cpu,cpuacct/cpu.stat": "nr_periods 4\n", "cpu,cpuacct/cpuacct.usage": "5000\n"}, 256 << 20, Quota{2, 5 * time.Microsecond}},
		"that with no limits":          {split, inSplit, files{"memory/memory.limit_in_bytes": "9223372036854771712\n", "cpu,cpuacct/cpu.cfs_quota_us": "-1\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n"}, 0, none},
		"a group that isn't shown":     {split, "4:memory:/docker/c2\n", files{"memory/memory.limit_in_bytes": "1024\n"}, 0, none},
		"no control groups":            {"", "", nil, 0, none},
	} {
		g, _ := system(t, c.mounts, c.groups, c.limits)
		if memory, cpu := g.MemoryBytes(), g.CPU(); memory != c.memory || cpu != c.cpu {
			t.Errorf("%s has %d bytes and %+v, want %d and %+v", name, memory, cpu, c.memory, c.cpu)
		}
	}
	if g := under(t.TempDir()); g.MemoryBytes() != 0 || g.CPU().WholeCores(8) != 8 || !math.IsInf(g.CPU().Unused(none, time.Second), 1) {
		t.Error("a system with no /proc has limits")
	}
}

func TestOnlyTheUnusedPartOfAQuotaIsSpare(t *testing.T) {
	g, tree := system(t, unified, "0::/\n", files{"cpu.max": "250000 100000\n", "cpu.stat": "usage_usec 1000000\n"})
	before := g.CPU()
	files{"cpu.stat": "usage_usec 2000000\n"}.write(t, tree)
	if q := g.CPU(); q.Unused(before, time.Second/2) != 0.5 || q.WholeCores(8) != 3 || q.WholeCores(2) != 2 {
		t.Errorf("%+v leaves %v cores", q, q.Unused(before, time.Second/2))
	}
	files{"cpu.max": "50000 100000\n"}.write(t, tree)
	if q := g.CPU(); q.Unused(before, time.Second/2) != 0 || q.WholeCores(8) != 1 {
		t.Errorf("after a resize, %+v leaves %v cores", q, q.Unused(before, time.Second/2))
	}
}

func FuzzLimits(f *testing.F) {
	f.Add("max", "max 100000")
	f.Add("-5", "100000 0")
	f.Add("99999999999999999999", "1 -1")
	f.Add("", "100000")
	f.Fuzz(func(t *testing.T, memory, cpu string) {
		g, _ := system(t, unified, "0::/\n", files{"memory.max": memory, "cpu.max": cpu})
		if g.MemoryBytes() < 0 || g.CPU().WholeCores(4) < 1 || g.CPU().WholeCores(4) > 4 {
			t.Errorf("got %d bytes and %+v", g.MemoryBytes(), g.CPU())
		}
	})
}
