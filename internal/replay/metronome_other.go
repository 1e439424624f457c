//go:build !linux

package replay

// sharpenTimers has nothing to do where Go's timers are precise.
func sharpenTimers() (stop func(), err error) { return func() {}, nil }
