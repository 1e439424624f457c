package call

// An Eviction reports whether a call's entry needs its memory for a caller that holds less. Once it does, it always will.
// It is asked only where the call waits, and never after the reply. A nil one is never due.
type Eviction func() bool

// Due says that the call must end now, as it would at its deadline.
func (e Eviction) Due() bool { return e != nil && e() }

// Evicted is the error of a call that has lost its room at a node.
func Evicted(node string) *Error {
	return Errorf(Overloaded, "%s is short of room for calls that wait, and this player held most of it", node)
}
