package endpoint

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
)

// serveRaw answers with some bytes, and leaves it to the sender to hang up.
func serveRaw(t *testing.T, answer func(*http.Request) string) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(conn, answer(r))
		_, _ = io.Copy(io.Discard, conn)
		_ = conn.Close()
	})
}

func TestASwitchOfProtocolsEndsTheAttempt(t *testing.T) {
	address := serveRaw(t, func(*http.Request) string {
		return "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"
	})
	if got := send(t, address, outbound.Request{Method: "GET"}); got.Status != http.StatusSwitchingProtocols {
		t.Errorf("got %+v", got)
	}
}

type lines chan string

func (l lines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestStrayBytesAfterAResponseAreNotLogged(t *testing.T) {
	logged := make(lines, 16)
	defer log.SetOutput(log.Writer())
	log.SetOutput(logged)
	send(t, serveRaw(t, func(r *http.Request) string { return "HTTP/1.1 204 No Content\r\n\r\n" + r.RequestURI }), outbound.Request{Method: "GET"})
	for line := ""; !strings.Contains(line, "Unsolicited"); {
		if line = <-logged; strings.Contains(line, hidden) {
			t.Fatalf("the log has %s", line)
		}
	}
}

func TestHungEndpointsKeepToTheSendersFilesAndLeaveSome(t *testing.T) {
	const files, endpoints, each = 64, 5, 40
	vault, arrived := NewVault(nil), make(chan bool, endpoints*each+1)
	sender := NewSender(t.Context(), vault, files, func(f func()) { f() })
	address := serve(t, func(http.ResponseWriter, *http.Request) {
		arrived <- true
		<-t.Context().Done()
	})
	sent := 0
	for n := range endpoints {
		to, err := vault.Seal(schema.EndpointSettings{URL: fmt.Sprint(address, "/", n), SigningSecrets: []string{NewSecret()}})
		if err != nil {
			t.Fatal(err)
		}
		for i := range each {
			sender.Send(to.Sealed, (&outbound.Request{Method: "GET"}).Bytes(), time.Now(), func(response []byte) {
				if response == nil {
					arrived <- false
				}
			})
			if <-arrived {
				sent++
			} else if i == 0 {
				t.Errorf("endpoint %d gets no connection", n)
			}
		}
	}
	if sent > files {
		t.Errorf("%d connections are open", sent)
	}
}
