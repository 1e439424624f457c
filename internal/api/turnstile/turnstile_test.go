package turnstile

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A queue notes who gets through a turnstile of one place, and who is refused.
type queue struct {
	*Turnstile
	mu      sync.Mutex
	order   string
	refused []string
}

func (q *queue) note(name string, admitted bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if admitted {
		q.order += name
	} else {
		q.refused = append(q.refused, name)
	}
}

// join adds letters as newcomers, and digits as work that has begun.
func (q *queue) join(names string) {
	for name := range strings.SplitSeq(names, "") {
		go func() {
			pass, admitted := Pass{}, true
			if name <= "9" {
				pass = q.Enter()
			} else {
				pass, admitted = q.Begin(time.Second, 3)
			}
			q.note(name, admitted)
			pass.Leave()
		}()
		synctest.Wait()
	}
}

func TestTheOrderOfAdmission(t *testing.T) {
	for _, c := range []struct{ rule, early, late, order, refused string }{
		{"work that has begun goes first, and then the newest", "", "a1b2c", "12cba", ""},
		{"the oldest makes room", "", "abcde", "edc", "ab"},
		{"the oldest gives up", "a1", "b", "1b", "a"},
		{"newcomers aren't shut out", "", "a123456789", "1234567a89", ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := &queue{Turnstile: New(1)}
			first := q.Enter()
			q.join(c.early)
			time.Sleep(2 * time.Second)
			q.join(c.late)
			first.Leave()
			time.Sleep(time.Second)
			synctest.Wait()
			if slices.Sort(q.refused); q.order != c.order || strings.Join(q.refused, "") != c.refused {
				t.Errorf("%s: the order is %s, and %v are refused", c.rule, q.order, q.refused)
			}
		})
	}
}

func TestAPlaceRestsAfterEachSliceThoughNobodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, began := New(1), time.Now()
		for range 8 {
			pass := gate.Enter()
			time.Sleep(slice / 2)
			pass.Leave()
		}
		if gate.Enter(); time.Since(began) != 4*(slice+rest) {
			t.Errorf("four slices took %v", time.Since(began))
		}
	})
}

func TestAResizedTurnstileLetsInNoMoreThanItsPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &queue{Turnstile: New(2)}
		first, second := q.Enter(), q.Enter()
		q.Resize(1)
		q.join("1")
		first.Leave()
		if synctest.Wait(); q.order != "" {
			t.Errorf("%q got in beside the holder of the only place", q.order)
		}
		q.Resize(2)
		if synctest.Wait(); q.order != "1" {
			t.Errorf("with a place more, %q got in", q.order)
		}
		second.Leave()
	})
}
