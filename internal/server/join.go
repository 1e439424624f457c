package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/hosts"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/server/transport"
	"tagalong/internal/service"
)

const (
	joinTimeout         = 5 * time.Second
	longestJoinWait     = time.Minute
	seedRetryAfter      = 500 * time.Millisecond
	maxJoinRequestBytes = 8 << 10
	maxJoinAnswerBytes  = 1 << 20
)

// A joinRequest asks a seed to certify a key, which never leaves the joiner.
type joinRequest struct {
	Token string            `json:"token"`
	Name  string            `json:"name"`
	Kind  member.Kind       `json:"kind"`
	Key   ed25519.PublicKey `json:"key"`
}

type joinAnswer struct {
	Refusal     string      `json:"refusal,omitempty"`
	Credentials credentials `json:"credentials"`
}

var errJoinRefused = errors.New("the seed refused")

// join gets credentials from a seed. It waits for seeds that are down, and gives up on a refusal.
func join(ctx context.Context, cfg Config) (credentials, error) {
	token := strings.TrimSpace(strings.TrimPrefix(cfg.JoinToken, "\ufeff"))
	if token == "" || len(cfg.Seeds) == 0 {
		return credentials{}, fmt.Errorf("%s belongs to no cluster yet: give the node a seed and a join token, or found a cluster with it", cfg.DataDir)
	}
	use, fingerprint, err := pki.ParseJoinToken(token)
	if err != nil {
		return credentials{}, err
	}
	if needed := pki.JoinAs(cfg.Self.Kind); use != needed {
		return credentials{}, fmt.Errorf("the token is for %s, and this node needs the one for %s", use, needed)
	}
	public, key := pki.NewKey()
	request := joinRequest{token, cfg.Self.Name, cfg.Self.Kind, public}
	for round := 0; ; round++ {
		seeds, failures := seedAddresses(ctx, cfg.Seeds...)
		strangers := 0
		for _, seed := range seeds {
			c, err := request.send(ctx, seed.resolved, fingerprint)
			if err == nil {
				c.Identity.Key, c.SeedNames = key, map[string]string{seed.given: c.SeedNames[seed.resolved]}
				_, err = c.Identity.Holder()
				return c, err
			}
			err = fmt.Errorf("join through %s: %w", seed, err)
			if errors.Is(err, errJoinRefused) {
				return c, err
			}
			if failures = append(failures, err); errors.Is(err, transport.ErrNotASeed) {
				strangers++
			}
		}
		if strangers == len(failures) {
			return credentials{}, errors.Join(failures...)
		}
		if round%60 == 0 {
			cfg.Log.Warn("waiting for a seed", "cause", errors.Join(failures...))
		}
		if !sleep(ctx, seedRetryAfter) {
			return credentials{}, ctx.Err()
		}
	}
}

// A seedAddress is one of the addresses of a seed's name, which may stand for all the regionals, and for this node too.
type seedAddress struct{ given, resolved string }

func (s seedAddress) String() string {
	if s.given == s.resolved {
		return s.given
	}
	return s.given + " at " + s.resolved
}

// seedAddresses gives them in a random order, so that one which answers first, and can't help, doesn't hide the others.
func seedAddresses(ctx context.Context, seeds ...member.Profile) (all []seedAddress, failures []error) {
	for _, seed := range seeds {
		addresses, err := hosts.Addresses(ctx, seed.Address)
		if err != nil {
			failures = append(failures, err)
		}
		for _, address := range addresses {
			all = append(all, seedAddress{seed.Address, address})
		}
	}
	rand.Shuffle(len(all), reflect.Swapper(all))
	return all, failures
}

func (r joinRequest) send(ctx context.Context, address string, fingerprint [32]byte) (credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	conn, seed, err := transport.DialSeed(ctx, address, fingerprint, r.Token)
	if err != nil {
		return credentials{}, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := json.NewEncoder(conn).Encode(r); err != nil {
		return credentials{}, err
	}
	var answer joinAnswer
	if err := json.NewDecoder(io.LimitReader(conn, maxJoinAnswerBytes)).Decode(&answer); err != nil {
		return credentials{}, fmt.Errorf("%s gave no answer: %w", seed.Name, err)
	}
	if answer.Refusal != "" {
		return credentials{}, fmt.Errorf("%w: %s", errJoinRefused, answer.Refusal)
	}
	answer.Credentials.SeedNames = map[string]string{address: seed.Name}
	return answer.Credentials, nil
}

// serveJoiner is a regional's side of join.
func (l *life) serveJoiner(conn net.Conn) {
	var request joinRequest
	if json.NewDecoder(io.LimitReader(conn, maxJoinRequestBytes)).Decode(&request) != nil {
		return
	}
	own, members := l.groundsToJudge(request.Name)
	if own == nil {
		return // this seed may not know of a rotation, so the joiner is to try again
	}
	var answer joinAnswer
	var err error
	if !own.Trust.Accepts(pki.JoinAs(request.Kind), request.Token) {
		err = l.spendEnrolment(request)
	}
	if errors.Is(err, errCantJudge) {
		return
	}
	if err == nil {
		answer.Credentials, err = request.grant(own, members)
	}
	if err != nil {
		answer = joinAnswer{Refusal: err.Error()}
	}
	l.cfg.Log.Info("a node asked to join", "name", request.Name, "from", conn.RemoteAddr().String(), "refusal", answer.Refusal)
	_ = json.NewEncoder(conn).Encode(answer) // if it is lost, the joiner asks again
}

// mayTakeName lets a name be used again, for a box that was replaced.
func mayTakeName(own *credentials, holder pki.Holder, members []member.Member) error {
	if i := slices.IndexFunc(members, func(m member.Member) bool { return m.ID == member.IDOf(holder.Name) }); i >= 0 {
		if m := members[i]; m.Name != holder.Name || m.Kind != holder.Kind {
			return fmt.Errorf("the name %q clashes with that of the %s %q", holder.Name, m.Kind, m.Name)
		}
	}
	return own.Trust.Admits(holder)
}

// grant is for a request whose token is good.
func (r joinRequest) grant(own *credentials, members []member.Member) (credentials, error) {
	holder := pki.Holder{Name: r.Name, Kind: r.Kind, Serial: own.Trust.Serial, Founding: own.Identity.Founding()}
	if err := mayTakeName(own, holder, members); err != nil {
		return credentials{}, err
	}
	certificate, err := own.Authority.Issue(holder, r.Key)
	granted := credentials{Identity: pki.Identity{Root: own.Identity.Root, Certificate: certificate}, Trust: own.Trust, Stamp: own.Stamp, StampedAt: own.StampedAt}
	if r.Kind == member.Regional {
		granted.Authority = own.Authority
	}
	return granted, err
}

// nameSeeds gives the seeds whose names are known, asking those that it has never met.
// With needOne, it asks them all, and waits until there is at least one.
func nameSeeds(ctx context.Context, cfg Config, keys *keyring, needOne bool) ([]member.Profile, error) {
	for round := 0; ; round++ {
		names := map[string]string{}
		maps.Copy(names, keys.get().SeedNames)
		seeds := slices.Clone(cfg.Seeds)
		patience := min(seedRetryAfter*time.Duration(1+round), joinTimeout) // short at first, since a seed that is down delays the start
		var asking sync.WaitGroup
		for i := range seeds {
			seed := &seeds[i]
			if !needOne {
				seed.Name = cmp.Or(seed.Name, names[seed.Address])
			}
			if seed.Name == "" && seed.Address != cfg.Self.Address {
				asking.Go(func() { seed.Name = askName(ctx, cfg, seed.Address, keys.Identity().Root, patience) })
			}
		}
		asking.Wait()
		for i, seed := range seeds {
			if cfg.Seeds[i].Name == "" && seed.Name != "" {
				names[seed.Address] = seed.Name
			}
		}
		if !maps.Equal(names, keys.get().SeedNames) {
			keys.change(func(c *credentials) { c.SeedNames = names })
			if err := keys.save(); err != nil {
				return nil, err
			}
		}
		seeds = slices.DeleteFunc(seeds, func(seed member.Profile) bool { return seed.Name == "" })
		if !needOne || slices.ContainsFunc(seeds, func(seed member.Profile) bool { return seed.Name != cfg.Self.Name }) {
			return seeds, nil
		}
		if len(cfg.Seeds) == 0 {
			return nil, fmt.Errorf("the store in %s is empty: give the node a seed, through which to join its cluster", cfg.DataDir)
		}
		if round%60 == 0 {
			cfg.Log.Warn("waiting for a seed")
		}
		if !sleep(ctx, seedRetryAfter) {
			return nil, ctx.Err()
		}
	}
}

// seekSeed is for a seed that was down at the start, or whose address has passed to another node. It asks who is there
// for as long as the node has not reached the root.
func (l *life) seekSeed(address string) {
	for sleep(l.ctx, 2*seedRetryAfter) {
		if l.reachedRoot() {
			return
		}
		if name := askName(l.ctx, l.cfg, address, l.keys.Identity().Root, joinTimeout); name != "" {
			l.Do(func(service.Node) { l.node.MeetSeed(name, address) })
		}
	}
}

func (l *life) reachedRoot() bool {
	held, _ := api.Look(l.ctx, l.api, func(service.Node) bool { return l.counted })
	return held
}

// joinAgain takes a new certificate only from the node's own cluster, and only if that has ended the old one.
func (l *life) joinAgain() (joined bool) {
	granted, err := join(l.ctx, l.cfg)
	if err != nil {
		return false // the token may have been rotated since a node that is merely cut off needed it
	}
	own := l.keys.Identity()
	holder, err := own.Holder()
	if err != nil || holder.Serial >= granted.Trust.RefuseBelow || !bytes.Equal(granted.Identity.Root, own.Root) || granted.Identity.Founding() != holder.Founding {
		return false
	}
	l.keys.change(func(c *credentials) { c.Identity = granted.Identity })
	l.cfg.Log.Warn("a rotation had ended the node's certificate, so it has joined again with its token", "unsaved", l.keys.save())
	return true
}

// askName gives the name of another regional at a seed's address, or nothing. Of several, it draws one.
func askName(ctx context.Context, cfg Config, address string, root pki.Root, patience time.Duration) string {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	addresses, _ := seedAddresses(ctx, member.Profile{Address: address})
	names := make([]string, len(addresses))
	var asking sync.WaitGroup
	for i, at := range addresses {
		asking.Go(func() {
			if seed, _ := RegionalAt(ctx, at.resolved, root, cfg.JoinToken); seed.Name != cfg.Self.Name {
				names[i] = seed.Name
			}
		})
	}
	asking.Wait()
	return cmp.Or(names...)
}

// RegionalAt says which of the authority's regionals runs at a peer address. The token may be empty.
func RegionalAt(ctx context.Context, address string, root pki.Root, joinToken string) (pki.Holder, error) {
	conn, seed, err := transport.DialSeed(ctx, address, root.Fingerprint(), joinToken)
	if err == nil {
		_ = conn.Close()
	}
	return seed, err
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
