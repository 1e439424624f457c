package guesttest

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"

	"tagalong/guest"
	"tagalong/guest/entry/outward"
	"tagalong/guest/internal/abi"
)

const endpoints = "$http" // stands for a function in a request's receiver

// Endpoint has a handler play the endpoint of that name, and tries the failed requests again. No socket is opened, and nothing is signed.
func (w *World) Endpoint(name string, handler http.Handler) {
	w.endpoints[name] = handler
	w.retry(endpoints)
}

// Delete ends FUNCTION/GROUP for good, with its requests that have failed.
func (w *World) Delete(group string) {
	if w.groups[group] != nil {
		w.report(request{group: group, method: "$delete"}, nil)
	}
	w.messages = slices.DeleteFunc(w.messages, func(m *chore) bool { return m.http != nil && m.failures > 0 && m.caller.ID == group })
	delete(w.groups, group)
	w.deleted[group] = true
	w.planAll()
}

func (h *host) SendOr(function, group, method string, argument []byte, ifGone string) {
	h.mustTakeReplies(ifGone)
	h.Send(function, group, method, argument)
	h.sent[len(h.sent)-1].ifGone = ifGone
}

func (h *host) Request(r abi.Request) {
	if r.OnResponse != "" {
		h.mustTakeReplies(r.OnResponse)
	}
	r.Method, r.Body, r.Context = cmp.Or(r.Method, outward.UsualMethod), slices.Clone(r.Body), slices.Clone(r.Context)
	if err := outward.CheckRequest(r.Method, r.Path, r.ContentType, r.Context); err != nil {
		h.fail("%w", err)
	}
	h.send(endpoints, r.Endpoint, r.Method, nil)
	sent := &httpRequest{Request: r, key: fmt.Sprintf("%016x", h.Uint64()), cause: outward.Unanswered}
	if h.sent[len(h.sent)-1].http = sent; r.GiveUpAfter > 0 {
		sent.deadline = h.Now() + r.Lifetime()
	}
}

func (h *host) mustTakeReplies(name string) {
	if method := h.deployment.Methods[name]; !method.Write || method.Access != guest.NoPlayers {
		h.fail("%w", outward.BadReplyMethod(name))
	}
}

type httpRequest struct {
	abi.Request
	key      string
	deadline int64  // or zero
	cause    string // of its last failure
}

// request gives it up once its deadline has come.
func (w *World) request(c *chore) error {
	if r := c.http; r.deadline != 0 && r.deadline <= w.now.UnixMilli() {
		if w.logf("a request of %s to %s was given up: %s", c.caller.ID, r.Endpoint, r.cause); r.OnResponse != "" {
			w.reply(c, r.OnResponse, outward.GivenUp(r.cause, r.Context))
		}
		return nil
	}
	err := w.exchange(c)
	if err != nil {
		c.http.cause = err.Error()
	}
	return err
}

func (w *World) perform(c *chore) error {
	switch {
	case c.http != nil:
		return w.request(c)
	case c.ifGone != "" && w.deleted[c.group]:
		function, name, _ := strings.Cut(c.group, "/")
		w.reply(c, c.ifGone, outward.Returned(function, name, c.method, c.argument))
		return nil
	}
	_, err := w.run(c.request)
	return err
}

func (w *World) exchange(c *chore) error {
	r, response := c.http, httptest.NewRecorder()
	handler := w.endpoints[r.Endpoint]
	if handler == nil {
		return fmt.Errorf("there is no endpoint %q", r.Endpoint)
	}
	sent := httptest.NewRequestWithContext(w.ctx, r.Method, "/"+strings.TrimPrefix(r.Path, "/"), bytes.NewReader(r.Body))
	if sent.Header.Set("Idempotency-Key", r.key); len(r.Body) > 0 {
		sent.Header.Set("Content-Type", cmp.Or(r.ContentType, outward.UsualContentType))
	}
	if handler.ServeHTTP(response, sent); !outward.Final(response.Code, r.OnResponse != "") {
		return fmt.Errorf("the endpoint answered %d", response.Code)
	}
	if r.OnResponse != "" {
		body := response.Body.Next(outward.MaxBodyBytes)
		w.reply(c, r.OnResponse, outward.Response(response.Code, body, response.Body.Len() > 0, r.Context))
	}
	return nil
}

// reply has a chore's sender send itself a message.
func (w *World) reply(to *chore, method string, argument []byte) {
	w.messages = append(w.messages, &chore{request: request{group: to.caller.ID, method: method, argument: argument, caller: to.caller}, at: w.now.UnixMilli()})
}
