package e2e

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tagalong/internal/tools/localtest"
)

const serviceKey = "k3y-of-the-service"

// mockService answers a request with its body, unless its path or its key is wrong.
type mockService struct {
	*httptest.Server
	mu   sync.Mutex
	keys map[string]bool
}

func newMockService(t *testing.T) *mockService {
	s := &mockService{keys: map[string]bool{}}
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		body, _ := io.ReadAll(r.Body)
		switch s.keys[r.Header.Get("Idempotency-Key")] = true; {
		case r.URL.Path == "/token" && r.Header.Get("Authorization") == "Basic "+base64.StdEncoding.EncodeToString([]byte("game:"+serviceKey)):
			w.Header().Set("Content-Type", "application/json")
			_, _ = fmt.Fprintf(w, `{"access_token":%q,"expires_in":3600}`, serviceKey)
		case r.URL.Path == "/v1/broken":
			w.WriteHeader(http.StatusInternalServerError)
		case r.Header.Get("Authorization") != "Bearer "+serviceKey || r.Header.Get("Webhook-Signature") == "":
			w.WriteHeader(http.StatusUnauthorized)
		case r.URL.Path != "/v1/echo":
			w.WriteHeader(http.StatusNotFound)
		default:
			_, _ = w.Write(body)
		}
	}))
	t.Cleanup(s.Close)
	return s
}

func (s *mockService) requests() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.keys)
}

func (s *mockService) name(t *testing.T, c *localtest.Cluster) string {
	return c.Must("endpoints", "set", "service", s.URL+"/v1?key="+serviceKey, "--headers", localtest.WriteFile(t, "headers", "\uFEFFAuthorization: Bearer "+serviceKey+"\r\n\r\n"))
}

func awaitOutput(t *testing.T, c *localtest.Cluster, command, text string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if r := c.Run(command); !strings.Contains(r.Stdout, text) {
			return fmt.Errorf("%s gives %v", command, r)
		}
		return nil
	})
}

func TestAFunctionReachesOut(t *testing.T) {
	t.Parallel()
	for _, function := range []string{"courier", "courier-ts"} {
		t.Run(function, func(t *testing.T) { reachOut(t, function) })
	}
}

func reachOut(t *testing.T, function string) {
	source := filepath.Join("testdata", function)
	if function == "courier-ts" {
		if os.Getenv("TAGALONG_TEST_NPM") == "" {
			t.Skip("set TAGALONG_TEST_NPM=1 to install the JavaScript engine from npm")
		}
		files := os.DirFS(source)
		if source = filepath.Join(t.TempDir(), function); os.CopyFS(source, files) != nil {
			t.Fatal("the script can't be copied")
		}
	}
	c, service, ann, bob := up(t), newMockService(t), function+"/ann", function+"/bob"
	c.Must("deploy", source)
	wantNoted := func(count int64, last string) {
		t.Helper()
		awaitCount(t, c, ann, count, "e1")
		wantJSON(t, c.MustCall("e1", ann, "count", ""), fmt.Sprintf(`{"count":%d,"last":%s}`, count, last))
	}

	c.MustCall("e1", ann, "send", `{"to":"bob","n":3000}`)
	awaitCount(t, c, bob, 3000, "e2")
	localtest.Eventually(t, func() error { return c.Do("r1", http.MethodDelete, "/v1/groups/"+bob, "").Failure() })
	c.MustCall("e1", ann, "send", `{"to":"bob","n":10}`)
	wantNoted(10, `{"function":"`+function+`","group":"bob","method":"take","argument":3010}`)

	const echo, echoed = `{"path":"/echo","onResponse":"note","n":7}`, `{"status":200,"body":"[\"é\"]","context":7}`
	c.MustCall("e1", ann, "ask", echo)
	awaitOutput(t, c, "failed", `there is no endpoint "service"`)
	first := c.Must("endpoints", "set", "service", service.URL+"/v1")
	awaitOutput(t, c, "failed", "the endpoint answered 401")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", backup)
	if second := service.name(t, c); second != first || !strings.Contains(first, "whsec_") {
		t.Errorf("the signing secret isn't kept: %q, then %q", first, second)
	}
	wantNoted(11, echoed)
	c.MustCall("e1", ann, "ask", `{"path":"/none","onResponse":"note","n":8,"inOrder":true}`)
	wantNoted(12, `{"status":404,"body":"","context":8}`)
	for _, bad := range []string{`{"path":"/../admin"}`, `{"path":"/echo","onResponse":"ask"}`, `{"giveUpMs":-1}`, `{"giveUpMs":1,"inOrder":true}`} {
		wantRefusal(t, c.Insist("e1", ann, "ask", bad), http.StatusUnprocessableEntity, "function_error")
	}

	c.Must("restore", backup, "--overwrite")
	awaitOutput(t, c, "failed", "requests are held since a restore")
	awaitCount(t, c, ann, 10, "e3")
	c.Must("endpoints", "release")
	if wantNoted(11, echoed); service.requests() != 2 {
		t.Errorf("two requests came under %d keys", service.requests())
	}

	credentials := fmt.Sprintf("\uFEFF{\r\n"+`"type":"client_credentials","token_uri":"%s/token","client_id":"game","client_secret":%q}`, service.URL, serviceKey)
	c.Must("endpoints", "set", "service", service.URL+"/v1", "--oauth", localtest.WriteFile(t, "key.json", credentials), "--scope", "echo")
	c.MustCall("e1", ann, "ask", `{"path":"/broken","onResponse":"note"}`)
	c.MustCall("e1", ann, "ask", echo)
	wantNoted(12, echoed)
	c.MustCall("e1", ann, "ask", `{"path":"/broken","onResponse":"note","n":9,"giveUpMs":500}`)
	awaitCount(t, c, ann, 13, "e1")
	wantMatch(t, string(c.MustCall("e1", ann, "count", "").Body), `{"status":0,"body":"","error":"(the endpoint answered 500|no answer by the deadline)","context":9}`)
	awaitOutput(t, c, "failed", "the endpoint answered 500")
	localtest.Eventually(t, func() error { return c.Do("r1", http.MethodDelete, "/v1/groups/"+ann, "").Failure() })
	wantMatch(t, c.Must("logs", function), `(?s)given up at its deadline.*dropped with their group: 1`)

	wantFailure(t, localtest.Run(t, "endpoints", "set", "other", service.URL, "--url", c.Node("e1").URL, "--token", c.Token), "ask a regional")
	c.Must("backup", filepath.Join(c.Dir, "backup"))
	wantNoFileWith(t, c.Dir, serviceKey)
	if listed := c.Must("endpoints"); !strings.Contains(listed, service.URL) || strings.Contains(listed, serviceKey) {
		t.Errorf("the list is %q", listed)
	}
	c.Must("endpoints", "remove", "service")
	wantFailure(t, c.Run("endpoints", "remove", "service"), "there is no endpoint")
}

func wantNoFileWith(t *testing.T, dir, secret string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s holds the secret", path)
			}
		}
		return nil // nodes delete files as they run
	})
}

func TestTheExampleGameChecksAPurchase(t *testing.T) {
	c, game, program := up(t), filepath.Join(localtest.Root(), "examples/lanternfield"), filepath.Join(t.TempDir(), "store")
	if output, err := exec.Command("go", "build", "-o", program, filepath.Join(game, "store")).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	store := localtest.StartCommand(t, exec.Command(program))
	store.AwaitOutput("\n")
	c.Must("endpoints", "set", "store", strings.TrimSpace(strings.TrimPrefix(store.Output(), "The store is at ")))
	c.Must("deploy", filepath.Join(game, "functions/shop"))
	for player, want := range map[string]string{"ann": `"paid"`, "bob": `"refused"`} {
		token := []string{"Authorization", "Bearer " + strings.TrimSpace(c.Must("token", player))}
		localtest.Eventually(t, func() error {
			c.MustCall("e1", "shop/ann-1", "redeem", "", token...)
			return sameJSON(c.MustCall("e1", "shop/ann-1", "state", "", token...).Body, want)
		})
	}
	localtest.Eventually(t, func() error {
		return sameJSON(c.MustCall("e2", "inventory/ann", "list", "").Body, `{"items":{"lantern":5}}`)
	})
}

func BenchmarkMessagesBetweenAPair(b *testing.B) {
	const burst = 20_000
	c := localtest.Up(b, "far-6", "--placement", "static")
	c.Must("deploy", "testdata/courier")
	names := c.Names()
	here, there, sent := names[len(names)-1], names[len(names)-2], int64(0)
	c.MustCall(there, "courier/bob", "count", "")
	for b.Loop() {
		for range 20 {
			c.MustCall(here, "courier/ann", "send", fmt.Sprintf(`{"to":"bob","n":%d}`, burst/20))
		}
		sent += burst
		for got := int64(0); got < sent; {
			got = c.MustCall(there, "courier/bob", "count", "").Int("count")
		}
	}
	b.ReportMetric(float64(sent)/b.Elapsed().Seconds(), "messages/s")
}
