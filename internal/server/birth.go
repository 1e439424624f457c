package server

// DiskBirth is part of env.Host.
func (l *life) DiskBirth() uint64 { return l.store.Birth() }
