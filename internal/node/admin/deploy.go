package admin

import (
	"slices"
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
	s.Release([]function.Deployment{next}, func(deployed []function.Deployment, err *call.Error) {
		done(append(deployed, function.Deployment{})[0], err)
	})
}

// Release implements service.Node.
func (s *Service) Release(release []function.Deployment, done func([]function.Deployment, *call.Error)) {
	release = slices.Clone(release)
	for i := range release {
		if err := s.checkDeploy(release, i); err != nil {
			done(nil, err)
			return
		}
		release[i].Manifest.Level = max(release[i].Manifest.Level, call.Strict)
	}
	inTurn(release, s.openFeed, func(err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			s.release(release, done)
		}
	})
}

func (s *Service) checkDeploy(release []function.Deployment, i int) *call.Error {
	next := &release[i]
	switch err := invoke.CheckName(call.Group{Function: next.Name, Name: next.Name}); {
	case err != nil:
		return err
	case strings.HasPrefix(next.Name, "$") || strings.Contains(next.Name, "/"):
		return call.Errorf(call.BadRequest, "a function's name can't begin with $ or hold a slash: %q", next.Name)
	case slices.ContainsFunc(release[:i], func(d function.Deployment) bool { return d.Name == next.Name }):
		return call.Errorf(call.BadRequest, "the release has %q twice", next.Name)
	case len(next.Manifest.Migrations) > 0:
		return s.needs(version.Fourth, "a list of migrations")
	case next.Manifest.Attendance.Declared():
		return s.needs(version.Fourth, "attendance")
	case next.Stage != nil:
		return s.needs(version.Fourth, "a staged release")
	case i > 0:
		return s.needs(version.Fourth, "a release of several functions")
	}
	return nil
}

// inTurn takes a step for each function, until one fails.
func inTurn(release []function.Deployment, step func(*function.Deployment, func(*call.Error)), done func(*call.Error)) {
	if len(release) == 0 {
		done(nil)
		return
	}
	step(&release[0], func(err *call.Error) {
		if err != nil {
			done(err)
		} else {
			inTurn(release[1:], step, done)
		}
	})
}

// release gives notice of a change of level only once the root has refused it, and would have no other objection.
func (s *Service) release(release []function.Deployment, done func([]function.Deployment, *call.Error)) {
	s.catalog.Release(release, nil, func(deployed []function.Deployment, err *call.Error) {
		if err == nil || err.Code != call.Conflict {
			done(deployed, err)
			return
		}
		s.catalog.Refresh(func(*call.Error) {
			var changing []function.Deployment
			for _, next := range release {
				versions := s.catalog.Versions(next.Name)
				if len(versions) == 0 || versions[len(versions)-1].Manifest.Level == next.Manifest.Level {
					continue
				}
				if next.Version != 0 && next.Version <= uint64(len(versions)) || next.Barrier == 0 && function.CheckNext(versions, next) != nil {
					changing = nil
					break
				}
				changing = append(changing, next)
			}
			if len(changing) == 0 {
				done(nil, err)
			} else {
				s.changeLevels(release, changing, done)
			}
		})
	})
}

// PrepareBound implements service.Node.
func (s *Service) PrepareBound(function string, bound time.Duration, done func(*call.Error)) {
	s.catalog.PrepareBound(function, bound, done)
}
