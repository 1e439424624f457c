package service

// Absence supposes that some nodes can't vote, and asks which groups would then have no majority.
type Absence struct {
	// Nodes are those to be lost. Only groups with a voter on one of them count, besides the root and the directory. With none, all groups do.
	Nodes []string `json:"nodes,omitempty"`
	// Out are the others that can't vote.
	Out []string `json:"out,omitempty"`
	// Surveying are nodes that can't yet vote in some of their groups, after a start. Only they know in which.
	Surveying []string `json:"surveying,omitempty"`
	// Unvouched gives, for a node that has booted, the peers beside which it can't vote.
	Unvouched map[string][]string `json:"unvouched,omitempty"`
	// Unreached gives, for a node, the peers that it can't reach, though they aren't out.
	Unreached map[string][]string `json:"unreached,omitempty"`
}

// Shortfall is the answer to an Absence.
type Shortfall struct {
	Groups int      `json:"groups"`           // at least so many would have no majority
	Some   []string `json:"some,omitempty"`   // of them
	Needed []string `json:"needed,omitempty"` // the nodes that are out, and vote in those
	// Uncounted are the nodes that should have counted, and didn't. Unless it is empty, there may be more groups.
	Uncounted []string `json:"uncounted,omitempty"`
}
