package server

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/service"
)

// renewalWait is how long a rotation of certificates waits for every node to have its new one.
const renewalWait = 20 * time.Second

// A trustChange asks a regional to sign one change. The regional checks the admin token itself, so an edge can't forge one.
type trustChange struct {
	AdminToken string `json:"admin_token"`
	// Replaces is the root's record, which the regional may not have heard of. The change is published only in its place.
	Replaces pki.SignedTrust `json:"replaces,omitempty"`

	Use         pki.TokenUse  `json:"use,omitempty"`
	Hash        pki.TokenHash `json:"hash,omitempty"`
	Adds        bool          `json:"adds,omitempty"` // the Use has no token yet
	Revoke      string        `json:"revoke,omitempty"`
	Renew       bool          `json:"renew,omitempty"`
	RefuseBelow uint64        `json:"refuse_below,omitempty"`
	Spare       []string      `json:"spare,omitempty"` // nodes, from RefuseBelow
}

func (c trustChange) after(trust pki.Trust) pki.Trust {
	news := trust.Refusing(c.RefuseBelow, c.Spare)
	news.Serial = nextSerial(trust)
	if c.Use != "" {
		news.Tokens = map[pki.TokenUse]pki.Token{c.Use: {Hash: c.Hash, Serial: news.Serial}}
	}
	if c.Revoke != "" {
		news.Revoked = []string{c.Revoke}
	}
	if c.Renew {
		news.RenewBelow = news.Serial
	}
	return trust.Merge(news)
}

func (c trustChange) grant(own *credentials) ([]byte, *call.Error) {
	published, _ := own.Identity.Root.Open(c.Replaces) // anything unsigned counts as empty
	trust := own.Trust.Merge(published)
	if !trust.Accepts(pki.Admin, c.AdminToken) {
		return nil, call.Errorf(call.Unauthenticated, "the admin token has been rotated")
	}
	if exists := len(trust.Tokens[c.Use].Hash) > 0; len(c.Hash) > 0 && exists == c.Adds {
		return nil, call.Errorf(call.Conflict, "another command has just added or removed the credential %q", c.Use)
	}
	signed, err := own.Authority.Sign(c.after(trust))
	if err != nil {
		return nil, call.Errorf(call.BadRequest, "%v", err)
	}
	return signed, nil
}

// changeTrust signs a change again if a rival's comes first. It ends once enough regionals have saved the change.
func (l *life) changeTrust(ctx context.Context, change trustChange) (pki.Trust, *call.Error) {
	for {
		var failure *call.Error
		if change.Replaces, failure = l.trustRecord(ctx); failure != nil {
			return pki.Trust{}, failure
		}
		signed, failure := l.askRegional(ctx, question{Change: &change})
		if failure != nil {
			return pki.Trust{}, call.Errorf(failure.Code, "%s", failure.Detail) // signing changes nothing
		}
		trust, err := l.keys.Identity().Root.Open(signed)
		if err != nil {
			return trust, call.Errorf(call.Conflict, "%v", err)
		}
		switch failure = l.publishTrust(ctx, change.Replaces, signed); {
		case failure == nil:
			return trust, unknownIf(true, l.awaitSaved(ctx, trust))
		case failure.Code != call.Conflict || failure.MaybeApplied:
			return trust, failure
		}
	}
}

// unknownIf marks the failure of a later step, when an earlier one has changed something.
func unknownIf(changed bool, failure *call.Error) *call.Error {
	if failure == nil || !changed {
		return failure
	}
	return &call.Error{Code: failure.Code, Detail: failure.Detail, MaybeApplied: true}
}

// Rotate replaces a token and gives the new one, or replaces every node's key and certificate.
func (l *life) Rotate(ctx context.Context, what, adminToken string) (string, *call.Error) {
	if what == "certificates" {
		return "", l.rotateCertificates(ctx, adminToken)
	}
	return l.newToken(ctx, trustChange{AdminToken: adminToken, Use: pki.TokenUse(what)})
}

// Add gives a credential its first token.
func (l *life) Add(ctx context.Context, credential, adminToken string) (string, *call.Error) {
	return l.newToken(ctx, trustChange{AdminToken: adminToken, Use: pki.TokenUse(credential), Adds: true})
}

func (l *life) newToken(ctx context.Context, change trustChange) (string, *call.Error) {
	token := pki.NewToken(change.Use, l.keys.Identity().Root)
	change.Hash = pki.HashToken(token)
	_, failure := l.changeTrust(ctx, change)
	if failure == nil {
		return token, nil
	}
	if failure.MaybeApplied {
		failure.Detail += "; if the change takes effect after all, the new token is " + token
	}
	return "", failure
}

// Withdraw ends a credential's token.
func (l *life) Withdraw(ctx context.Context, credential, adminToken string) *call.Error {
	_, failure := l.changeTrust(ctx, trustChange{AdminToken: adminToken, Use: pki.TokenUse(credential)})
	return failure
}

// rotateCertificates ends the old certificates only of nodes that have saved a new one, so it locks nobody out. See endSpared for the rest.
func (l *life) rotateCertificates(ctx context.Context, adminToken string) *call.Error {
	trust, failure := l.changeTrust(ctx, trustChange{AdminToken: adminToken, Renew: true})
	if failure != nil {
		return failure
	}
	members, failure := l.members(ctx)
	if failure != nil {
		return unknownIf(true, failure)
	}
	var behind []string
	for _, m := range members {
		if m.Standing != member.Removed && !slices.Contains(trust.Revoked, m.Name) {
			behind = append(behind, m.Name)
		}
	}
	waiting, cancel := context.WithTimeout(ctx, renewalWait)
	defer cancel()
	for len(behind) > 0 && sleep(waiting, 100*time.Millisecond) {
		behind = l.notRenewed(waiting, behind, trust.RenewBelow)
	}
	_, failure = l.changeTrust(ctx, trustChange{AdminToken: adminToken, RefuseBelow: trust.RenewBelow, Spare: behind})
	return unknownIf(true, failure)
}

func (l *life) notRenewed(ctx context.Context, nodes []string, serial uint64) (behind []string) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(64)
	for _, node := range nodes {
		asking.Go(func() error {
			answer, _ := l.ask(ctx, node, question{Serial: true})
			if held, _ := strconv.ParseUint(string(answer), 10, 64); held < serial {
				mu.Lock()
				defer mu.Unlock()
				behind = append(behind, node)
			}
			return nil
		})
	}
	_ = asking.Wait()
	slices.Sort(behind)
	return behind
}

// Revoke makes every node refuse an edge's name for good, and removes the edge so that its groups are repaired.
func (l *life) Revoke(ctx context.Context, node, adminToken string) *call.Error {
	members, failure := l.members(ctx)
	if failure != nil {
		return failure
	}
	i := slices.IndexFunc(members, func(m member.Member) bool { return m.Name == node })
	switch {
	case i < 0:
		return call.Errorf(call.NotFound, "there is no node %.200q", node)
	case members[i].Kind == member.Regional:
		return call.Errorf(call.Conflict, "%q is a regional, which holds the cluster's authority: if it was stolen, restore a backup into a new cluster", node)
	}
	if _, failure := l.changeTrust(ctx, trustChange{AdminToken: adminToken, Revoke: node}); failure != nil {
		return failure
	}
	failure = l.api.Order(ctx, func(n service.Node, done func(*call.Error)) { n.SetStanding(node, member.Removed, done) })
	if failure != nil {
		failure.Detail = "the name is revoked, but the node is not removed: " + failure.Detail
	}
	return unknownIf(true, failure)
}
