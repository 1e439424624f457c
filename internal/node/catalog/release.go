package catalog

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
)

// releaseMethod is deployMethod for several functions, in one write. It is new in version.Fourth.
const releaseMethod = "release"

// Release deploys some functions, all or none. It has the nodes load the code first and only then makes it current, so that no call waits for a compiler.
// A change of a function's level is a Conflict unless its notice still stands.
func (k *Catalog) Release(release []function.Deployment, levelNotices map[string][]byte, done func([]function.Deployment, *call.Error)) {
	requests, waiting := make([]deployRequest, len(release)), 1
	var failure *call.Error
	ready := func(err *call.Error) {
		if err != nil && (failure == nil || failure.RetryAfter != 0 && (err.RetryAfter == 0 || err.RetryAfter > failure.RetryAfter)) {
			failure = err // the one that takes longest to pass
		}
		if waiting--; waiting == 0 && failure != nil {
			done(nil, failure)
		} else if waiting == 0 {
			k.preload(requests, func() { k.release(requests, done) })
		}
	}
	for i, next := range release {
		req, current := &requests[i], k.Current(next.Name)
		req.Deployment, req.Notice = next, levelNotices[next.Name]
		if current == nil || !lowersBound(k.highestBound(current), &next) || current.Manifest.Level != next.Manifest.Level && req.Notice == nil {
			continue
		}
		req.Version = cmp.Or(next.Version, current.Version+1) // the announcement holds for no other
		waiting++
		k.lowerBound(current, declaredBound(&next), func(notice []byte, err *call.Error) {
			req.BoundNotice = notice
			ready(err)
		})
	}
	ready(nil)
}

func (k *Catalog) preload(requests []deployRequest, done func()) {
	var modules []string
	for _, req := range requests {
		modules = append(modules, req.Modules()...)
	}
	modules = slices.Compact(slices.Sorted(slices.Values(modules)))
	waiting := len(modules)
	for _, module := range modules {
		k.spread(module, func() {
			if waiting--; waiting == 0 {
				done()
			}
		})
	}
}

func (k *Catalog) release(requests []deployRequest, done func([]function.Deployment, *call.Error)) {
	for i := range requests {
		req := &requests[i]
		req.Restoring, req.Date, req.Key = req.Barrier, k.Time.Now().UnixMilli(), req.Secret
		req.KeepsOld = req.Unlisted && req.Barrier != 0 && k.Version() >= version.Fifth
	}
	deployed := make([]function.Deployment, len(requests))
	method, argument, result := releaseMethod, any(requests), any(&deployed)
	if len(requests) == 1 {
		method, argument, result = deployMethod, requests[0], &deployed[0]
	}
	k.edit(method, argument, func(answer []byte, err *call.Error) {
		switch {
		case err != nil:
			done(nil, err)
		case !fromJSON(answer, result):
			done(nil, &call.Error{Code: call.Timeout, Detail: "the root's answer was unreadable", MaybeApplied: true})
		case requests[0].Restoring != 0:
			done(deployed, nil)
		default:
			k.findUnaware(deployed, requests[0].Date, func() { k.awaitFeeders(deployed, func() { done(deployed, nil) }) })
		}
	})
}

// awaitFeeders holds the answer back if a release makes a feed complete. From then on a write is either reported, or late enough to stop the reader.
func (k *Catalog) awaitFeeders(deployed []function.Deployment, done func()) {
	completes := func(d function.Deployment) bool {
		first := function.FirstComplete(k.Versions(d.Name))
		return d.Version > 1 && len(d.Manifest.FeedReaders) > 0 && (first == nil || first.Version == d.Version)
	}
	if !slices.ContainsFunc(deployed, completes) || mutant.On("a reader's deploy awaits no node") {
		done()
		return
	}
	k.rollCall(2*function.ReaderGrace, func([]string, time.Duration) { done() })
}

// release takes functions that all differ, since none sees another's entry. A node takes in all of a write's entries at once.
func (r root) release(requests []deployRequest) (whole function.Outcome) {
	var results []json.RawMessage
	for _, req := range requests {
		one := r.deploy(req)
		if one.Err != nil && mutant.On("a release goes live in part") && len(whole.Effects) > 0 {
			break
		} else if one.Err != nil {
			return one
		}
		if len(one.Effects) > 0 {
			r.added++
		}
		results, whole.Effects = append(results, one.Result), append(whole.Effects, one.Effects...)
	}
	whole.Result = toJSON(results)
	return whole
}
