package service

// Snapshots counts the copies of whole groups that a node has sent, by cause.
type Snapshots map[string]Copied

// Copied is a number of copies, and their size in all.
type Copied struct {
	Count uint64 `json:"count"`
	Bytes uint64 `json:"bytes"`
}

// Add counts more under a cause.
func (s Snapshots) Add(cause string, count, bytes uint64) {
	s[cause] = Copied{s[cause].Count + count, s[cause].Bytes + bytes}
}
