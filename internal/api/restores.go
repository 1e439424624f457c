package api

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

func (s *Server) raiseBarrier(x *exchange) *call.Error {
	var body schema.RestoreStep
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.Restore == "" || len(body.Restore) > call.MaxNameBytes || body.Step < 1 {
		return call.Errorf(call.BadRequest, `the body must give "restore", a name that no other has had, and "step", from 1`)
	}
	if body.Reopen && len(body.Close) > 0 {
		return call.Errorf(call.BadRequest, `the body may give "close" or "reopen", but not both`)
	}
	barrier, err := Ask(x.Context(), s, func(n service.Node, done func(uint64, *call.Error)) {
		after := cmp.Or(body.After, new(n.Barrier()))
		unaware := body.Step == 1 && body.Close == nil && !body.Reopen
		n.RaiseBarrier(service.RestoreStep{Restore: body.Restore, Step: body.Step, After: *after, Close: body.Close, Reopen: body.Reopen, Unaware: unaware}, done)
	})
	return x.send(schema.Raised{Barrier: barrier}, err)
}

func (s *Server) showBarrier(x *exchange) *call.Error {
	if err := s.readRoot(x); err != nil {
		return err
	}
	barrier, err := Look(x.Context(), s, service.Node.Barrier)
	return x.send(schema.Raised{Barrier: barrier}, err)
}

// barrier is zero unless the request is a restore's.
func (x *exchange) barrier() uint64 {
	barrier, _ := strconv.ParseUint(x.header(schema.Barrier), 10, 64) // checkBarrier refuses a malformed one
	return barrier
}

// checkBarrier refuses a request of a step that is over. The node has just read the root.
func (s *Server) checkBarrier(x *exchange) *call.Error {
	if x.header(schema.Barrier) == "" {
		return nil
	}
	latest, err := Look(x.Context(), s, service.Node.Barrier)
	if err == nil && (latest == 0 || x.barrier() != latest) {
		return call.Errorf(call.Conflict, "that step of a restore is over, or another restore has begun")
	}
	return err
}

const progressSetting = "api/restore"

type storedProgress struct {
	schema.RestoreProgress
	Lapses time.Time `json:"lapses"`
}

func decodeProgress(stored []byte) (p storedProgress) {
	_ = json.Unmarshal(stored, &p) // it is empty until the first restore
	return p
}

func (s *Server) restoreProgress(x *exchange) (schema.RestoreProgress, *call.Error) {
	stored, err := s.setting(x, progressSetting)
	if err != nil {
		return schema.RestoreProgress{}, err
	}
	p := decodeProgress(stored)
	p.Closed, err = Look(x.Context(), s, service.Node.ClosedFunctions)
	if s.now().After(p.Lapses) && len(p.Closed) == 0 {
		return schema.RestoreProgress{Barrier: p.Barrier}, err
	}
	if len(p.Ahead) > 0 && err == nil {
		var all []function.Deployment
		all, err = Look(x.Context(), s, service.Node.Functions)
		maps.DeleteFunc(p.Ahead, func(name string, version uint64) bool { return !isAhead(all, name, version) })
	}
	return p.RestoreProgress, err
}

// isAhead reports whether a version of a function has a migration that its current code lacks.
func isAhead(all []function.Deployment, name string, version uint64) bool {
	versions := slices.DeleteFunc(slices.Clone(all), func(d function.Deployment) bool { return d.Name != name })
	return version != 0 && version < uint64(len(versions)) && versions[len(versions)-1].Lacks(versions, version)
}

func (s *Server) showProgress(x *exchange) *call.Error { return x.send(s.restoreProgress(x)) }

func (s *Server) noteProgress(x *exchange) *call.Error {
	var next storedProgress
	if err := x.decode(&next.RestoreProgress); err != nil {
		return err
	}
	stages := []schema.RestoreStage{schema.Closing, schema.Importing, schema.Releasing, schema.Restored}
	if next.Barrier = x.barrier(); next.Barrier == 0 || !slices.Contains(stages, next.Stage) {
		return call.Errorf(call.BadRequest, `the request must have a %s, and give "stage": one of %v`, schema.Barrier, stages)
	}
	for {
		stored, err := s.setting(x, progressSetting)
		if err != nil {
			return err
		}
		if last := decodeProgress(stored); last.Barrier == next.Barrier && slices.Index(stages, last.Stage) >= slices.Index(stages, next.Stage) {
			return x.send(last.RestoreProgress, nil) // a repeat, perhaps a late one
		}
		next.Lapses, next.Closed = s.now().Add(call.MaxHold), nil
		value := mustJSON(next)
		err = s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
			n.Under(next.Barrier).SwapSetting(progressSetting, stored, value, done)
		})
		if err == nil || err.Code != call.Conflict || err.MaybeApplied {
			return x.send(next.RestoreProgress, err)
		}
		if err := s.readRoot(x); err != nil { // as when the step is over
			return err
		}
	}
}
