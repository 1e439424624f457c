package client

import (
	"net/url"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

// A handover is what a closed Client's unsaved writes must carry when this one repeats them. In a session's text it is "ID=token".
// Those tokens name the cut-off site, so no other call could be served with them.
type handover struct {
	tokens   map[string][]string // by request ID
	mended   string              // the ID of the last repeat that has gone on after a loss
	previous string              // the last repeat's token, which stands in for the site's runs so far
}

// sessionOf gives the text that hands the i-th write over.
func (u *unsavedWrites) sessionOf(i int) string {
	w := u.writes[i]
	own := append(w.markedReceipts(), strings.FieldsFunc(w.session, func(r rune) bool { return r == ',' })...)
	for i, token := range own {
		own[i] = url.PathEscape(w.request.ID) + "=" + token
	}
	return joined(append(own, u.writes[0].session)...)
}

// take keeps the parts of a session that are for one request each, and gives the rest.
func (h *handover) take(text string) (rest []string) {
	for part := range strings.SplitSeq(text, ",") {
		at := strings.LastIndexByte(part, '=')
		id, err := url.PathUnescape(part[:max(at, 0)])
		if at < 0 || err != nil {
			rest = append(rest, part)
			continue
		}
		if h.tokens == nil {
			h.tokens = map[string][]string{}
		}
		if token := part[at+1:]; !slices.Contains(h.tokens[id], token) {
			h.tokens[id] = append(h.tokens[id], token)
		}
	}
	return rest
}

func (h *handover) has(id string) bool { return h.tokens[id] != nil }

func (h *handover) sessionFor(id, held string) string {
	if !h.has(id) {
		return held
	}
	return joined(slices.Concat(h.tokens[id], []string{h.previous, held})...)
}

// causesOf gives what a repeat that is local again depends on. The session that it carried may cover its own first run.
func (h *handover) causesOf(sent *call.Request) string {
	if h.has(sent.ID) {
		return strings.Join(h.tokens[sent.ID], ",") + "," // none is this Client's own, so none may be merged
	}
	return sent.Session
}

func (h *handover) noteAnswer(reply *Reply) {
	if reply.Saved != 0 && h.has(reply.ID) {
		h.previous = reply.Session
		delete(h.tokens, reply.ID)
	}
}

// mend has a repeat go on without lost writes that it had seen, as a kept write does. It reports whether to send it again.
func (h *handover) mend(id, remains string) bool {
	if !h.has(id) || h.mended == id {
		delete(h.tokens, id)
		return false
	}
	h.tokens[id], h.mended, h.previous = append(slices.DeleteFunc(h.tokens[id], demands), remains), id, ""
	return true
}

func demands(token string) bool { return !strings.HasPrefix(token, session.ReceiptMark) }

func (w *unsavedWrite) markedReceipts() (tokens []string) {
	for _, got := range w.receipts {
		tokens = append(tokens, session.ReceiptMark+got.token)
	}
	return tokens
}

func joined(tokens ...string) string {
	return strings.Join(slices.DeleteFunc(tokens, func(token string) bool { return token == "" }), ",")
}
