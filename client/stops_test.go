package client

import (
	"testing"

	"tagalong/internal/call"
)

func TestAnIdleGroupKeepsItsStops(t *testing.T) {
	pool := NewPool(Config{})
	defer pool.Close()
	c := pool.NewClient(Options{})
	stopping := call.Group{Function: "f", Name: "stopping"}
	c.mu.Lock()
	c.group(stopping).line.stops = stops{"repeat": {}}
	c.group(call.Group{Function: "f", Name: "settled"})
	c.unlock()
	c.remind()
	c.mu.Lock()
	defer c.unlock()
	if len(c.groups) != 1 || c.groups[stopping] == nil {
		t.Errorf("the client keeps %v", c.groups)
	}
}
