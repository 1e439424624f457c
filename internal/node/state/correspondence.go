package state

import (
	"bytes"

	"tagalong/internal/call"
)

// Correspondence is a group's message counts, and how far those go that it has forgotten.
type Correspondence struct {
	Mail           Mail
	Deleted        bool   // so no later moment has other counts
	horizon, floor uint64 // as in its ledger
}

// CorrespondenceOf reads a state's.
func CorrespondenceOf(keys Keys) Correspondence {
	var a Archive
	for _, kind := range []string{inboxKeys, ledgerKey, sentKeys, outboxKeys} {
		keys.Scan(kind, after(kind), func(key, value []byte) bool {
			a.Keys = append(a.Keys, Change{Key: string(key), Value: bytes.Clone(value)})
			return true
		})
	}
	return a.Correspondence()
}

// Correspondence reads the archive's.
func (a *Archive) Correspondence() Correspondence {
	l := ledgerOf(archived(a.Keys))
	return Correspondence{Mail: a.Info().Mail, horizon: l.Horizon, floor: l.floor()}
}

// AgreesWith reports whether no message between two groups is received but not sent, or delivered but not received.
func (c Correspondence) AgreesWith(own, peer call.Group, theirs Correspondence) bool {
	return c.reaches(own, peer, theirs) && theirs.reaches(peer, own, c)
}

func (c Correspondence) reaches(from, to call.Group, receiver Correspondence) bool {
	out, received := c.Mail[to], receiver.Mail[from].Received
	unsent := received > out.Sent && (out.Sent > 0 || received > c.floor)
	// A message that finds its receiver deleted takes a number, and leaves no receipt.
	missed := !receiver.Deleted && received < out.Delivered && (received > 0 || out.Delivered > receiver.horizon)
	return !unsent && !missed
}
