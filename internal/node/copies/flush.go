package copies

import "tagalong/internal/node/frames"

// onFlush does what an owner asks of a stream's holder.
func (k *Keeper) onFlush(from frames.Sender, f *Flush) {
	if !k.isSelf(f.Holder) {
		return
	}
	// The owner's word that the site is retired won't do: this node must itself refuse the site from now on, across restarts.
	ended, r := f.Ended || k.retired(f.Site) && k.invoker.Catalog.Durable(), k.copies[f.Group]
	if f.ToSite {
		ended = r == nil || r.site == nil || r.site.nonce != f.Nonce
	}
	writing := f.ToSite && !ended
	if known := k.pendingLogs[f.streamID] != nil; ended || known {
		sp := k.pendingLog(f.streamID)
		sp.inherited = sp.inherited || f.ToSite && !known
		if sp.final = sp.final || ended; f.Urgent {
			sp.awaited = sp.last
		}
		sp.push()
	}
	if f.Round != 0 {
		h := &Holding{streamID: f.streamID, Round: f.Round, Last: writing}
		if sp := k.pendingLogs[f.streamID]; sp != nil {
			h.Through = sp.last
		}
		k.Links.Send(from.ID, h)
	}
	if writing && f.End {
		r.endSite(f.streamID)
	} else if writing && f.Renew {
		r.renew(false)
	}
}
