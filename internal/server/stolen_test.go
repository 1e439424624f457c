package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// steal runs an edge from its own folder, so that its node can be asked with no check of a token in between.
func (b *box) steal() *api.Server {
	b.stop()
	p := &process{cfg: b.cfg}
	must(0, p.cfg.complete())
	ctx, stop := context.WithCancel(context.Background())
	ready, ended := make(chan struct{}), make(chan error, 1)
	p.cfg.OnReady = func(member.Profile) { close(ready) }
	go func() { ended <- p.run(ctx) }()
	b.t.Cleanup(func() {
		if stop(); <-ended != nil {
			b.t.Error("the stolen edge has failed")
		}
	})
	select {
	case <-ready:
	case err := <-ended:
		close(ended)
		b.t.Fatal(err)
	}
	return p.current.Load().api
}

// unlessRefused gives a failure that is worth another try.
func unlessRefused(err *call.Error) error {
	if err != nil && err.Code != call.Forbidden && err.Code != call.Unauthenticated {
		return err
	}
	return nil
}

func TestAStolenEdgeIsNoOperator(t *testing.T) {
	c := newCluster(t)
	c.add(c.r1, "team", 1)
	thief, team := c.e1.steal(), call.Group{Function: "score", Name: "team"}
	for name, order := range map[string]func(service.Node, func(*call.Error)){
		"delete": func(n service.Node, done func(*call.Error)) { n.Delete(team, done) },
		"move":   func(n service.Node, done func(*call.Error)) { n.Move(team, "e1", done) },
		"export": func(n service.Node, done func(*call.Error)) {
			n.Export(team, func(_ []byte, err *call.Error) { done(err) })
		},
		"set":    func(n service.Node, done func(*call.Error)) { n.SetSetting(trustSetting, nil, done) },
		"remove": func(n service.Node, done func(*call.Error)) { n.SetStanding("r2", member.Removed, done) },
		"store":  func(n service.Node, done func(*call.Error)) { n.PutBlob("module", []byte("code"), done) },
		"deploy": func(n service.Node, done func(*call.Error)) {
			forged := n.Functions()[0]
			forged.Name, forged.Version = "forged", 0
			n.DeployVersion(forged, func(_ function.Deployment, err *call.Error) { done(err) })
		},
	} {
		var refusal *call.Error
		eventually(t, func() error { refusal = thief.Order(t.Context(), order); return unlessRefused(refusal) })
		if refusal == nil {
			t.Errorf("%s is obeyed", name)
		}
	}
	c.add(c.r1, "team", 2)
}

func TestAStolenEdgeReadsNoOtherNodesLogsOrCalls(t *testing.T) {
	c := newCluster(t)
	_, _ = c.r1.admin(c.AdminToken).Call(t.Context(), client.Request{Function: "score", Group: "secret", Method: "none"})
	for _, path := range []string{"/v1/calls", "/v1/functions/score/logs"} {
		eventually(t, func() error {
			if status, body := c.e1.send(c.AdminToken, http.MethodGet, path, nil); status != http.StatusOK || bytes.Contains(body, []byte(`"r2"`)) || path == "/v1/calls" && !bytes.Contains(body, []byte("secret")) {
				return call.Errorf(call.NoQuorum, "through an edge, the operator's %s gives %d %s", path, status, body)
			}
			return nil
		})
	}
	thief := c.e1.steal()
	for _, question := range []string{`{"calls":{"limit":10}}`, `{"logs":{}}`, `{"failing":{}}`} {
		var told []byte
		eventually(t, func() error {
			var failure *call.Error
			told, failure = api.Ask(t.Context(), thief, func(n service.Node, done func([]byte, *call.Error)) { n.Query("r1", []byte(question), done) })
			return asError(failure)
		})
		if len(told) > 0 {
			t.Errorf("%s is answered with %s", question, told)
		}
	}
}

// send makes a request as it is written, and gives the status and the body of its answer.
func (b *box) send(token, method, path string, body io.Reader) (int, []byte) {
	request := must(http.NewRequestWithContext(b.t.Context(), method, "http://"+b.cfg.ClientListen, body))
	request.URL.Opaque = path
	request.Header.Set("Authorization", "Bearer "+token)
	response := must(http.DefaultClient.Do(request))
	defer func() { _ = response.Body.Close() }()
	return response.StatusCode, must(io.ReadAll(response.Body))
}

func TestAnEdgePassesAnOperatorsRequestWhole(t *testing.T) {
	c := newCluster(t)
	const name, path = "é/../x", "/v1/groups/score/é%2F..%2Fx"
	c.add(c.e1, name, 1)
	status, archive := c.e1.send(c.AdminToken, http.MethodGet, path+"/archive", nil)
	if status != http.StatusOK {
		t.Fatalf("the export gives %d %s", status, archive)
	}
	c.r2.stop() // whichever it tries first, it finds one that runs
	c.add(c.e1, name, 2)
	for range 5 {
		eventually(t, func() error {
			status, answer := c.e1.send(c.AdminToken, http.MethodPut, path+"/archive", io.MultiReader(bytes.NewReader(archive)))
			if strings.Contains(string(answer), "regional") {
				t.Errorf("the import gives %s", answer)
			}
			if status != http.StatusOK {
				return call.Errorf(call.NoQuorum, "%s", answer)
			}
			return nil
		})
	}
	c.addUnder("after the import", c.e1, name, 2)
	if status, answer := c.e1.send(c.AdminToken, http.MethodPut, path+"/archive", strings.NewReader("no archive")); status != http.StatusBadRequest {
		t.Errorf("a bad archive gives %d %s", status, answer)
	}
	c.r1.stop()
	c.r3.stop()
	if status, answer := c.e1.send(c.AdminToken, http.MethodGet, path+"/archive", nil); status != http.StatusServiceUnavailable || !bytes.Contains(answer, []byte("no regional")) {
		t.Errorf("with no regional, the export gives %d %s", status, answer)
	}
}
