package api

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

// Each of these endpoints makes one release: the next versions of some functions, which go live together.
// A request may say what version each is to become, so that one which was given up undoes no later release.

const maxModuleBytes = 32 << 20

func (s *Server) deploy(x *exchange) *call.Error {
	next := function.Deployment{Name: x.names[0], Code: function.Code{Export: x.URL.Query().Get("export")}, Barrier: x.barrier()}
	if err := cmp.Or(x.query("version", &next.Version), x.query("unlisted", &next.Unlisted)); err != nil {
		return err
	}
	if x.URL.Query().Has("share") { // which would otherwise ship to everyone
		return call.Errorf(call.BadRequest, "a share is given to POST /v1/releases")
	}
	return x.sendFirst(s.deployBody(x, next))
}

func (s *Server) deployModule(x *exchange) *call.Error {
	query := x.URL.Query()
	names, exports, versions := query["function"], query["export"], query["version"]
	if len(versions) > 0 && len(versions) != len(names) || len(exports) > 0 && len(exports) != len(names) {
		return call.Errorf(call.BadRequest, "give a version for each function, or for none; and likewise an export")
	}
	next := make([]function.Deployment, len(names))
	for i, name := range names {
		next[i].Name, next[i].Code.Export = name, name
	}
	for i, export := range exports {
		next[i].Code.Export = export
	}
	for i, text := range versions {
		var err error
		if next[i].Version, err = strconv.ParseUint(text, 10, 64); err != nil {
			return call.Errorf(call.BadRequest, "parameter version can't be %.40q", text)
		}
	}
	return x.sendAll(s.deployBody(x, next...))
}

func (s *Server) deployBody(x *exchange, next ...function.Deployment) ([]function.Deployment, *call.Error) {
	for _, d := range next {
		if err := checkName("function", d.Name); err != nil {
			return nil, err
		} else if strings.HasPrefix(d.Name, "$") {
			return nil, call.Errorf(call.BadRequest, `a function's name can't start with "$"`)
		}
	}
	share := new(1.0)
	if err := x.query("share", &share); err != nil {
		return nil, err
	} else if share == nil || *share <= 0 || *share > 1 || x.URL.Query().Has("share") && x.URL.Query().Get("share") == "" {
		return nil, call.Errorf(call.BadRequest, "the share must be above 0, and 1 at most")
	}
	module, err := x.body("module", maxModuleBytes)
	if err != nil {
		return nil, err
	}
	return s.Deploy(x.Context(), module, *share, next...)
}

// Deploy gives a share of some functions' groups the code of a module, or of all that it has if none is named. A new function has no other code to run.
func (s *Server) Deploy(ctx context.Context, module []byte, share float64, next ...function.Deployment) ([]function.Deployment, *call.Error) {
	next, err := s.cfg.Host.Upload(ctx, module, next)
	if err != nil {
		return nil, err
	}
	return s.release(ctx, func(all deployments) (_ []function.Deployment, err *call.Error) {
		for i, d := range next {
			if versions := all.of(d.Name); share < 1 && len(versions) > 0 {
				if next[i], err = versions[len(versions)-1].WithShare(d, share); err != nil {
					return nil, err
				}
				next[i].Left = d.Left
				if err := all.follow(&next[i], d.Version); err != nil {
					return nil, err
				}
			}
		}
		return next, nil
	})
}

// setShare changes it for all the functions that are staged from one module.
func (s *Server) setShare(x *exchange) *call.Error {
	var body schema.Share
	var becomes uint64
	if err := cmp.Or(x.decode(&body), x.query("version", &becomes)); err != nil {
		return err
	} else if body.Share == nil || *body.Share < 0 || *body.Share > 1 {
		return call.Errorf(call.BadRequest, `the body must give "share": from 0 to 1`)
	}
	name := x.names[0]
	return x.sendAll(s.release(x.Context(), func(all deployments) ([]function.Deployment, *call.Error) {
		if versions := all.of(name); len(versions) > 0 && versions[len(versions)-1].Stage == nil {
			return nil, call.Errorf(call.Conflict, "%q has no staged code", name)
		}
		next, err := all.changeModule(name, becomes, func(versions []function.Deployment) (function.Deployment, *call.Error) {
			current := versions[len(versions)-1]
			if current.Stage == nil {
				return function.Deployment{}, nil
			}
			return current.WithShare(current.Staged(), *body.Share)
		})
		if err == nil && *body.Share > 0 {
			next[0].Left = nil // that code is meant to stay
		}
		return next, err
	}))
}

func (s *Server) rollBack(x *exchange) *call.Error {
	var body schema.Rollback
	var becomes uint64
	if err := cmp.Or(x.decode(&body), x.query("version", &becomes)); err != nil {
		return err
	}
	name := x.names[0]
	return x.sendFirst(s.release(x.Context(), func(all deployments) ([]function.Deployment, *call.Error) {
		versions := all.of(name)
		switch {
		case len(versions) == 0:
			return nil, errNoFunction(name)
		case body.Version > uint64(len(versions)):
			return nil, call.Errorf(call.NotFound, "function %q has no version %d", name, body.Version)
		case body.Version != 0:
			next := versions[body.Version-1].Whole()
			next.Version, next.Rollback = becomes, true
			return []function.Deployment{next}, nil
		}
		next, ok := function.Previous(versions)
		if !ok {
			return nil, errNoOlderCode(name)
		}
		err := all.follow(&next, becomes)
		return []function.Deployment{next}, err
	}))
}

// rollBackModule leaves a function that has had no other code, and names it.
func (s *Server) rollBackModule(x *exchange) *call.Error {
	var becomes uint64
	if err := cmp.Or(x.decode(&struct{}{}), x.query("version", &becomes)); err != nil { // a body that names a version must not be passed over
		return err
	}
	name := x.names[0]
	return x.sendAll(s.release(x.Context(), func(all deployments) ([]function.Deployment, *call.Error) {
		return all.changeModule(name, becomes, func(versions []function.Deployment) (function.Deployment, *call.Error) {
			next, ok := function.Previous(versions)
			if !ok && versions[0].Name == name {
				return next, errNoOlderCode(name)
			}
			return next, nil
		})
	}))
}

func errNoOlderCode(name string) *call.Error {
	return call.Errorf(call.Conflict, "function %q has no earlier version to go back to. Code that was rolled back comes back only by its number", name)
}

// release plans within a turn. What the first of a plan has as Left goes to the first of the answer, and not to the catalog.
func (s *Server) release(ctx context.Context, plan func(deployments) ([]function.Deployment, *call.Error)) ([]function.Deployment, *call.Error) {
	return Ask(ctx, s, func(n service.Node, done func([]function.Deployment, *call.Error)) {
		next, err := plan(n.Functions())
		if err != nil {
			done(nil, err)
			return
		}
		left := next[0].Left
		for i := range next {
			next[i].Secret, next[i].Left = function.NewSecret(), nil
		}
		n.Release(next, func(deployed []function.Deployment, err *call.Error) {
			if deployed = slices.Clone(deployed); len(deployed) > 0 {
				deployed[0].Left = left
			}
			done(deployed, err)
		})
	})
}

func (x *exchange) sendAll(deployed []function.Deployment, err *call.Error) *call.Error {
	return x.send(schema.Functions{Functions: deployed}, err)
}

func (x *exchange) sendFirst(deployed []function.Deployment, err *call.Error) *call.Error {
	if err != nil {
		return err
	}
	return x.send(deployed[0], nil)
}

// deployments are every version of every function, by name and version.
type deployments []function.Deployment

func (all deployments) of(name string) []function.Deployment {
	return slices.DeleteFunc(slices.Clone(all), func(d function.Deployment) bool { return d.Name != name })
}

// follow makes a version that was worked out from the current one the next or none, since after another deploy it would be another.
// The caller may have asked for a number. If that is past, the root takes the request only as a repeat.
func (all deployments) follow(next *function.Deployment, asked uint64) *call.Error {
	number := uint64(len(all.of(next.Name))) + 1
	if next.Version = cmp.Or(asked, number); asked > number {
		return call.Errorf(call.Conflict, "%q is at version %d here, not %d", next.Name, number-1, asked-1)
	}
	return nil
}

// changeModule plans the next version of each function whose newest code is in the same module as one's. A change that has no name is none, and leaves its function.
func (all deployments) changeModule(name string, becomes uint64, change func(versions []function.Deployment) (function.Deployment, *call.Error)) (release []function.Deployment, _ *call.Error) {
	newest := func(d function.Deployment) string { return d.Modules()[len(d.Modules())-1] }
	own := all.of(name)
	if len(own) == 0 {
		return nil, errNoFunction(name)
	} else if becomes != 0 && becomes != uint64(len(own))+1 {
		return nil, call.Errorf(call.Conflict, "%q is at version %d here, not %d", name, len(own), becomes-1)
	}
	var left []string
	for i, d := range all {
		if current := i+1 == len(all) || all[i+1].Name != d.Name; !current || newest(d) != newest(own[len(own)-1]) {
			continue
		}
		next, err := change(all.of(d.Name))
		if err != nil {
			return nil, err
		} else if next.Version = d.Version + 1; next.Name != "" {
			release = append(release, next)
		} else {
			left = append(left, d.Name)
		}
	}
	release[0].Left = left
	return release, nil
}
