package api

import (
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
		var partial bool
		if err := x.query("partial", &partial); err != nil {
			return err
		}
		if err := x.takeSpare(exportBytes); err != nil {
			return err
		}
		first, err := Ask(x.Context(), s, func(n service.Node, done func([]byte, *call.Error)) { get(n, group, done) })
		if err != nil {
			return err
		}
		if !partial {
			if lack := archives.Lack(first); lack != nil {
				return call.Errorf(call.NoQuorum, "%v: bring that node back, or ask with partial=true", lack)
			}
		}
		part, err := after(first)
		if err == nil {
			err = s.readRoot(x)
		}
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
