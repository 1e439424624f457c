package core

// Hurried reports whether the owner is in a change of voters that doesn't go lazily.
func (r *Replica) Hurried() bool { return r.lead.change != nil && r.lead.change.urgent }
