package service

import "tagalong/internal/call"

// MaxBulkGroupBytes bounds the groups that Bulk exports, so that an entry can have tens of thousands in flight.
const MaxBulkGroupBytes = 16 << 10

// Bulk is what a node offers for work on very many small groups. Each operation shares its trip to the directory with others.
type Bulk interface {
	// BulkExport gives a whole archive, or TooLarge.
	BulkExport(group call.Group, done func(archive []byte, err *call.Error))
}

// PartialList is the first cursor of a list that gives what it can, and doesn't say whether that is all.
const PartialList = "partial"

// ListMayLack begins the error that ends a list which has read all of the directory.
const ListMayLack = "the list may lack groups that were just born on nodes that are out of reach"
