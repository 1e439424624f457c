package main

import (
	"tagalong/guest"
	"tagalong/samples/internal/flat"
)

var score = guest.Define("score", guest.Bounded).
	Write("add", guest.AnyPlayer, method(addScore)).
	Read("get", guest.AnyPlayer, method(getScore))

func addScore(c *guest.Call, arg *flat.Object) ([]byte, error) {
	n := arg.Int("n")
	if arg.Err != nil {
		return nil, arg.Err
	}
	return number(c, `{"total":`, c.Add("total", n)), nil
}

func getScore(c *guest.Call, _ *flat.Object) ([]byte, error) {
	return number(c, `{"total":`, c.Count("total")), nil
}
