package apitest

import (
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// ReadFeed implements service.Changes, with one change on every page.
func (n inner) ReadFeed(_ string, q service.FeedQuery, done func(service.PageDecoder, *call.Error)) {
	keys := []service.Key{{Key: "text", Value: new(service.Text("\xff"))}, {Key: "n", Count: new(int64(1)), Expires: n.Time()}, {Key: "gone", Deleted: true}}
	change := service.Change{Group: "g", Version: 1, Time: n.Time(), Method: "put", Caller: "admin", FunctionVersion: 1, Keys: keys}
	done(func() (service.ChangePage, *call.Error) {
		return service.ChangePage{Changes: []service.Change{change}, Cursor: q.Cursor + "+"}, nil
	}, nil)
}

// AcknowledgeFeed implements service.Changes.
func (n inner) AcknowledgeFeed(_, _, _ string, done func(*call.Error)) { done(nil) }

// MayChangeFeed implements service.Changes.
func (n inner) MayChangeFeed(_, _ string, done func(uint64, *call.Error)) { done(1, nil) }

// ShowFeed implements service.Changes, with one reader.
func (n inner) ShowFeed(function string, done func(service.FeedStatus, *call.Error)) {
	settings := service.ReadFeedSettings(n.Setting(service.FeedSetting(function)))
	reader := service.FeedReader{Name: "warehouse", Dropped: len(settings.Dropped) > 0}
	done(service.FeedStatus{KeepSeconds: settings.KeepSeconds, MaxBytes: settings.MaxBytes, Readers: []service.FeedReader{reader}}, nil)
}

// Patch implements service.Changes.
func (n inner) Patch(group call.Group, _ []byte, done func(service.Patched, *call.Error)) {
	done(service.Patched{Version: 2, Set: 1}, n.find(group))
}
