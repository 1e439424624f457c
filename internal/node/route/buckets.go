package route

import "tagalong/internal/wire"

// Bucket is that of the call's group.
func (m *Call) Bucket() wire.Bucket { return m.Group.Bucket() }

func (m *where) Bucket() wire.Bucket { return m.Group.Bucket() }

// Bucket is the last byte of the call's number, which the entry chose: an answer names no group.
func (m *Answer) Bucket() wire.Bucket { return wire.Bucket(m.Number) }

// Bucket is that of the answer.
func (m *Offer) Bucket() wire.Bucket { return m.Answer.Bucket() }

func (m *consultation) Bucket() wire.Bucket { return wire.Bucket(m.Number) }
func (m *consulted) Bucket() wire.Bucket    { return wire.Bucket(m.Number) }
