package route

// Abandon stops repeating a read that its sender no longer needs. Its done will not be called, unless it has its answer already.
func (room *Room) Abandon() {
	e := &room.pendingCall
	e.done = nil
	e.router.strike(e)
}
