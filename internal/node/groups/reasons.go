package groups

import (
	"tagalong/internal/call"
)

// A reason is why a call waits in its group's queue.
type reason struct {
	code call.Code // of the answer, if it waits too long
	what string
	// holds tells the entry not to repeat the call, which would only add to the load. Otherwise the entry may find a better way.
	holds bool
}

var (
	forOwner         = &reason{call.NoQuorum, "a change of owner", false}
	forTakeover      = &reason{call.NoQuorum, "a takeover", false}
	forVerdict       = &reason{call.NoQuorum, "its owner, which has just fallen silent", false}
	forRootToGrow    = &reason{call.NoQuorum, "three regionals to hold it", false}
	forClock         = &reason{call.Timeout, "its node to check the time", false}
	forCorroboration = &reason{call.Timeout, "other nodes to bear out the time", true}
	forCatalog       = &reason{call.Timeout, "its node to catch up with the cluster", false}
	forDirectory     = &reason{call.Timeout, "the directory to hear that it has moved", false}
	forSlowWrite     = &reason{call.Timeout, "a slow call", true}
	forEarlierCalls  = &reason{call.Overloaded, "earlier calls", true}
	forReplicas      = &reason{call.Overloaded, "its replicas to catch up", true}
	forDeletion      = &reason{call.Timeout, "its deletion to end", false}
	forImport        = &reason{call.Timeout, "its import to end", true}
	forVoters        = &reason{call.Timeout, "its voters to change", true}
	forOtherExports  = &reason{call.Overloaded, "other exports", true}
	forOtherMove     = &reason{call.Timeout, "another move", true}
	forLeftovers     = &reason{call.Timeout, "the writes that its sites took under an earlier release", true}
	forSession       = &reason{call.SessionBehind, "writes that this session has seen at another site", true}
	forEnds          = &reason{call.SessionBehind, "the end of keys that this session has seen end at another site", true}
)

// stopsAllWrites is true of the reasons that are the same for a group's every write.
func (r *reason) stopsAllWrites() bool {
	return r == forSlowWrite || r == forEarlierCalls || r == forReplicas
}
