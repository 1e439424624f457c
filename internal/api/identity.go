package api

import (
	"context"
	"errors"
	"strings"
	"time"

	"tagalong/internal/api/players"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// A role says what a token is good for. An audience is a set of them.
type role uint8

const (
	admin role = 1 << iota
	gameServer
	player
	scraper
)

// A grant is a token that was found good, and what it stands for. The zero grant is nobody's.
type grant struct {
	call.Caller
	token      string
	role       role
	credential call.Credential
	expires    time.Time // zero unless it is a player's
	generation uint64    // of the credentials that it was checked against
	renewal    string    // a later token of a socket's, which couldn't be checked when it came
}

// An identity is who makes a request, and who pays for it.
type identity struct {
	grant
	account
}

var (
	errUnknownToken = errors.New("it is none of this cluster's, or it has been rotated or removed")
	errUnsureOfTime = errors.New("the token may be out of date: this node lacks the cluster's time, or the clocks have left that; see `tagalong time`")
)

// recognize checks a token by what the node knows now. It never blocks.
func (s *Server) recognize(token string) (grant, error) {
	g := grant{token: token, generation: s.generation.Load(), Caller: call.Caller{Kind: call.Admin}}
	switch kind := schema.KindOf(token); {
	case s.cfg.Host.Accepts(schema.AdminCredential, token):
		g.role = admin
	case kind == schema.ServerCredential && s.cfg.Host.Accepts(schema.CredentialOf(token), token):
		g.role = gameServer // which functions take for the admin
	case kind == schema.MetricsCredential && s.cfg.Host.Accepts(schema.CredentialOf(token), token):
		g.role, g.Kind = scraper, call.Player
	case strings.Count(token, ".") == 2:
		sure := s.sureOfTime.Load() // first, since a guess may be put right meanwhile
		now, date, rules := s.tokenTime(), s.rulesDate.Load(), s.rules()
		pass, err := rules.login.Verify(token, now, time.Now())
		if !sure && players.IsUntimely(err) || err == nil && s.mayHaveEnded(pass.Expires) {
			return grant{}, errUnsureOfTime
		} else if err != nil {
			if players.IsUntimely(err) {
				s.noteEnded(now)
			}
			return grant{}, err
		}
		g.role, g.Caller, g.expires = player, call.Caller{Kind: call.Player, ID: pass.Player}, pass.Expires
		g.credential = date.credentialOf(pass)
	case schema.WellFormed(token):
		return grant{}, errUnknownToken
	default:
		return grant{}, errors.New("it is none of this cluster's, nor a player's JWT")
	}
	if g.Kind == call.Admin {
		name := schema.AdminCredential
		if g.role != admin {
			name = schema.CredentialOf(token)
		}
		g.credential = call.Credential{Name: name, Since: uint64(s.cfg.Host.Credentials()[name])}
		if !s.cfg.Host.Accepts(name, token) { // or that date may be the next token's
			return grant{}, errUnknownToken
		}
	}
	return g, nil
}

// identify checks a bearer token. It may block until the deadline or the connection's close,
// since it refuses none that could be news to this node before it has caught up.
func (s *Server) identify(conn *clientConn, token string, deadline time.Time) (identity, *call.Error) {
	if token == "" {
		return identity{}, call.Errorf(call.Unauthenticated, "no bearer token was given")
	}
	if strings.Contains(token, ".") { // a player's is checked by the cluster's clock
		if err := s.awaitTime(conn.context(), deadline); err != nil {
			return identity{}, err
		}
	}
	g, err := s.recognize(token)
	if err != nil {
		if g, err = s.reconsider(conn.context(), token, err, deadline); err != nil {
			return identity{}, refusalOf(err)
		}
	}
	return s.identityOf(conn, g, nil), nil
}

// identityOf is quicker if it is given an allowance that the same player has had.
func (s *Server) identityOf(conn *clientConn, g grant, had *players.Allowance) identity {
	a := account{stakeholder: stakeholder{payer{role: g.role, name: g.token}, conn}, node: &s.requests}
	if g.role == player {
		a.name, a.player = g.ID, s.rules().limits.Again(g.ID, had)
	}
	return identity{g, a}
}

var errBehind = errors.New("this node can't reach the rest of its cluster, to learn whether the token is new")

// reconsider asks the login service, and then the cluster, for what would make a refused token good.
func (s *Server) reconsider(ctx context.Context, token string, refusal error, deadline time.Time) (g grant, err error) {
	var asked *players.Keys
	var unfetched, unread error
	fetchKeys := func() {
		if keys := s.rules().keys; keys != asked && (errors.Is(err, players.ErrUnknownKey) || errors.Is(err, players.ErrNoKeys)) {
			asked, unfetched = keys, keys.Refresh(ctx, deadline)
			g, err = s.recognize(token)
		}
	}
	err = refusal
	if fetchKeys(); mayBeNews(err) {
		unread = s.catchUp.Refresh(ctx, deadline)
		g, err = s.recognize(token)
		fetchKeys() // if the settings now name others
	}
	switch {
	case errors.Is(err, players.ErrUnknownKey) && unfetched != nil:
		return g, players.ErrNoKeys
	case mayBeNews(err) && unread != nil:
		return g, errBehind
	}
	return g, err
}

func mayBeNews(err error) bool {
	return err == errUnknownToken || errors.Is(err, players.ErrOtherSettings) || errors.Is(err, players.ErrUnknownKey) || errors.Is(err, players.ErrNoKeys)
}

func refusalOf(err error) *call.Error {
	if errors.Is(err, players.ErrNoKeys) || err == errBehind || err == errUnsureOfTime { // the token may well be good
		return call.Errorf(call.NoQuorum, "%v", err)
	}
	return call.Errorf(call.Unauthenticated, "the token is refused: %v", err)
}

// stands reports whether a grant is good with no new check.
func (s *Server) stands(g *grant) bool {
	return g.role != 0 && g.generation == s.generation.Load() && (g.expires.IsZero() || s.tokenTime().Before(g.expires) && !s.mayHaveEnded(g.expires))
}

// lapsed says why a token that was good is so no longer, or nil. It never blocks.
func (s *Server) lapsed(g *grant) *call.Error {
	if g.role == 0 || s.stands(g) {
		return nil
	}
	fresh, err := s.recognize(g.token)
	if fresh.renewal = g.renewal; err != nil && g.renewal != "" {
		renewed, unchecked := s.recognize(g.renewal)
		if mayBeNews(unchecked) {
			return call.Errorf(call.NoQuorum, "the socket's token has ended, and its next one has yet to be checked: %v", unchecked)
		} else if unchecked == nil && renewed.Caller == g.Caller && renewed.role&callers != 0 {
			fresh, err = renewed, nil
		}
	}
	if err != nil {
		return refusalOf(err)
	}
	*g = fresh
	return nil
}

// unconfirmed keeps calls from the admin and servers, whose tokens never expire, once the node has long been unable to hear of their end.
func (s *Server) unconfirmed(g *grant) *call.Error {
	if g.role&(admin|gameServer) == 0 || s.cfg.Host.KnowsTokens() {
		return nil
	}
	return call.Errorf(call.NoQuorum, "this node has been out of touch with the regionals for minutes, and the token may have ended: call another node")
}

// screen leaves of a reply what a token's holder may see at this moment, and reports whether it was withheld.
func (s *Server) screen(g *grant, reply *call.Reply) (withheld bool) {
	err := s.lapsed(g)
	if err == nil && reply.Err == nil { // any endpoint's error comes this way, and an operator needs it most in a cut
		err = s.unconfirmed(g)
	}
	if err != nil {
		*reply = call.Instead(err, reply.MaybeApplied())
		return true
	}
	if reply.Err != nil {
		reply.Err = g.view(reply.Err)
	}
	return false
}

// view gives the admin an error's trace, which no other holder of a token sees.
func (g *grant) view(err *call.Error) *call.Error {
	if g.role != admin || err.Trace == "" {
		return err
	}
	whole := &call.Error{Code: err.Code, Detail: err.Trace, MaybeApplied: err.MaybeApplied}
	if !strings.Contains(err.Trace, err.Detail) {
		whole.Detail = err.Detail + "\n" + err.Trace
	}
	return whole
}

func (g *grant) mayEnter(a audience) *call.Error {
	switch {
	case g.role&a != 0:
		return nil
	case g.role == scraper:
		return call.Errorf(call.Forbidden, "a metrics token is good for GET /metrics and /v1/targets alone")
	case a&scraper != 0:
		return call.Errorf(call.Forbidden, "this endpoint needs a metrics token")
	}
	return call.Errorf(call.Forbidden, "this endpoint needs the admin token")
}
