package api

import (
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const (
	feedPageBytes = 3 << 20
	maxPatchBytes = 7 * call.MaxGroupBytes // of JSON, in which a byte may take six
)

func (s *Server) readFeed(x *exchange) *call.Error {
	q := service.FeedQuery{Cursor: x.URL.Query().Get("cursor"), As: x.URL.Query().Get("as")}
	if err := checkFunction(x.names[0]); err != nil {
		return err
	}
	if err := x.query("reader", &q.Reader, "readers", &q.Readers, "accept_gap", &q.AcceptGap); err != nil {
		return err
	}
	if err := x.takeSpare(feedPageBytes); err != nil {
		return err
	}
	decode, err := Ask(x.Context(), s, func(n service.Node, done func(service.PageDecoder, *call.Error)) {
		n.ReadFeed(x.names[0], q, done)
	})
	if err != nil {
		return err
	}
	page, err := decode()
	if err != nil {
		return err
	}
	return x.sendBytes("application/json", pageJSON(page))
}

func (s *Server) patchGroup(x *exchange, group call.Group) *call.Error {
	var ifVersion *uint64
	if err := x.query("if_version", &ifVersion); err != nil {
		return err
	} else if ifVersion == nil {
		return call.Errorf(call.BadRequest, "the parameter if_version must give the version that the group is at")
	}
	text, failure := x.body("body", maxPatchBytes)
	if failure != nil {
		return failure
	}
	contents, err := archives.ParseContents(text)
	if err != nil {
		return call.Errorf(call.BadRequest, "bad JSON body: %v", err)
	}
	patch, err := archives.EncodePatch(&contents, *ifVersion)
	if err != nil {
		return call.Errorf(call.BadRequest, "bad contents: %v", err)
	}
	if len(patch) > call.MaxArchiveBytes {
		return errTooLarge("group", call.MaxGroupBytes)
	}
	return x.send(Ask(x.Context(), s, func(n service.Node, done func(service.Patched, *call.Error)) { n.Patch(group, patch, done) }))
}
