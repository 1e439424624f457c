// A courier sends messages and requests, and notes what comes of them. courier-ts is the same in TypeScript.
package main

import (
	"fmt"
	"strconv"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

type order struct {
	To, Path, OnResponse string
	N, GiveUpMs          int64
	InOrder              bool
}

var _ = guest.Define("courier", guest.Strict).
	Write("send", guest.NoPlayers, typed.Handler(func(c *guest.Call, o order) (typed.None, error) {
		for range o.N {
			c.SendOr(c.Function(), o.To, "take", strconv.AppendInt(nil, c.Add("sent/"+o.To, 1), 10), "note")
		}
		return typed.None{}, nil
	})).
	Write("take", guest.NoPlayers, typed.Handler(func(c *guest.Call, n int64) (typed.None, error) {
		if c.Add("count", 1) != n {
			return typed.None{}, fmt.Errorf("message %d is out of its turn", n)
		}
		return typed.None{}, nil
	})).
	Write("ask", guest.AnyPlayer, typed.Handler(func(c *guest.Call, o order) (typed.None, error) {
		c.Request(guest.Request{
			Endpoint: "service", Path: o.Path, Body: []byte(`["é"]`), OnResponse: o.OnResponse, Context: typed.JSON(o.N),
			GiveUpAfter: time.Duration(o.GiveUpMs) * time.Millisecond, InOrder: o.InOrder,
		})
		return typed.None{}, nil
	})).
	Write("note", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.Add("count", 1)
		c.Put("last", c.Argument())
		return nil, nil
	}).
	Read("count", guest.NoPlayers, typed.Handler(func(c *guest.Call, _ typed.None) (map[string]any, error) {
		last, _ := c.Get("last")
		return map[string]any{"count": c.Count("count"), "last": typed.Raw(last)}, nil
	}))

func main() {}
