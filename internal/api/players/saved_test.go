package players

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tagalong/internal/api/schema"
)

type memoryFile struct{ content []byte }

func (f *memoryFile) Read() ([]byte, error)      { return f.content, nil }
func (f *memoryFile) Write(content []byte) error { f.content = content; return nil }

func TestFetchedKeysLastForADayAcrossRestarts(t *testing.T) {
	const url = "https://login.example/keys"
	login, file := &mockLogin{status: 200}, new(memoryFile)
	useTransport(t, login)
	synctest.Test(t, func(t *testing.T) {
		var all []*Keys
		start := func(url string) *Keys {
			all = append(all, NewKeys(t.Context(), schema.Players{JWKSURL: url}, file, slog.New(slog.DiscardHandler), time.Now, func() {}))
			synctest.Wait()
			return all[len(all)-1]
		}
		want := func(who string, k *Keys, has bool) {
			if (k.current.Load() != nil) != has {
				t.Errorf("%s: has keys is %v", who, !has)
			}
		}
		running := start(url)
		time.Sleep(2*keysLast + time.Minute)
		synctest.Wait()
		login.status = 503
		_ = running.Refresh(t.Context(), time.Now().Add(time.Minute))
		time.Sleep(keysLast / 2)
		restarted := start(url)
		want("a node that has run on", running, true)
		want("a restarted node", restarted, true)
		if failure := running.Failure(); time.Since(failure.Since) < keysLast/2 || failure.Cause == "" {
			t.Errorf("after half a day of failures, it tells of %+v", failure)
		}
		want("a node with another URL", start(url+"2"), false)

		time.Sleep(keysLast/2 + fetchEvery)
		want("after a day, a node that has run on", running, false)
		want("after a day, a restarted node", restarted, false)
		want("after a day, a node that starts", start(url), false)
		for _, k := range all {
			k.Close()
		}
		time.Sleep(2 * fetchEvery) // for the last runs to end
	})
}

func TestSavedKeysAreNotTakenForFreshWhenTheTimeIsBehind(t *testing.T) {
	const url = "https://login.example/keys"
	login, file := &mockLogin{status: 200}, new(memoryFile)
	useTransport(t, login)
	synctest.Test(t, func(t *testing.T) {
		for _, behind := range []time.Duration{0, 30 * keysLast} {
			now := func() time.Time { return time.Now().Add(-behind) }
			k := NewKeys(t.Context(), schema.Players{JWKSURL: url}, file, slog.New(slog.DiscardHandler), now, func() {})
			if synctest.Wait(); (k.current.Load() != nil) != (behind == 0) {
				t.Errorf("%v behind, it has the keys %v", behind, k.current.Load())
			}
			k.Close()
			login.status = 503
			time.Sleep(7 * keysLast)
		}
	})
}

func TestATokenThatBeginsPastAllDatesIsRefused(t *testing.T) {
	for _, begins := range []float64{1<<63 - 1024, 1e19, 1e300} {
		if _, _, err := readClaims(new(jwt.Token), jwt.MapClaims{"sub": "ann", "exp": 1e11, "nbf": begins}, time.Now(), 0); err == nil {
			t.Errorf("a token that begins at %g is accepted", begins)
		}
	}
}
