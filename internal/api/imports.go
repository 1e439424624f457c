package api

import (
	"io"
	"os"

	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// importGroup hands the node no part before all have come and are sound, since the first creates the group.
// An archive may be larger than the node's memory, so several parts wait in a file.
func (s *Server) importGroup(x *exchange, group call.Group) *call.Error {
	var seen *uint64
	var despiteMessages bool
	if err := x.query("seen_version", &seen, "despite_messages", &despiteMessages); err != nil {
		return err
	}
	room := call.MaxArchiveBytes
	if x.ContentLength >= 0 {
		room = int(min(x.ContentLength, int64(room)))
	}
	if err := x.take(room); err != nil {
		return err
	}
	x.limitReading(room)
	barrier := x.barrier()
	hand := func(part []byte) *call.Error {
		if err := s.lapsed(&x.who.grant); err != nil {
			return err
		}
		if seen != nil {
			part = archives.Fence(part, *seen)
		}
		return s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
			if barrier == 0 && !despiteMessages {
				n.ImportIfSameMail(group, part, done)
			} else {
				n.Under(barrier).Import(group, part, done)
			}
		})
	}
	waiting := spool{dir: s.cfg.SpoolDir}
	defer waiting.close()
	for part, err := range archives.Parts(x.Body) {
		if err == nil && waiting.file == nil && archives.SpanOf(part).Next == "" {
			x.consumed = true
			return x.send(struct{}{}, hand(part))
		}
		if err == nil {
			err = waiting.add(part)
		}
		if err != nil {
			return err
		}
		x.limitReading(room)
	}
	x.consumed = true
	return x.send(struct{}{}, waiting.each(hand))
}

// A spool keeps the parts of one archive in a file that has no name.
type spool struct {
	dir   string
	file  *os.File
	bytes int64
	last  archives.Span
}

func (p *spool) add(part []byte) *call.Error {
	var err error
	if p.last, err = archives.CheckPart(p.last, part); err != nil {
		return call.Errorf(call.BadRequest, "%v", err)
	}
	if p.file == nil {
		if p.file, err = os.CreateTemp(p.dir, "import-"); err == nil {
			err = os.Remove(p.file.Name())
		}
	}
	if err == nil {
		_, err = p.file.Write(part)
	}
	if p.bytes += int64(len(part)); err != nil {
		return call.Errorf(call.Overloaded, "the node can't keep the archive on its disk: %v", err)
	}
	return nil
}

func (p *spool) each(hand func([]byte) *call.Error) *call.Error {
	begun := false
	for part, err := range archives.Parts(io.NewSectionReader(p.file, 0, p.bytes)) {
		if err == nil {
			err = hand(part)
		}
		if err != nil {
			err.MaybeApplied = err.MaybeApplied || begun // the first part may have created the group
			return err
		}
		begun = true
	}
	return nil
}

func (p *spool) close() {
	if p.file != nil {
		_ = p.file.Close()
	}
}
