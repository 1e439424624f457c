package pki

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"tagalong/internal/member"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyTheClustersCertificatesVerify(t *testing.T) {
	ours, theirs := must(NewAuthority()), must(NewAuthority())
	holder := Holder{"nörd e01", member.Edge, 7, "FOUNDING"}
	id := must(ours.NewIdentity(holder))
	if got, err := id.Holder(); err != nil || got != holder {
		t.Fatalf("got %v, %v", got, err)
	}
	if _, err := theirs.Root.Verify(id.Certificate); err == nil {
		t.Error("another cluster accepted the certificate")
	}
	if _, err := ours.Root.Verify(ours.Root); err == nil {
		t.Error("the root passed for a node")
	}
	selfMade := must(Authority{Root: id.Certificate, Key: id.Key}.NewIdentity(Holder{"r1", member.Regional, 7, ""}))
	if _, err := ours.Root.Verify(selfMade.Certificate); err == nil {
		t.Error("an edge issued a certificate")
	}
	id.Key = selfMade.Key
	if _, err := id.Holder(); err == nil {
		t.Error("an identity with the wrong key passed")
	}
}

func TestTrustOpensOnlyAsSigned(t *testing.T) {
	authority := must(NewAuthority())
	trust := Trust{Serial: 3, Tokens: map[TokenUse]Token{Admin: {HashToken("secret"), 3}}, Revoked: []string{"e1"}}
	signed := must(authority.Sign(trust))
	if got := must(authority.Root.Open(signed)); !reflect.DeepEqual(got, trust) {
		t.Fatalf("got %+v", got)
	}
	if !trust.Accepts(Admin, "secret") || trust.Accepts(Admin, "") || trust.Accepts(EdgeJoin, "secret") || trust.Accepts(EdgeJoin, "") {
		t.Error("a token is good for its own use alone")
	}
	for i := range signed {
		signed[i] ^= 1
		if _, err := authority.Root.Open(signed); err == nil {
			t.Fatalf("opened with byte %d changed", i)
		}
		signed[i] ^= 1
		if _, err := authority.Root.Open(signed[:i]); err == nil {
			t.Fatalf("opened when cut to %d bytes", i)
		}
	}
}

func TestTrustMergesInAnyOrderAndLosesNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	random := func() Trust {
		refused := r.Uint64N(4)
		return Trust{
			Serial: r.Uint64N(4), RenewBelow: r.Uint64N(4), RefuseBelow: refused,
			Tokens:  map[TokenUse]Token{[]TokenUse{Admin, EdgeJoin}[r.IntN(2)]: {HashToken(fmt.Sprint(r.IntN(3))), r.Uint64N(3)}},
			Revoked: []string{fmt.Sprint(r.IntN(3))},
			Spared:  map[string]uint64{fmt.Sprint(r.IntN(2)): r.Uint64N(refused + 1)},
		}
	}
	for range 2000 {
		a, b, c := random(), random(), random()
		merged := a.Merge(b).Merge(c)
		if other := c.Merge(b.Merge(a)).Merge(b); !reflect.DeepEqual(merged, other) {
			t.Fatalf("%+v differs from %+v", merged, other)
		}
		if !merged.Covers(a) || merged.Admits(Holder{Name: b.Revoked[0], Serial: 9}) == nil {
			t.Fatalf("%+v lost part of %+v or %+v", merged, a, b)
		}
	}
}

func FuzzParseJoinToken(f *testing.F) {
	root := must(NewAuthority()).Root
	token := NewToken(EdgeJoin, root)
	if use, fingerprint, err := ParseJoinToken(token); use != EdgeJoin || fingerprint != root.Fingerprint() || err != nil {
		f.Fatalf("got %v, %x, %v", use, fingerprint, err)
	}
	f.Add(token)
	f.Add(token[:40])
	f.Add(NewToken(Admin, root))
	f.Fuzz(func(t *testing.T, token string) {
		if use, _, err := ParseJoinToken(token); err == nil && use != EdgeJoin && use != RegionalJoin {
			t.Errorf("%q passed as a token for %q", token, use)
		}
	})
}
