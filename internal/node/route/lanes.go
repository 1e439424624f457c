package route

import (
	"cmp"

	"tagalong/internal/wire"
)

// nextNumber passes over the numbers whose answers would go to another lane.
func (r *Router) nextNumber() {
	for r.number++; !r.Has(wire.Bucket(r.number)); {
		r.number++
	}
}

// sendAcross leaves a call to its group's lane, which has the voter and the routes.
func (r *Router) sendAcross(c Call, options Options, done func(*Answer)) {
	c.Began = cmp.Or(c.Began, r.Links.CatalogVersion())
	options.Recalls = nil // which would read this lane's calls on another thread
	other := (*r.siblings)[c.Group.Bucket().Lane(r.Lanes)]
	r.PostTo(other.Agenda, func() {
		other.Send(&c, options, func(a *Answer) { other.PostTo(r.Agenda, func() { done(a) }) })
	})
}
