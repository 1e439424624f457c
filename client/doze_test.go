package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWatchingLinkSleepsThroughItsRestUnlessACallIsSent(t *testing.T) {
	const rest = 5 * time.Second
	for _, calls := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{pool: &Pool{web: newWeb(Config{})}, alive: t.Context(), news: &news{connection: new(connection)}, pending: map[uint64]*attempt{}}
			l.restFor(rest.Milliseconds())
			want := time.Now().Add(rest)
			_ = l.send(&attempt{watching: true})
			time.Sleep(time.Second)
			synctest.Wait()
			if l.mu.Lock(); !l.lifeline.dozing {
				t.Error("it keeps waking")
			}
			l.mu.Unlock()
			if calls {
				want, _ = time.Now().Add(soundEvery), l.send(new(attempt))
			}
			time.Sleep(time.Until(want))
			if synctest.Wait(); !l.lifeline.asked.Equal(want) {
				t.Errorf("it pings at %v, not %v", l.lifeline.asked, want)
			}
			l.lifeline.timer.Stop()
		})
	}
}
