package main

// A flaw breaks one rule.
type flaw string

const (
	sound            flaw = ""
	coversDetached   flaw = "a sync covers a turn that has yet to return"
	namesNext        flaw = "a detached turn names the next sync"
	namesInFlight    flaw = "a turn that has returned names the sync in flight"
	neverWaits       flaw = "syncs go on without a lane"
	bidIgnoresLeeway flaw = "a bid is won without allowing for the leeway"
	countIsMark      flaw = "a lane takes the node's count for a mark of its own"
	ownEvidenceOnly  flaw = "a lane awaits only its own stored counts"
	mergesLate       flaw = "a lane's unconfirmed writes are merged after its writes"
	forgetsDetached  flaw = "a detached lane's owners keep no unconfirmed write"
	listsLive        flaw = "a sync takes a detached lane's own writes as they are now"
	logsLate         flaw = "a promise is logged after its frame"
	logsUnderNamed   flaw = "a promise is logged under the count that it names"
	retiresAnyTime   flaw = "a layer retires during a turn"
	vouchesAnyTime   flaw = "a node vouches during a lane's turn"
	keepsOldPass     flaw = "a lane keeps the old pass"
)

var flaws = []flaw{
	coversDetached, namesNext, namesInFlight, neverWaits, bidIgnoresLeeway, countIsMark, ownEvidenceOnly, mergesLate,
	forgetsDetached, listsLive, logsLate, logsUnderNamed, retiresAnyTime, vouchesAnyTime, keepsOldPass,
}
