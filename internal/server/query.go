package server

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strconv"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func asError(failure *call.Error) error {
	if failure == nil {
		return nil
	}
	return failure
}

func (l *life) members(ctx context.Context) ([]member.Member, *call.Error) {
	return api.Look(ctx, l.api, service.Node.Members)
}

// questionPrefix tells the questions of one server to another from the API's, which are JSON.
var questionPrefix = []byte("server:")

// A question has one of its fields.
type question struct {
	Serial bool         `json:"serial,omitempty"` // of the node's saved certificate
	Trust  bool         `json:"trust,omitempty"`  // as the node has saved it
	Renew  *renewal     `json:"renew,omitempty"`
	Change *trustChange `json:"change,omitempty"`
}

type answer struct {
	Data []byte      `json:"data,omitempty"`
	Err  *call.Error `json:"error,omitempty"`
}

// IsRegional goes by a peer's certificate.
func (l *life) IsRegional(node string) bool { return l.node.Links().IsRegional(member.IDOf(node)) }

// Answer serves a peer's Query, within a turn.
func (l *life) Answer(from string, asked []byte) []byte {
	text, ours := bytes.CutPrefix(asked, questionPrefix)
	if !ours {
		return l.api.Answer(l.node, from, asked)
	}
	var q question
	_ = json.Unmarshal(text, &q) // what this version can't read is refused below
	var a answer
	switch own := l.keys.get(); {
	case q.Serial:
		holder, _ := l.keys.saved.Load().Identity.Holder() // it was checked before it was saved
		a.Data = strconv.AppendUint(nil, holder.Serial, 10)
	case q.Trust:
		a.Data, _ = json.Marshal(l.keys.saved.Load().Trust)
	case q.Renew != nil && own.Authority != nil:
		a.Data, a.Err = q.Renew.grant(own, from)
	case q.Change != nil && own.Authority != nil:
		a.Data, a.Err = q.Change.grant(own)
	default:
		a.Err = call.Errorf(call.Conflict, "%s can't answer that", l.cfg.Self.Name)
	}
	text, _ = json.Marshal(a)
	return text
}

func (l *life) ask(ctx context.Context, node string, q question) ([]byte, *call.Error) {
	text, _ := json.Marshal(q)
	reply, failure := api.Ask(ctx, l.api, func(n service.Node, done func([]byte, *call.Error)) {
		n.Query(node, slices.Concat(questionPrefix, text), done)
	})
	if failure != nil {
		return nil, failure
	}
	var a answer
	if err := json.Unmarshal(reply, &a); err != nil {
		return nil, call.Errorf(call.Conflict, "the answer of %s is unreadable: %v", node, err)
	}
	return a.Data, a.Err
}

// askRegional asks this node if it is a regional, and otherwise a few regionals in turn until one answers.
func (l *life) askRegional(ctx context.Context, q question) ([]byte, *call.Error) {
	if l.keys.get().Authority != nil {
		return l.ask(ctx, l.cfg.Self.Name, q)
	}
	regionals, failure := api.Ask(ctx, l.api, func(n service.Node, done func([]string, *call.Error)) {
		down := n.Status().Down
		done(slices.DeleteFunc(regionalsAmong(n.Members()), func(name string) bool { return slices.Contains(down, name) }), nil)
	})
	if len(regionals) == 0 && failure == nil {
		failure = call.Errorf(call.NoQuorum, "%s can reach no regional", l.cfg.Self.Name)
	}
	for _, i := range rand.Perm(len(regionals))[:min(len(regionals), 3)] {
		var data []byte
		if data, failure = l.ask(ctx, regionals[i], q); failure == nil || failure.Code == call.Unauthenticated || q.Change != nil && failure.Code == call.Conflict {
			return data, failure
		}
	}
	return nil, failure
}
