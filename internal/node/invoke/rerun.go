package invoke

import (
	"bytes"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

// Spooled describes a site's finished job, whose copy held its stream up to base when the run began. It shares no memory with the call.
func (job *Job) Spooled(base uint64) state.Run {
	return state.Run{
		Method: strings.Clone(job.Method), Argument: bytes.Clone(job.Argument), Caller: call.Caller{Kind: job.Caller.Kind, ID: strings.Clone(job.Caller.ID)},
		Now: job.Now.UnixMilli(), Seed: job.Seed, Base: base,
	}
}
