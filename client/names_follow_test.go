package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestSpareNamesAreRenewedOnlyOnceTheirEntryIsLongGone(t *testing.T) {
	entry := func(url string) *route { return &route{address: address{url: url}} }
	a, b, c, out := entry("a"), entry("b"), entry("c"), entry("a")
	out.outSince = 1
	for name, way := range map[string]struct {
		stops   [][]*route // of 10 s each, home first
		renewed bool
	}{
		"at a neighbour":    {[][]*route{{b, a}, {c, a}, {b, a}, {b, a}}, false},
		"between two cells": {[][]*route{{b, c}, {a}, {b, c}, {a}}, false},
		"gone":              {[][]*route{{b, c}, {c, b}, {b, c}, {b, c}}, true},
		"in a long outage":  {[][]*route{{b, out}, {b, out}, {b, out}, {b, out}}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var renewed atomic.Bool
			client := &Client{pool: &Pool{web: &web{clock: clock{start: time.Now()}}}}
			names := &Names{client: client, from: "a", settled: true, timer: time.AfterFunc(time.Hour, func() { renewed.Store(true) })}
			names.restockAfter(spareLasts)
			for _, routes := range way.stops {
				client.routes, client.home = routes, routes[0]
				names.follow()
				time.Sleep(10 * time.Second)
			}
			if renewed.Load() != way.renewed {
				t.Errorf("%s: renewed is %v", name, renewed.Load())
			}
		})
	}
}
