package server

import (
	"math"
	"testing"
	"time"

	"tagalong/internal/server/cgroup"
)

func TestANodeIsShortOfCPUOnlyWhileItsCoresOrItsQuotaAreNearlyUsedUp(t *testing.T) {
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
	none := math.Inf(1)
	for _, c := range []struct {
		what               string
		busy, quota, spent float64 // in cores, of 32
		was, short         bool
	}{
		{"a machine that is half busy", 16, none, 0, true, false},
		{"one that other processes fill", 30, none, 0, false, true},
		{"that one, once all have saved a fifth by pacing", 0.8 * 29, none, 0, true, true},
		{"one that has just stopped pacing, and so takes a quarter more", 1.25 * 22, none, 0, false, false},
		{"a quota that is nearly spent, on an idle machine", 2, 0.5, 0.48, false, true},
		{"a quota that is half spent", 2, 0.5, 0.25, true, false},
	} {
		before := cpuUse{at: time.Hour, idle: time.Hour, cores: 32}
		after := cpuUse{at: before.at + time.Second, idle: before.idle + seconds(32-c.busy), cores: 32, quota: cgroup.Quota{Cores: c.quota, Used: seconds(c.spent)}}
		if after.shortSince(before, c.was) != c.short || after.shortSince(cpuUse{}, c.was) {
			t.Errorf("%s: want %v, and false without an earlier reading", c.what, c.short)
		}
	}
}
