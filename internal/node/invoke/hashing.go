package invoke

import (
	"crypto/sha256"
	"encoding/binary"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// seedHashing follows each choice of a call's code.
func (job *Job) seedHashing(c *route.Call, header *state.Header) {
	if job.Private = !job.Write || header.Level != call.Causal; !job.Private {
		job.HashSeed = hashSeed(job.Code, c.Group, c.ID)
	}
}

// hashSeed gives all runs of a causal request one order of maps, since a cut-off site may answer one before it is known which counts.
// The version's secret, which the runner adds, keeps a player from choosing that order by the ID.
func hashSeed(code function.Code, group state.Group, id state.RequestID) uint64 {
	if id == "" {
		return 0
	}
	var room [256]byte
	sum := sha256.Sum256(append(append(append(room[:0], code.Module...), group...), id...))
	return binary.LittleEndian.Uint64(sum[:])
}
