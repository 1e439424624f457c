package api

import (
	"slices"
	"strings"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

const maxModuleBytes = 32 << 20

func (s *Server) listFunctions(x *exchange) *call.Error {
	all, err := Look(x.Context(), s, service.Node.Functions)
	for i, d := range all {
		all[i] = d.Whole()
	}
	return x.send(schema.Functions{Functions: orEmpty(all)}, err)
}

func (s *Server) deploy(x *exchange) *call.Error {
	name := x.names[0]
	if err := checkName("function", name); err != nil {
		return err
	}
	if strings.HasPrefix(name, "$") {
		return call.Errorf(call.BadRequest, `a function's name can't start with "$"`)
	}
	var version uint64
	if err := x.query("version", &version); err != nil {
		return err
	}
	module, err := x.body("module", maxModuleBytes)
	if err != nil {
		return err
	}
	return x.send(s.cfg.Host.Deploy(x.Context(), name, version, x.barrier(), module, x.URL.Query().Get("export")))
}

func (s *Server) rollBack(x *exchange) *call.Error {
	var body schema.Rollback
	if err := x.decode(&body); err != nil {
		return err
	}
	var becomes uint64
	if err := x.query("version", &becomes); err != nil {
		return err
	}
	name := x.names[0]
	return x.send(Ask(x.Context(), s, func(n service.Node, done func(function.Deployment, *call.Error)) {
		next, err := findVersion(n.Functions(), name, body.Version)
		if err != nil {
			done(next, err)
			return
		}
		if next.Version = becomes; body.Version == 0 { // after another deploy, "the one before" would be another
			next.Version = nextVersion(n.Functions(), name)
		}
		if becomes != 0 && becomes != next.Version {
			done(function.Deployment{}, call.Errorf(call.Conflict, "%q is at version %d here, not %d", name, next.Version-1, becomes-1))
			return
		}
		next.Secret = function.NewSecret()
		n.DeployVersion(next.Whole(), done)
	}))
}

func (s *Server) prepareBound(x *exchange) *call.Error {
	var body schema.NextBound
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.Bound < call.MinBound || body.Bound > call.MaxBound {
		return call.Errorf(call.BadRequest, `the body must give "bound_ns": from %d to %d`, call.MinBound, call.MaxBound)
	}
	name := x.names[0]
	return x.send(body, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.PrepareBound(name, body.Bound, done) }))
}

func nextVersion(all []function.Deployment, name string) uint64 {
	version := uint64(1)
	for _, d := range all {
		if d.Name == name {
			version = d.Version + 1
		}
	}
	return version
}

// findVersion gives a function's version, or for zero the one before its current.
func findVersion(all []function.Deployment, name string, version uint64) (found function.Deployment, _ *call.Error) {
	versions := slices.DeleteFunc(slices.Clone(all), func(d function.Deployment) bool { return d.Name != name })
	i := slices.IndexFunc(versions, func(d function.Deployment) bool { return d.Version == version })
	switch {
	case len(versions) == 0:
		return found, errNoFunction(name)
	case version == 0 && len(versions) == 1:
		return found, call.Errorf(call.Conflict, "function %q has no earlier version", name)
	case version == 0:
		return versions[len(versions)-2], nil
	case i < 0:
		return found, call.Errorf(call.NotFound, "function %q has no version %d", name, version)
	}
	return versions[i], nil
}

func errNoFunction(name string) *call.Error {
	return call.Errorf(call.NotFound, "there is no function %.200q", name)
}

func (s *Server) module(x *exchange) *call.Error {
	module, err := s.cfg.Host.Module(x.Context(), x.names[0])
	if err != nil {
		return err
	}
	return x.sendBytes("application/wasm", module)
}
