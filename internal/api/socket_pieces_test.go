package api_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
)

// askFor logs in with an Auth's flags, and then renews the token without them.
func askFor(t *testing.T, n *apitest.Node, auth record.Record) *socket {
	auth.Type, auth.Token = record.Auth, apitest.AdminToken
	k := dial(t, n, auth)
	k.next(record.Welcome)
	k.send(record.Record{Type: record.Auth, Token: auth.Token})
	k.next(record.Welcome)
	return k
}

func TestALongResultComesInPiecesOnlyToThoseWhoTakeThem(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for _, takes := range []bool{false, true} {
		k := askFor(t, n, record.Record{TakesPieces: takes})
		for _, size := range []int{10, 4070, 4096, 20 << 10, 1 << 20} {
			echo := onGroup(record.Call, 1, "g", "get")
			echo.Request.Argument = make([]byte, size)
			_, _ = rand.Read(echo.Request.Argument)
			k.send(echo)
			var answer record.Record
			var stream []byte
			for whole := false; !whole; {
				_, piece, err := k.ws.Read(t.Context())
				if err != nil || takes && len(piece) > 16<<10 {
					t.Fatalf("got a piece of %d bytes: %v", len(piece), err)
				}
				stream = append(stream, piece...)
				_, err = answer.Parse(stream)
				if whole = err == nil; !whole && !takes {
					t.Fatal("a message ends within a record")
				}
			}
			if !bytes.Equal(answer.Reply.Result, echo.Request.Argument) {
				t.Errorf("a result of %d bytes has changed on its way", size)
			}
		}
	}
}

func TestAnEntrySpeaksWhileAMessageArrivesOnlyToThoseWhoAsk(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for _, wants := range []bool{false, true} {
		k := askFor(t, n, record.Record{WantsProgress: wants})
		large := onGroup(record.Call, 1, "g", "get")
		large.Request.Argument = make([]byte, 100_000)
		message := large.Append(nil)
		w, err := k.ws.Writer(t.Context(), websocket.MessageBinary)
		if err != nil {
			t.Fatal(err)
		}
		for ; len(message) > 30_000; message = message[30_000:] {
			time.Sleep(150 * time.Millisecond)
			if _, _ = w.Write(message[:30_000]); wants {
				k.next(record.Progress)
			}
		}
		_, _ = w.Write(message)
		if _ = w.Close(); !wants {
			k.next(record.Result)
		}
	}
}
