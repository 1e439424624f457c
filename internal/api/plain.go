package api

import (
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tagalong/internal/api/schema"
	"tagalong/internal/api/traces"
)

const (
	callPrefix        = "POST /v1/call/"
	maxPlainHeadBytes = 4 << 10
	maxPlainBodyBytes = 64 << 10
)

// plain reports whether a call needs nothing of HTTP but a head and a body of known length each way.
func plain(r *http.Request) bool {
	for name := range r.Header {
		if name == "Expect" || name == "Origin" || name == "Upgrade" || strings.Contains(name, " ") {
			return false
		}
	}
	return r.Proto == "HTTP/1.1" && !r.Close && r.Host != "" && r.ContentLength >= 0 && r.ContentLength <= maxPlainBodyBytes
}

// headOf gives the request at the start of data up to its empty line, or nil if that isn't within reach.
func headOf(data []byte) []byte {
	data = data[:min(len(data), maxPlainHeadBytes)]
	for end := 0; ; {
		n := bytes.IndexByte(data[end:], '\n') + 1
		if n == 0 {
			return nil
		}
		if end += n; n == 1 || n == 2 && data[end-2] == '\r' {
			return data[:end]
		}
	}
}

// knownHeaders are all that can bear on a call. Any other is skipped.
var knownHeaders = [...]string{
	"Host", "Authorization", "Content-Length", schema.RequestID, schema.Session, schema.FreshID, schema.TimeoutMs, schema.SentMs, schema.After, schema.Order,
	schema.Bulk, schema.Raise, "Connection", "Transfer-Encoding", "Expect", "Origin", "Upgrade", traces.ParentHeader,
}

// A plainCall is a request on a kept connection. All connections share a few, which stay in the processor's cache.
type plainCall struct {
	request  http.Request
	names    [3]string // still escaped
	values   [len(knownHeaders)]string
	body     body
	exchange exchange
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

var plainCalls = sync.Pool{New: func() any { return &plainCall{request: http.Request{Header: http.Header{}}} }}

func (p *plainCall) recycle() {
	clear(p.request.Header)
	*p = plainCall{request: http.Request{Header: p.request.Header}}
	plainCalls.Put(p)
}

// parse takes only a plain call in the strictest form. All others are for net/http to judge.
func (p *plainCall) parse(head []byte) bool {
	if !bytes.HasPrefix(head, []byte(callPrefix)) {
		return false
	}
	path, lines, ok := strings.Cut(string(head[len(callPrefix):]), " HTTP/1.1\r\n")
	if !ok || !printable(path) || strings.ContainsAny(path, " ?#") || strings.Count(path, "/") != len(p.names)-1 {
		return false
	}
	for i := range p.names {
		p.names[i], path, _ = strings.Cut(path, "/")
		if _, err := url.PathUnescape(p.names[i]); err != nil {
			return false
		}
	}
	for lines != "\r\n" {
		var name, value string
		if name, value, lines, ok = cutHeader(lines); !ok || !p.setHeader(name, value) {
			return false
		}
	}
	r := &p.request
	if length := r.Header["Content-Length"]; length != nil {
		n, err := strconv.ParseUint(length[0], 10, 32)
		if r.ContentLength = int64(n); err != nil {
			return false
		}
	}
	x := exchange{Request: r}
	connection := x.header("Connection")
	r.Proto, r.Host, r.Close = "HTTP/1.1", x.header("Host"), connection != "" && !strings.EqualFold(connection, "keep-alive")
	return r.Header["Transfer-Encoding"] == nil && plain(r) && !strings.ContainsFunc(r.Host, notInHost)
}

// cutHeader takes the first of some lines, if it is a header in the strictest form.
func cutHeader(lines string) (name, value, rest string, ok bool) {
	line, rest, whole := strings.Cut(lines, "\r\n")
	name, value, ok = strings.Cut(line, ":")
	return name, strings.TrimSpace(value), rest, whole && ok && name != "" && printable(value) && !strings.ContainsFunc(name, notInName)
}

func (p *plainCall) setHeader(name, value string) bool {
	i := slices.IndexFunc(knownHeaders[:], func(known string) bool { return len(known) == len(name) && strings.EqualFold(known, name) })
	if i < 0 {
		return true
	}
	before := len(p.request.Header)
	p.values[i] = value
	p.request.Header[knownHeaders[i]] = p.values[i : i+1 : i+1]
	return len(p.request.Header) > before
}

func notInName(r rune) bool {
	return (r|0x20 < 'a' || r|0x20 > 'z') && (r < '0' || r > '9') && r != '-'
}

func notInHost(r rune) bool { return notInName(r) && !strings.ContainsRune(".:_[]", r) }

func printable(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}
