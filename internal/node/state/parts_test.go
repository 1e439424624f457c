package state

import (
	"math/rand/v2"
	"strings"
	"testing"

	"tagalong/internal/session"
)

func joined(t *testing.T, pasts ...Past) Past {
	var texts []string
	for _, p := range pasts {
		texts = append(texts, (&session.Token{Past: p}).String())
	}
	token, err := session.Parse(strings.Join(texts, ","))
	if err != nil {
		t.Fatal(err)
	}
	return token.Past
}

func TestEachOfACallsTokensIsJudged(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l := newLife(NewBorn(storyGroup, random))
	kept := l.write()
	backup := l.export()
	lost := l.write()
	since := l.restore(backup)
	l.want(t, Lost, map[string]Past{"first": joined(t, lost, since), "last": joined(t, since, lost), "between": joined(t, kept, lost, since)})
	l.want(t, Met, map[string]Past{"none lost": joined(t, kept, since)})

	fresh := newLife(NewBorn(storyGroup, random))
	fresh.restore(backup)
	own, stray := fresh.pending(fresh.open(), 1), Past{Born: NewBorn("kv/b", random), Seq: 99}
	fresh.want(t, Behind, map[string]Past{"before an older one": joined(t, own, kept), "before another group's": joined(t, own, stray)})
	fresh.want(t, Lost, map[string]Past{"of the old cluster": joined(t, lost, fresh.idle())})
}
