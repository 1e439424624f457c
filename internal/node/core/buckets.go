package core

import "tagalong/internal/wire"

func (a *address) Bucket() wire.Bucket  { return a.Group.Bucket() }
func (r *release) Bucket() wire.Bucket  { return r.Group.Bucket() }
func (r *released) Bucket() wire.Bucket { return r.Group.Bucket() }
func (m *inquiry) Bucket() wire.Bucket  { return m.Group.Bucket() }
func (m *finding) Bucket() wire.Bucket  { return m.Group.Bucket() }

// Bucket is that of the answer which the vote goes with.
func (v *Vote) Bucket() wire.Bucket { return wire.Bucket(v.Number) }
