package server

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/service"
)

// An enrolment lets one edge join under one name, once. Each name's is a setting of its own, so the root decides between
// two boxes that have its token. See journal/decisions/operating/enrolment.md.
type enrolment struct {
	Hash pki.TokenHash `json:"hash"`
	// Under is the serial of the token that all edges share, whose rotation ends this one too.
	Under uint64 `json:"under"`
	// By is the serial of the admin token that asked for it, with which it ends too.
	By uint64 `json:"by,omitempty"`
	// UsedBy may ask again, since its answer may have been lost.
	UsedBy ed25519.PublicKey `json:"used_by,omitempty"`
}

func enrolmentSetting(name string) string { return "enrolment/" + name }

var (
	errWrongJoinToken = errors.New("the join token is wrong, is for another name, or has been rotated or replaced")
	errUsedJoinToken  = errors.New("the join token has been used: get another with `tagalong enrol`")
	errCantJudge      = errors.New("the root is out of reach")
)

// Enrol gives an edge's name a join token, in place of any that it had.
func (l *life) Enrol(ctx context.Context, name, adminToken string) (string, *call.Error) {
	members, failure := l.members(ctx)
	if failure != nil {
		return "", failure
	}
	own := l.keys.get()
	if !own.Trust.Accepts(pki.Admin, adminToken) {
		return "", call.Errorf(call.Unauthenticated, "the admin token has been rotated")
	}
	if err := mayTakeName(own, pki.Holder{Name: name, Kind: member.Edge, Serial: own.Trust.Serial}, members); err != nil {
		return "", call.Errorf(call.Conflict, "%v", err)
	}
	token := pki.NewToken(pki.EdgeJoin, own.Identity.Root)
	record, _ := json.Marshal(enrolment{Hash: pki.HashToken(token), Under: own.Trust.Tokens[pki.EdgeJoin].Serial, By: own.Trust.Tokens[pki.Admin].Serial})
	return token, l.api.Order(ctx, func(n service.Node, done func(*call.Error)) { n.SetSetting(enrolmentSetting(name), record, done) })
}

// spendEnrolment binds a joiner's token to its key.
func (l *life) spendEnrolment(r joinRequest) error {
	if r.Kind != member.Edge || len(r.Key) != ed25519.PublicKeySize {
		return errWrongJoinToken
	}
	if l.CatchUp(l.ctx) != nil {
		return errCantJudge
	}
	setting := enrolmentSetting(r.Name)
	stored, failure := api.Look(l.ctx, l.api, func(n service.Node) []byte { return n.Setting(setting) })
	var e enrolment
	tokens := l.keys.get().Trust.Tokens
	switch {
	case failure != nil:
		return errCantJudge
	case json.Unmarshal(stored, &e) != nil || !e.Hash.Matches(r.Token) || e.Under != tokens[pki.EdgeJoin].Serial || e.By != tokens[pki.Admin].Serial:
		return errWrongJoinToken
	case r.Key.Equal(e.UsedBy):
		return nil
	case e.UsedBy != nil:
		return errUsedJoinToken
	}
	e.UsedBy = r.Key
	spent, _ := json.Marshal(e)
	if l.api.Order(l.ctx, func(n service.Node, done func(*call.Error)) { n.SwapSetting(setting, stored, spent, done) }) != nil {
		return errCantJudge // the next try shows who has won
	}
	return nil
}
