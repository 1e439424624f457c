package replay

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/replay/game"
)

func seedWith(t *testing.T, groups int, patience time.Duration, answer func(number int, again bool) error) error {
	r := &run{ctx: t.Context(), net: &network{nodes: make([]member.Profile, 1)}, Config: Config{Part: game.Part{Of: 1}, Progress: func(string) {}}}
	sd := &seeder{run: r, patience: patience, call: func(_ context.Context, s *step, again bool) error {
		number, _ := strconv.Atoi(s.group.Name)
		return answer(number, again)
	}}
	return sd.insist(func(yield func(*step) bool) {
		for i := 0; i < groups && yield(&step{group: call.Group{Name: strconv.Itoa(i)}, bulk: true}); {
			i++
		}
	})
}

func TestSeedingGoesOnPastASlowShardAndComesBackToIt(t *testing.T) {
	const groups, slow = 50_000, 5_000 // which are many windows
	var born atomic.Int64
	othersBorn := make(chan struct{})
	err := seedWith(t, groups, time.Hour, func(number int, again bool) error {
		if number%(groups/slow) == 0 && !again {
			<-othersBorn
			return call.Errorf(call.Timeout, "slow")
		}
		if born.Add(1) == groups-slow {
			close(othersBorn)
		}
		return nil
	})
	if err != nil || born.Load() != groups {
		t.Errorf("%d groups were born, and seeding gave %v", born.Load(), err)
	}
}

func TestSeedingEndsWhenItCannotSucceed(t *testing.T) {
	for code, patience := range map[call.Code]time.Duration{call.Forbidden: time.Hour, call.RequestExpired: time.Hour, call.NoQuorum: 0} {
		failure := call.Errorf(code, "no")
		if err := seedWith(t, 10, patience, func(int, bool) error { return failure }); !errors.Is(err, failure) || client.CodeOf(err) != code {
			t.Errorf("calls that gave %s ended seeding with %v", code, err)
		}
	}
}
