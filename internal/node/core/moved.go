package core

// Moved counts the changes that a node has made to its groups, by their reason. One change may count in both.
type Moved struct{ Owners, Voters map[string]uint64 }

func countReason(counts *map[string]uint64, reason string) {
	if *counts == nil {
		*counts = map[string]uint64{}
	}
	(*counts)[reason]++
}
