package invoke

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Logged describes a site's finished job, whose copy held its stream up to base when the run began. It shares no memory with the call.
func (job *Job) Logged(base uint64) state.Run {
	return state.Run{
		Method: strings.Clone(job.Method), Argument: bytes.Clone(job.Argument), Caller: call.Caller{Kind: job.Caller.Kind, ID: strings.Clone(job.Caller.ID)},
		Now: job.Now.UnixMilli(), Seed: job.Seed, Base: base,
	}
}

// seedHashing follows each choice of a call's code.
func (job *Job) seedHashing(c *route.Call, header *state.Header) {
	if job.Private = !job.Write || header.Level != call.Causal; !job.Private {
		job.HashSeed = hashSeed(job.Code, c.Group, c.ID)
	}
}

// hashSeed gives all runs of a causal request one order of maps, since a blind one is answered before it is known which counts.
// The version's secret, which the runner adds, keeps a player from choosing that order by the ID.
func hashSeed(code function.Code, group state.Group, id state.RequestID) uint64 {
	if id == "" {
		return 0
	}
	var room [256]byte
	sum := sha256.Sum256(append(append(append(room[:0], code.Module...), group...), id...))
	return binary.LittleEndian.Uint64(sum[:])
}

// PrepareRerun binds a stream's write to the code, the time and the chance of its site's run, so that the two differ only by the state.
// No migration commits while a stream is open, so that code still fits. If it can't, it gives the answer.
func (iv *Invoker) PrepareRerun(group state.Group, w *state.Write) (*Job, *route.Answer) {
	name, ran := group.Public(), w.Record.FunctionVersion
	versions := iv.Catalog.Versions(name.Function)
	if ran == 0 || uint64(len(versions)) < ran {
		iv.Catalog.Refresh(nil)
		return nil, route.NotNow(call.Timeout, "version %d of %q has yet to reach the group's node", ran, name.Function)
	}
	d := &versions[ran-1]
	if refusal := iv.load(d); refusal != nil {
		return nil, refusal
	}
	return &Job{Version: ran, Reruns: w, Invocation: function.Invocation{
		Code: d.Code, Secret: d.Secret, Group: name, Method: w.Run.Method, Write: true, Argument: w.Argument(), Caller: w.Run.Caller,
		Now: time.UnixMilli(w.Run.Now), Seed: w.Run.Seed, HashSeed: hashSeed(d.Code, group, w.ID),
	}}, nil
}

// MigratedSince reports whether some version after the one that ran a write has a migration, or may have.
func (iv *Invoker) MigratedSince(group state.Group, w *state.Write) bool {
	versions, ran := iv.Catalog.Versions(group.Public().Function), w.Record.FunctionVersion
	return uint64(len(versions)) < ran || function.MigrationSince(versions, ran) != nil
}
