package api

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

func (s *Server) feedStatus(x *exchange) (service.FeedStatus, *call.Error) {
	if err := checkFunction(x.names[0]); err != nil {
		return service.FeedStatus{}, err
	}
	return Ask(x.Context(), s, func(n service.Node, done func(service.FeedStatus, *call.Error)) { n.ShowFeed(x.names[0], done) })
}

func (s *Server) showFeed(x *exchange) *call.Error { return x.send(s.feedStatus(x)) }

func (s *Server) acknowledgeFeed(x *exchange) *call.Error {
	var given service.FeedAcknowledgement
	if err := checkFunction(x.names[0]); err != nil {
		return err
	}
	if err := x.decode(&given); err != nil {
		return err
	}
	return x.send(struct{}{}, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
		n.AcknowledgeFeed(x.names[0], x.names[1], given.Cursor, done)
	}))
}

func (s *Server) setFeedRetention(x *exchange) *call.Error {
	var given service.FeedRetention
	if err := x.decode(&given); err != nil {
		return err
	}
	switch keep, bytes := given.KeepSeconds, given.MaxBytes; {
	case keep != nil && (*keep < int64(service.MinFeedKeep/time.Second) || *keep > int64(service.MaxFeedKeep/time.Second)):
		return call.Errorf(call.BadRequest, "a feed can keep its changes for a minute to 365 days, not %d s", *keep)
	case bytes != nil && (*bytes < service.MinFeedBytes || *bytes > service.MaxFeedBytes):
		return call.Errorf(call.BadRequest, "a feed can keep 1 MiB to 4 TiB, not %d bytes", *bytes)
	}
	return s.changeFeed(x, "", func(settings *service.FeedSettings, _ uint64) {
		if given.KeepSeconds != nil {
			settings.KeepSeconds = *given.KeepSeconds
		}
		if given.MaxBytes != nil {
			settings.MaxBytes = *given.MaxBytes
		}
	})
}

func (s *Server) dropFeedReader(dropped bool) func(*exchange) *call.Error {
	return func(x *exchange) *call.Error {
		return s.changeFeed(x, x.names[1], func(settings *service.FeedSettings, version uint64) {
			settings.SetDropped(x.names[1], dropped, version)
		})
	}
}

// changeFeed needs no shard, so it also works while the feed is out of reach. Reader, unless empty, must be one of the feed's.
func (s *Server) changeFeed(x *exchange, reader string, change func(_ *service.FeedSettings, functionVersion uint64)) *call.Error {
	if err := checkFunction(x.names[0]); err != nil {
		return err
	}
	version, err := Ask(x.Context(), s, func(n service.Node, done func(uint64, *call.Error)) { n.MayChangeFeed(x.names[0], reader, done) })
	if err != nil {
		return err
	}
	err = s.changeSetting(x, service.FeedSetting(x.names[0]), func(stored []byte) ([]byte, *call.Error) {
		settings := service.ReadFeedSettings(stored)
		change(&settings, version)
		return mustJSON(settings), nil
	})
	if err != nil {
		return err
	}
	return s.showFeed(x)
}
