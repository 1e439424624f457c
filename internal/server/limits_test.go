package server

import (
	"cmp"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/server/cgroup"
)

type container struct {
	memoryMiB int64
	cores     float64
}

var noContainer = container{cores: math.Inf(1)}

func (c container) MemoryBytes() int64 { return c.memoryMiB << 20 }
func (c container) CPU() cgroup.Quota  { return cgroup.Quota{Cores: c.cores} }

func TestADefaultBudgetFitsItsContainerAndALargerOneIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		container
		cores, memoryMiB, warnings int
	}{{noContainer, 4, 2048, 0}, {container{512, 1.5}, 2, 512, 2}, {container{8192, 0.2}, 1, 2048, 1}, {container{64, 4}, 4, MinMemoryMiB, 1}} {
		if cores, memoryMiB := fitBudget(c.container, 4, 2048); cores != c.cores || memoryMiB != c.memoryMiB {
			t.Errorf("%+v: got %d cores and %d MiB", c, cores, memoryMiB)
		}
		var log strings.Builder
		warnAboveLimits(c.container, member.Profile{Cores: 4, MemoryMiB: 2048}, slog.New(slog.NewTextHandler(&log, nil)))
		if strings.Count(log.String(), "WARN") != c.warnings {
			t.Errorf("%+v: logged %q", c, &log)
		}
	}
}

func TestTheCrewIsGivenOnlyWhatAQuotaLeaves(t *testing.T) {
	for _, c := range []struct{ quota, want float64 }{{math.Inf(1), 6.25}, {32, 6.25}, {1.5, 0.75}, {1, 0.25}} {
		before := cpuUse{quota: cgroup.Quota{Cores: c.quota}}
		after := cpuUse{idle: 6 * time.Second, crew: time.Second / 4, quota: cgroup.Quota{Cores: c.quota, Used: time.Second}}
		if got := after.spareSince(before, time.Second); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestANodeHasRoomUnlessItsThreadsItsMachineOrItsQuotaAreFull(t *testing.T) {
	for name, c := range map[string]struct {
		own, idle, stolen, quota float64 // in cores, of eight
		lanes                    int
		want                     bool
	}{
		"a starved host":   {own: 0.9, idle: 1.5, stolen: 2.3, lanes: 3, want: true},
		"a full machine":   {own: 0.9, idle: 1.5, lanes: 3},
		"full threads":     {own: 3, idle: 5, lanes: 3},
		"one full thread":  {own: 0.9, idle: 7, lanes: 1},
		"a quota, used up": {own: 1.9, idle: 6, quota: 2, lanes: 3},
		"half of a quota":  {own: 1, idle: 7, quota: 2, lanes: 3, want: true},
	} {
		of := func(cores float64) time.Duration { return time.Duration(cores * float64(time.Second)) }
		after := cpuUse{at: time.Second, own: of(c.own), idle: of(c.idle), stolen: of(c.stolen), cores: 8, quota: cgroup.Quota{Cores: cmp.Or(c.quota, math.Inf(1)), Used: of(c.own)}}
		if got := after.roomySince(cpuUse{}, c.lanes); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
