package guesttest_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
	"tagalong/guest/typed"
)

func do(action func(c *guest.Call)) guest.Handler {
	return typed.Handler(func(c *guest.Call, _ typed.None) (int64, error) {
		action(c)
		return c.Count("n"), nil
	})
}

func clock(name string) *guest.Function {
	return guest.Define(name, guest.Strict).
		Read("get", guest.AnyPlayer, do(func(*guest.Call) {})).
		Read("cheat", guest.AnyPlayer, do(func(c *guest.Call) {
			defer func() { _ = recover() }()
			c.Add("n", 1)
		})).
		Write("tick", guest.NoPlayers, do(func(c *guest.Call) { c.Add("n", 1) })).
		Write("start", guest.OwnPlayer, do(func(c *guest.Call) { c.Every("t", time.Second, "tick", nil) })).
		Write("stop", guest.OwnPlayer, do(func(c *guest.Call) { c.CancelTimer("t") })).
		Write("crash", guest.OwnPlayer, do(func(c *guest.Call) {
			c.Add("n", 1)
			c.Send(c.Function(), c.Group(), "tick", nil)
			panic("spring broke")
		}))
}

var (
	first  = clock("clock")
	second = clock("doubled").Migrate(func(c *guest.Call, from, to uint64) error {
		if from != 1 || to != 2 {
			return errors.New("from " + strconv.FormatUint(from, 10))
		}
		c.Add("n", c.Count("n"))
		return nil
	})
)

func TestTimersAndMigration(t *testing.T) {
	w := guesttest.New(t, first)
	w.Want("clock/a", "start", ``, "0")
	w.Advance(3500 * time.Millisecond)
	w.Want("clock/a", "stop", ``, "3")
	w.Advance(time.Minute)
	w.Deploy("clock", second)
	w.Want("clock/a", "get", ``, "6")
	w.Want("clock/a", "get", ``, "6")
}

// stepped has a migration for each digit, which appends it to the count. A zero fails.
func stepped(name, digits string) *guest.Function {
	f := clock(name)
	for i, digit := range digits {
		f.Migration("step "+strconv.Itoa(i), func(c *guest.Call) error {
			if digit == '0' {
				return errors.New("a typo")
			}
			c.Add("n", 9*c.Count("n")+int64(digit-'0'))
			return nil
		})
	}
	return f
}

var oneStep, failingStep, threeSteps = stepped("one", "2"), stepped("failing", "230"), stepped("three", "994")

func TestEachMigrationRunsOnceAndInOrder(t *testing.T) {
	w := guesttest.New(t, first)
	w.Want("clock/old", "tick", ``, "1")
	w.Deploy("clock", oneStep)
	w.Want("clock/new", "tick", ``, "1")
	w.Deploy("clock", failingStep)
	for _, group := range []string{"clock/old", "clock/new"} {
		if _, err := w.Call(group, "get", ``); err == nil || !strings.Contains(err.Error(), `"step 2" failed: a typo`) {
			t.Errorf("%s gave %v", group, err)
		}
	}
	w.Deploy("clock", threeSteps)
	w.Want("clock/old", "get", ``, "1234")
	w.Want("clock/new", "get", ``, "134")
	w.Deploy("clock", threeSteps)
	w.Want("clock/new", "get", ``, "134")
}

// refusals notes why a World would end its test.
type refusals struct {
	testing.TB
	text string
}

func (r *refusals) Fatalf(format string, args ...any) { r.text = fmt.Sprintf(format, args...) }

func TestADeployThatDropsAMigrationFailsTheTest(t *testing.T) {
	for dropped, f := range map[string]*guest.Function{"step 2": threeSteps, "migrate": second} {
		r := &refusals{TB: t}
		w := guesttest.New(r)
		w.Deploy("clock", f)
		if w.Deploy("clock", oneStep); !strings.Contains(r.text, dropped) {
			t.Errorf("dropping %q gave %q", dropped, r.text)
		}
	}
}

func TestFailedCallsChangeNothing(t *testing.T) {
	w := guesttest.New(t, first)
	for method, want := range map[string]string{"crash": "spring broke", "cheat": "declared a read", "tick": "forbidden", "absent": "no method"} {
		if _, err := w.CallAs("a", "clock/a", method, ``); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", method, err)
		}
	}
	w.Want("clock/a", "get", ``, "0")
}
