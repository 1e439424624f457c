package api_test

import (
	"strings"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/session"
)

func TestALongListOfTokensIsMergedAndNotRefused(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for i, token := range []string{apitest.AdminToken, mint(t, n, "alice")} {
		k, read := login(t, n, token), onGroup(record.Call, 1, "g", "get")
		read.Request.Session = strings.Repeat(new(session.Token{Past: session.Past{Born: 7, Seq: 9}}).String()+",", 5000)
		k.send(read)
		k.next(record.Result)
		if got, err := session.Parse(n.Received()[i].Session); err != nil || got.Past.Seq != 9 {
			t.Errorf("the node got %+v, %v", got, err)
		}
	}
}
