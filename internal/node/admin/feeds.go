package admin

import (
	"cmp"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// openFeed comes before a deploy, so that a function which feeds always has its shards.
func (s *Service) openFeed(next *function.Deployment, done func(*call.Error)) {
	if err := s.needs(version.Fourth, "a complete feed"); err != nil && len(next.Manifest.FeedReaders) > 0 {
		done(err)
	} else if !next.Manifest.Feed || feed.EverOn(s.catalog.Versions(next.Name)) {
		done(nil)
	} else {
		feed.Send(s.lanes.Send).Create(next.Name, done)
	}
}

// resolveFeed makes sure of a function, and of its reader unless that is empty.
func (s *Service) resolveFeed(function, reader string, done func(feed.Policy, *call.Error)) {
	s.lanes.Resolve(call.Group{Function: function, Name: function}, call.Caller{}, func(err *call.Error) {
		policy := s.feedPolicies()(function)
		if err == nil && reader != "" {
			err = policy.CheckReader(function, reader)
		}
		done(policy, err)
	})
}

func (s *Service) history() state.History { return s.mesh.Guard.HistoryAt(s.mesh.Links.Version) }

// ReadFeed implements service.Changes.
func (s *Service) ReadFeed(function string, q service.FeedQuery, done func(service.PageDecoder, *call.Error)) {
	s.resolveFeed(function, q.As, func(_ feed.Policy, err *call.Error) {
		if err != nil {
			done(nil, err)
		} else {
			feed.Send(s.lanes.Send).Read(function, s.history(), q, func(decode service.PageDecoder, err *call.Error) {
				if err == nil {
					decode = feed.MarkStaged(decode, function, s.catalog.Versions(function))
				}
				done(decode, err)
			})
		}
	})
}

// AcknowledgeFeed implements service.Changes.
func (s *Service) AcknowledgeFeed(function, reader, cursor string, done func(*call.Error)) {
	s.resolveFeed(function, reader, func(_ feed.Policy, err *call.Error) {
		if err != nil {
			done(err)
		} else {
			feed.Send(s.lanes.Send).Acknowledge(function, s.history(), reader, cursor, done)
		}
	})
}

// ShowFeed implements service.Changes.
func (s *Service) ShowFeed(function string, done func(service.FeedStatus, *call.Error)) {
	s.resolveFeed(function, "", func(policy feed.Policy, err *call.Error) {
		if err = cmp.Or(err, s.needs(version.Fourth, "a feed's status")); err != nil {
			done(service.FeedStatus{}, err)
		} else {
			feed.Send(s.lanes.Send).Show(function, policy, done)
		}
	})
}

// MayChangeFeed implements service.Changes.
func (s *Service) MayChangeFeed(function, reader string, done func(uint64, *call.Error)) {
	s.resolveFeed(function, reader, func(_ feed.Policy, err *call.Error) {
		if err == nil && !feed.EverOn(s.catalog.Versions(function)) {
			err = feed.ErrNoFeed(function)
		}
		done(uint64(len(s.catalog.Versions(function))), cmp.Or(s.needs(version.Fourth, "a feed's settings"), err))
	})
}
