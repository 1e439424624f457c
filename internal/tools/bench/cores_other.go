//go:build !linux

package bench

import "time"

// cores can't be chosen on this system, so the nodes and the load share all.
type cores struct{}

func divideCores(int) (cores, error) { return cores{}, nil }
func (cores) confine(int) error      { return nil }
func sleepUntil(at time.Time)        { time.Sleep(time.Until(at)) }
