package copies

import "time"

const askStrandedEvery = 10 * time.Second

// checkStranded follows a failed push. It asks whether the group is lost for good, if a repair or a drain waits for the stream.
func (sp *pendingLog) checkStranded() {
	k := sp.keeper
	if k.Now() >= sp.askAt && (sp.atRisk() || k.Draining()) {
		sp.askAt = k.Now() + askStrandedEvery
		k.places.Stranded(sp.Group, func(stranded bool) { sp.stranded = stranded && !sp.placed })
	}
}

// Remnants counts the Streams of groups that can never have a quorum again.
func (k *Keeper) Remnants() (streams int) {
	for _, sp := range k.pendingLogs {
		if sp.stranded {
			streams++
		}
	}
	return streams
}
