// Package farm is a function in two versions, for stories that run both in guesttest and on a cluster.
package farm

import (
	"errors"
	"fmt"

	"tagalong/guest"
)

func do(action func(*guest.Call)) guest.Handler {
	return func(c *guest.Call) ([]byte, error) {
		action(c)
		return fmt.Append(nil, c.Count("grain")), nil
	}
}

// Define gives a version. The first one's timers fail, and so wait for the second, whose migration replaces them.
func Define(name string, second bool) *guest.Function {
	unripe := func(*guest.Call) ([]byte, error) { return nil, errors.New("not yet") }
	f := guest.Define(name, guest.Strict).
		Read("grain", guest.NoPlayers, do(func(*guest.Call) {})).
		Write("sow", guest.NoPlayers, do(func(c *guest.Call) { c.After("crop", 0, c.Group(), nil) })).
		Write("thank", guest.NoPlayers, do(func(c *guest.Call) { c.Send("farm", c.Caller().ID, "sow", nil) })).
		Write("meddle", guest.NoPlayers, do(func(c *guest.Call) { c.Send("farm", "barn", "$reap", nil) })).
		Write("nameless", guest.NoPlayers, do(func(c *guest.Call) { c.After("", 0, "sow", nil) })).
		Write("blank", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			c.Put("blank", nil)
			value, _ := c.Get("blank")
			return fmt.Append(nil, value != nil), nil
		})
	if !second {
		return f.Write("harvest", guest.NoPlayers, unripe).Write("mow", guest.NoPlayers, unripe)
	}
	return f.Write("harvest", guest.NoPlayers, do(func(c *guest.Call) { c.Add("grain", 100) })).
		Write("reap", guest.NoPlayers, do(func(c *guest.Call) { c.Send("farm", "barn", "store", nil) })).
		Write("store", guest.NoPlayers, do(func(c *guest.Call) { c.Add("grain", 1) })).
		Migration("reap", func(c *guest.Call) error {
			c.Add("grain", 10)
			c.After("crop", 0, "reap", nil)
			return nil
		})
}
