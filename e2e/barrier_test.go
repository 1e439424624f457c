package e2e

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

func TestARestoresRequestsThatComeLateChangeNothing(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)
	c.Must("deploy", source, "--export", "second")
	var lock sync.Mutex
	var late []func()
	recording := inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		method, url, headers := r.Method, c.Node("r2").URL+r.RequestURI, []string{}
		for name := range r.Header {
			headers = append(headers, name, r.Header.Get(name))
		}
		lock.Lock()
		defer lock.Unlock()
		late = append(late, func() { localtest.Do(method, url, string(body), headers...) })
		return false
	})
	if r := localtest.Run(t, "restore", file, "--overwrite", "--url", recording, "--token", c.Token); r.Code != 0 {
		t.Fatal(r)
	}
	c.MustCall("e1", "wallet/ann", "credit", "5")
	c.Must("deploy", source, "--export", "second")
	c.Must("players", localtest.WriteFile(t, "players", `{"call_burst":77}`))
	for i := range late { // backwards, so that the holds follow their release
		late[len(late)-1-i]()
	}
	wantWallet(t, c, "wallet/ann", "105 1>4") // version 3 is the code of version 1
	if settings := c.Must("players"); !strings.Contains(settings, "77") {
		t.Errorf("the players' settings went back to %s", settings)
	}
	c.MustCall("e1", "wallet/ann", "pay", "bob")
	awaitWallet(t, c, "wallet/bob", "10")
}

func TestARestoreGoesOnPastAFunctionOfAnotherLevelAndALoginServiceThatIsDown(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	login := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"keys":[{"kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}`)
	}))
	c.Must("players", localtest.WriteFile(t, "players", `{"issuer":"i","audience":"a","jwks_url":"`+login.URL+`"}`))
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	login.Close()
	c.Must("deploy", source, "--export", "relaxed")
	c.MustCall("e1", "wallet/bob", "credit", "7")
	c.MustCall("e1", "kv/ann", "add", addOne)
	wantFailure(t, c.Run("restore", file, "--overwrite"), "wallet/bob: its function could not be turned back")
	wantJSON(t, c.MustCall("e1", "kv/ann", "count", countIt), `{"count":1}`)
	wantWallet(t, c, "wallet/bob", "7")
}

func TestAMessageThatWaitsForARestoredFunctionRunsOnItsState(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)
	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("deploy", source, "--export", "first", "--name", "shop")
	fresh.MustCall("e1", "shop/main", "pay", "ann")
	localtest.Eventually(t, func() error {
		if failed := fresh.Must("failed"); !strings.Contains(failed, "shop/main") {
			return errors.New(failed)
		}
		return nil
	})
	slow := slowDown(t, fresh.Node("r1").URL, func(path string) bool { return path == "/v1/bulk/import" }, 3*time.Second)
	if r := localtest.Run(t, "restore", file, "--url", slow, "--token", fresh.Token); r.Code != 0 {
		t.Fatal(r)
	}
	awaitWallet(t, fresh, "wallet/ann", "110")
}

func TestOverwritingKeepsAGroupWhoseMessagesToTheBackupsHaveNeverRun(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)
	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("deploy", source, "--export", "first", "--name", "shop")
	fresh.MustCall("e1", "shop/main", "pay", "ann")
	if out := fresh.Must("restore", file, "--overwrite"); strings.Contains(out, "Emptied 1") {
		t.Error(out)
	}
	awaitWallet(t, fresh, "wallet/ann", "110")
}
