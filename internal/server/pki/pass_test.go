package pki

import (
	"bytes"
	"testing"

	"tagalong/internal/member"
)

func FuzzOnlyATruePassOpens(f *testing.F) {
	ours, _ := NewAuthority()
	theirs, _ := NewAuthority()
	holder := Holder{Name: "a", Kind: member.Edge}
	id, _ := ours.NewIdentity(holder)
	foreign, _ := theirs.NewIdentity(holder)
	trust := Trust{Tokens: map[TokenUse]Token{EdgeJoin: {Hash: HashToken("token")}}}
	members, joiners := id.Pass(7), HashToken("token").JoinPass(1, 7)
	for _, pass := range [][]byte{
		nil, members, joiners, foreign.Pass(7), Identity{Certificate: id.Certificate, Key: foreign.Key}.Pass(7),
		HashToken("other").JoinPass(1, 7), TokenHash(nil).JoinPass(1, 7),
	} {
		f.Add(pass)
	}
	f.Fuzz(func(t *testing.T, pass []byte) {
		if got, stamp, err := ours.Root.OpenPass(pass); (err == nil) != bytes.Equal(pass, members) || err == nil && (got != holder || stamp != 7) {
			t.Errorf("as a member's it gives %v, %d, %v", got, stamp, err)
		}
		if _, _, ok := trust.OpenJoinPass(pass); ok != bytes.Equal(pass, joiners) {
			t.Errorf("as a joiner's it gives %v", ok)
		}
	})
}
