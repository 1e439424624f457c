package call

// "Not applied" speaks of a whole request, and a node knows only the attempt in hand. An earlier one may be saved, on a cut-off site's sheet,
// or still on its way. So an Error speaks of its attempt alone until it leaves the node, and Reply.MaybeApplied decides what its caller is told.

// Sole reports whether a node may speak for all of a request: no other attempt can change state, or its caller counts the attempts itself.
func (r *Request) Sole() bool {
	return r.ID == "" || r.FreshID || r.Watch || r.ReadOnly || r.Order.Read || r.Order.Nonce != 0
}

// MaybeApplied is false only if no attempt of the reply's request has changed state, or ever will.
func (r *Reply) MaybeApplied() bool {
	if r.Saved != 0 || r.Err != nil && r.Err.MaybeApplied {
		return true
	}
	return !r.Sole && (r.Err == nil || r.Err.Code != Conflict) // another call has used its ID up
}

// Told gives a reply's error as its caller is to have it.
func (r *Reply) Told() *Error {
	if r.Err == nil || r.Err.MaybeApplied || !r.MaybeApplied() {
		return r.Err
	}
	told := *r.Err // others may hold the same error
	told.MaybeApplied = true
	return &told
}

// Instead gives a refusal that takes the place of a reply, of which MaybeApplied has said so much.
func Instead(err *Error, maybeApplied bool) Reply { return Reply{Err: err, Sole: !maybeApplied} }
