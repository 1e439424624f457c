package server

import "tagalong/internal/member"

// authority is a node's env.Authority.
type authority struct{ *life }

func (a authority) Regional(node string) bool {
	if node == a.cfg.Self.Name {
		return a.cfg.Self.Kind == member.Regional
	}
	return a.network.Regional(node)
}

func (a authority) Sign(message []byte) []byte {
	own := a.keys.get()
	if own.Authority == nil {
		return nil
	}
	return own.Authority.SignFor(own.Identity.Founding(), message)
}

func (a authority) Verify(message, signature []byte) bool {
	own := a.keys.Identity()
	return own.Root.SignedFor(own.Founding(), message, signature)
}
