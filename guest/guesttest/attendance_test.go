package guesttest_test

import (
	"errors"
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func turn(sign string) func(*guest.Call) error {
	return func(c *guest.Call) error {
		if _, jammed := c.Config("jammed"); jammed {
			return errors.New("not now")
		}
		log, _ := c.Get("log")
		c.Put("log", append(log, sign+c.Caller().ID...))
		return nil
	}
}

var waitingRoom = guest.Define("waiting", guest.Strict).
	Attendance(guest.Attendance{Watch: "log", Grace: time.Minute, Joined: turn("+"), Left: turn("-")}).
	Read("log", guest.OwnPlayer, func(c *guest.Call) ([]byte, error) {
		log, _ := c.Get("log")
		return log, nil
	})

func TestJoinsAndLeavesComeByTurns(t *testing.T) {
	w := guesttest.New(t, waitingRoom)
	attend := func() func() {
		stop, err := w.Attend("ann", "waiting/ann", ``)
		if err != nil {
			t.Fatal(err)
		}
		return stop
	}
	after := func(d time.Duration, log string) {
		t.Helper()
		w.Advance(d)
		w.Want("waiting/ann", "log", ``, log)
	}
	if _, err := w.Attend("bob", "waiting/ann", ``); !errors.Is(err, guesttest.ErrForbidden) {
		t.Errorf("a stranger attends with %v", err)
	}
	phone, tablet := attend(), attend()
	phone()
	phone()
	after(time.Hour, "+ann")
	tablet()
	after(59*time.Second, "+ann")
	attend()()
	after(59*time.Second, "+ann")

	w.SetConfig("jammed", "true")
	if after(time.Minute, "+ann"); w.Failed() != 1 {
		t.Errorf("%d have failed", w.Failed())
	}
	w.SetConfig("jammed", "")
	after(time.Hour, "+ann-ann")
	stop := attend()
	after(0, "+ann-ann+ann")

	w.Delete("waiting/ann")
	stop()
	if w.Advance(time.Hour); w.Failed() != 0 {
		t.Error("a deleted group is told of a leave")
	}
}
