package sandbox

import (
	"strings"

	"tagalong/internal/function"
)

// inlineInstances are those that the turns have to themselves.
//
// A reset restores every page that any call has written in its instance. So a method that writes many takes the common instance for its own.
type inlineInstances struct {
	common *instance // nil until it is next needed
	own    []ownInstance
}

type ownInstance struct {
	export, method string
	*instance
}

const (
	keptInlineBytes = 2 << 20 // of written pages, in all of an image's
	commonBytes     = 48 << 10
	maxOwnInstances = 8
	maxOwnBytes     = 4 << 20 // in those, besides their memories
)

// try makes an attempt at a call within a turn.
func (im *image) try(inv *function.Invocation, fuel int64) (done report) {
	if !im.inlineTaken.TryLock() {
		return im.trySpare(inv, fuel)
	}
	defer im.inlineTaken.Unlock()
	all, keep := &im.inline, keptInlineBytes
	place := &all.common
	for i := range all.own {
		if own := &all.own[i]; own.method == inv.Method && own.export == inv.Code.Export {
			place = &own.instance
		} else if own.instance != nil {
			keep -= own.memory.Held()
		}
	}
	done, *place = im.attempt(*place, run{inv: inv, turnFuel: fuel}, max(keep, commonBytes))
	room := len(all.own) < min(maxOwnInstances, maxOwnBytes/im.instanceBytes())
	if place == &all.common && all.common != nil && all.common.memory.Tracked() && all.common.memory.Held() > commonBytes && room {
		all.own, all.common = append(all.own, ownInstance{strings.Clone(inv.Code.Export), strings.Clone(inv.Method), all.common}), nil
	}
	return done
}

// trySpare is for while another lane runs the same module.
func (im *image) trySpare(inv *function.Invocation, fuel int64) report {
	spares := &im.shelf.spares
	done, in := im.attempt(spares.take(im, false), run{inv: inv, turnFuel: fuel}, min(keptInlineBytes, spares.room))
	if in != nil {
		spares.give(im, in, false)
	}
	return done
}

func (all *inlineInstances) close() {
	for _, own := range all.own {
		own.close()
	}
	all.common.close()
	*all = inlineInstances{}
}
