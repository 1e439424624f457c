package server

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/server/pki"
	"tagalong/internal/service"
)

// trustSetting carries the signed Trust to every node.
const trustSetting = "trust"

// learnTrust takes in the published Trust. It runs within the turn that changed the catalog,
// so a change is in force on a node by the time that the node admits to knowing it.
func (l *life) learnTrust() {
	defer l.api.CredentialsChanged(l.node)
	signed := l.node.Setting(trustSetting)
	if l.published.Load() != nil && bytes.Equal(signed, l.publishedAs) {
		return
	}
	// Anything unsigned counts as empty, and the regionals write over it.
	published, _ := l.keys.Identity().Root.Open(signed)
	l.publishedAs = signed
	l.published.Store(&published)
	if !l.keys.get().Trust.Covers(published) {
		l.keys.trust(published)
		l.network.DropRefused()
	}
	l.noteTrustChanged()
}

func (l *life) noteTrustChanged() {
	select {
	case l.trustChanged <- struct{}{}:
	default:
	}
}

// CatchUp learns the Trust and the settings as the root has them now.
func (l *life) CatchUp(ctx context.Context) error {
	const timeout = 2 * time.Second
	return asError(l.api.Order(ctx, func(_ service.Node, done func(*call.Error)) { l.node.RefreshCatalog(timeout, l.afterLearning(done)) }))
}

// afterLearning keeps done from running ahead of the end of its turn, where the Trust is otherwise learned.
func (l *life) afterLearning(done func(*call.Error)) func(*call.Error) {
	return func(err *call.Error) {
		if l.node.CatalogVersion() != l.catalogVersion {
			l.learnTrust()
		}
		done(err)
	}
}

// Accepts reports whether a token is the current one of a credential.
func (l *life) Accepts(credential, token string) bool {
	return l.keys.get().Trust.Accepts(pki.TokenUse(credential), token)
}

// tokenEnded says no of a token that is newer than this node's Trust.
func (l *life) tokenEnded(c call.Credential, of call.Caller) bool {
	if c.IsPlayers() {
		return l.api.LoginEnded(c, of)
	}
	return l.keys.get().Trust.Tokens[pki.TokenUse(c.Name)].Serial > c.Since
}

// Revoked reports whether a node's name is banned.
func (l *life) Revoked(node string) bool { return slices.Contains(l.keys.get().Trust.Revoked, node) }

// Credentials dates those that have a token. A serial is the time of its change, unless a clock was behind.
func (l *life) Credentials() map[string]int64 {
	all := map[string]int64{}
	for use, token := range l.keys.get().Trust.Tokens {
		if len(token.Hash) > 0 {
			all[string(use)] = int64(token.Serial)
		}
	}
	return all
}

// followTrust does the slow work that a change of Trust calls for, and retries it until it is done.
func (l *life) followTrust() {
	var retry <-chan time.Time
	for {
		select {
		case <-l.trustChanged:
		case <-retry:
		case <-l.ctx.Done():
			return
		}
		err := errors.Join(l.renewCertificate(), l.republishTrust())
		if l.keys.get() != l.keys.saved.Load() {
			err = errors.Join(err, l.keys.save())
		}
		if retry = nil; err != nil && l.ctx.Err() == nil {
			l.cfg.Log.Warn("can't yet follow a change of credentials", "cause", err)
			retry = time.After(2 * time.Second)
		}
	}
}

// republishTrust makes a regional publish a change that was made on its disk, or that a stolen edge has overwritten.
func (l *life) republishTrust() error {
	own := l.keys.get()
	if own.Authority == nil || own.Trust.Serial == 0 || l.published.Load().Covers(own.Trust) {
		return nil
	}
	record, failure := l.trustRecord(l.ctx)
	if failure != nil {
		return failure
	}
	published, _ := own.Identity.Root.Open(record)
	signed, err := own.Authority.Sign(own.Trust.Merge(published))
	if err != nil {
		return err
	}
	return asError(l.publishTrust(l.ctx, record, signed))
}

// trustRecord is the root's, as far as this node knows.
func (l *life) trustRecord(ctx context.Context) (pki.SignedTrust, *call.Error) {
	return api.Look(ctx, l.api, func(n service.Node) pki.SignedTrust { return n.Setting(trustSetting) })
}

// publishTrust is a Conflict unless the root still has the record that the new one was made from.
func (l *life) publishTrust(ctx context.Context, replaces, signed pki.SignedTrust) *call.Error {
	return l.api.Order(ctx, func(n service.Node, done func(*call.Error)) {
		n.SwapSetting(trustSetting, replaces, signed, l.afterLearning(done))
	})
}

// A renewal asks a regional to certify a new key for the holder of a certificate.
type renewal struct {
	Certificate []byte            `json:"certificate"`
	Key         ed25519.PublicKey `json:"key"`
	RenewBelow  uint64            `json:"renew_below"`
}

func (l *life) renewCertificate() error {
	own := l.keys.get()
	holder, err := own.Identity.Holder()
	if err != nil || holder.Serial >= own.Trust.RenewBelow {
		return err
	}
	public, key := pki.NewKey()
	certificate, failure := l.askRegional(l.ctx, question{Renew: &renewal{own.Identity.Certificate, public, own.Trust.RenewBelow}})
	if failure != nil {
		return failure
	}
	renewed := pki.Identity{Root: own.Identity.Root, Certificate: certificate, Key: key}
	if holder, err = renewed.Holder(); err != nil {
		return err
	}
	l.keys.change(func(c *credentials) { c.Identity = renewed })
	l.cfg.Log.Info("renewed the node's certificate", "serial", holder.Serial)
	return nil
}

func (r renewal) grant(own *credentials, from string) ([]byte, *call.Error) {
	if own.Trust.RenewBelow < r.RenewBelow {
		return nil, call.Errorf(call.Stale, "this regional has not yet heard of the rotation")
	}
	holder, err := own.Identity.Root.Verify(r.Certificate)
	if err != nil || holder.Name != from {
		return nil, call.Errorf(call.Forbidden, "that is not the certificate of %q", from)
	}
	holder.Serial = own.Trust.Serial // the transport has admitted the asker, unless it is this regional itself
	certificate, err := own.Authority.Issue(holder, r.Key)
	if err != nil {
		return nil, call.Errorf(call.BadRequest, "%v", err)
	}
	return certificate, nil
}
