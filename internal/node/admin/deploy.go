package admin

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/version"
)

// Deploy implements service.Node.
func (s *Service) Deploy(name string, code function.Code, manifest function.Manifest, done func(function.Deployment, *call.Error)) {
	s.DeployVersion(function.Deployment{Name: name, Code: code, Manifest: manifest}, done)
}

// DeployVersion implements service.Node.
func (s *Service) DeployVersion(next function.Deployment, done func(function.Deployment, *call.Error)) {
	name := next.Name
	err := invoke.CheckName(call.Group{Function: name, Name: name})
	if err == nil && (strings.HasPrefix(name, "$") || strings.Contains(name, "/")) {
		err = call.Errorf(call.BadRequest, "a function's name can't begin with $ or hold a slash: %q", name)
	}
	if err == nil && len(next.Manifest.Migrations) > 0 {
		err = s.needs(version.Fourth, "a list of migrations")
	}
	if err != nil {
		done(function.Deployment{}, err)
		return
	}
	next.Manifest.Level = max(next.Manifest.Level, call.Strict)
	s.openFeed(&next, func(err *call.Error) {
		if err != nil {
			done(function.Deployment{}, err)
		} else {
			s.deploy(next, done)
		}
	})
}

func (s *Service) deploy(next function.Deployment, done func(function.Deployment, *call.Error)) {
	s.catalog.Deploy(next, nil, func(deployed function.Deployment, err *call.Error) {
		if err != nil && err.Code == call.Conflict {
			s.catalog.Refresh(func(*call.Error) {
				versions := s.catalog.Versions(next.Name)
				if next.Version != 0 && next.Version <= uint64(len(versions)) || next.Barrier == 0 && function.CheckNext(versions, &next) != nil {
					done(deployed, err)
				} else {
					s.changeLevel(next, err, done)
				}
			})
		} else {
			done(deployed, err)
		}
	})
}

// PrepareBound implements service.Node.
func (s *Service) PrepareBound(function string, bound time.Duration, done func(*call.Error)) {
	s.catalog.PrepareBound(function, bound, done)
}
