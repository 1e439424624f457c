package admin

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
)

// changeLevels makes a release in which some functions have a new level, unless a group would be left at another: the code would count on a promise that it doesn't keep.
// Every node that can let a group be born must have seen its notice before it looks, and a birth after that calls it off.
func (s *Service) changeLevels(release, changing []function.Deployment, done func([]function.Deployment, *call.Error)) {
	notices := map[string][]byte{}
	finish := func(deployed []function.Deployment, err *call.Error) {
		for _, d := range changing {
			if notice := notices[d.Name]; notice != nil {
				s.catalog.WithdrawNotice(d.Name, notice)
			}
		}
		done(deployed, err)
	}
	inTurn(changing, func(next *function.Deployment, done func(*call.Error)) {
		change := fmt.Sprintf("%q is %s, and this version is %s", next.Name, s.catalog.Current(next.Name).Manifest.Level, next.Manifest.Level)
		s.catalog.GiveNotice(next.Name, func(notice []byte, err *call.Error) {
			if notices[next.Name] = notice; err != nil {
				done(call.Errorf(call.NoQuorum, "%s, and the root is out of reach: %s", change, err.Detail))
				return
			}
			s.checkLevel(next.Name, next.Manifest.Level, func(err *call.Error) {
				if err != nil {
					err = call.Errorf(err.Code, "%s, but %s", change, err.Detail)
				}
				done(err)
			})
		})
	}, func(err *call.Error) {
		if err != nil {
			finish(nil, err)
		} else {
			s.catalog.Release(release, notices, finish)
		}
	})
}

// noticeFor is how long a change of level waits for nodes that are out. Each need be heard only once, so outages that come and go don't add up.
const noticeFor = 15 * time.Second

// spreadNotice gives those of some members that could let a group be born, and haven't been heard in time.
func (s *Service) spreadNotice(function string, members []member.Member, until time.Duration, done func(needed []member.Member, _ *call.Error)) {
	s.callRoll(function, members, func(silent []member.Member, places []catalog.Birthplace, err *call.Error) {
		// Regionals hold the directory.
		needed := slices.DeleteFunc(silent, func(m member.Member) bool {
			return m.Kind != member.Regional && !votingAt(places, m) || mutant.On("level changes though a node has had no notice")
		})
		if err != nil || len(needed) == 0 || s.mesh.Now() >= until || slices.ContainsFunc(needed, func(m member.Member) bool { return s.mesh.Health.Lost(m.ID) }) {
			done(needed, err)
		} else {
			s.queries.after(s.mesh.Now()+askRelianceEvery, func() { s.spreadNotice(function, needed, until, done) })
		}
	})
}

// checkLevel gives an error if a group of the function is at another level, or could be born at one unseen.
func (s *Service) checkLevel(function string, level call.Level, done func(*call.Error)) {
	s.spreadNotice(function, s.roll(), s.mesh.Now()+noticeFor, func(needed []member.Member, err *call.Error) {
		if err != nil {
			done(err)
			return
		}
		s.findAtOtherLevel(function, level, cursor{}, func(group string, err *call.Error) {
			switch {
			case group != "":
				done(call.Errorf(call.Conflict, "a group keeps its level for life, and %q is not %s: deploy it under another name", function+"/"+group, level))
			case len(needed) > 0:
				done(call.Errorf(call.NoQuorum, "a group could be born at the earlier level on nodes that are out of reach (%s): bring them back or remove them", namesOf(needed)))
			default:
				done(err)
			}
		})
	})
}

// findAtOtherLevel gives one of a function's listed groups that is not at a level, or nothing.
func (s *Service) findAtOtherLevel(function string, level call.Level, at cursor, done func(string, *call.Error)) {
	s.readPage(directory.List, function, level, at, func(names []string, next cursor, err *call.Error) {
		switch {
		case len(names) > 0:
			done(names[0], nil)
		case err != nil || next.shard == directory.Shards:
			done("", err)
		default:
			s.findAtOtherLevel(function, level, next, done)
		}
	})
}
