package api

import (
	"cmp"
	"net/http"

	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// exportBytes is for two parts of an archive, and the frame that brings one.
const exportBytes = 3 << 20

// sendArchive serves one of the node's ways to give a group's archive. It holds two parts at most, however large that is.
func (s *Server) sendArchive(get func(service.Node, call.Group, func([]byte, *call.Error))) func(*exchange, call.Group) *call.Error {
	const contentType = "application/octet-stream"
	return func(x *exchange, group call.Group) *call.Error {
		after := func(part []byte) ([]byte, *call.Error) {
			return Ask(x.Context(), s, func(n service.Node, done func([]byte, *call.Error)) { n.ContinueExport(group, part, done) })
		}
		if err := x.take(exportBytes); err != nil {
			return err
		}
		first, err := Ask(x.Context(), s, func(n service.Node, done func([]byte, *call.Error)) { get(n, group, done) })
		if err != nil {
			return err
		}
		part, err := after(first)
		if err != nil {
			return err
		}
		if part == nil {
			return x.sendBytes(contentType, first)
		}
		x.w.Header().Set("Content-Type", contentType)
		for x.sendPart(first); part != nil; {
			x.sendPart(part)
			if part, err = after(part); err != nil {
				panic(http.ErrAbortHandler) // the status has gone out, so only a broken connection can say that the rest is missing
			}
		}
		return nil
	}
}

func (x *exchange) sendPart(part []byte) {
	_ = http.NewResponseController(x.w).SetWriteDeadline(transferDeadline(len(part)))
	if _, err := (&stream{x.w, x}).Write(part); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// importGroup hands the node each part as it arrives. Nothing is replaced before the last.
func (s *Server) importGroup(x *exchange, group call.Group) *call.Error {
	room := call.MaxArchiveBytes
	if x.ContentLength >= 0 {
		room = int(min(x.ContentLength, int64(room)))
	}
	begun := false
	if err := x.take(room); err != nil {
		return err
	}
	x.limitReading(room)
	for part, err := range archives.Parts(x.Body) {
		if err = cmp.Or(err, s.lapsed(&x.who.grant)); err == nil {
			err = s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.Import(group, part, done) })
		}
		if err != nil {
			err.MaybeApplied = err.MaybeApplied || begun // the first part may have created the group
			return err
		}
		begun = true
		x.limitReading(room)
	}
	x.consumed = true
	return x.send(struct{}{}, nil)
}
