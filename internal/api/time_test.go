package api_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/schema"
	"tagalong/internal/knownbug"
)

func TestPlayersLogInWhileTheClustersTimeIsBehindTheClocks(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n := c.Nodes[0]
	c.Turn(func() { c.Skew = -3 * time.Hour })
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	beginningIn := func(d time.Duration) string {
		return key.sign("", claimsOf("alice", time.Hour)+fmt.Sprintf(`,"nbf":%d`, time.Now().Add(d).Unix()))
	}
	callAs(t, n, beginningIn(0)).want(t, 200)
	callAs(t, n, beginningIn(30*time.Minute)).want(t, 401)
}

func TestANodeThatIsPausedAsItReadsTheTimeTellsNoOldTime(t *testing.T) {
	t.Parallel()
	const pause = 500 * time.Millisecond
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n, token := c.Nodes[0], key.sign("", claimsOf("alice", time.Hour))
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	callAs(t, n, token).want(t, 200)
	began := time.Now()
	c.Turn(func() { n.Stalls = pause })
	told, _ := strconv.ParseInt(callAs(t, n, token).want(t, 200).Header.Get(schema.TimeMs), 10, 64)
	if passed := time.UnixMilli(told).Sub(began); passed < pause/2 {
		t.Errorf("after a pause of %v, it says that %v have passed", pause, passed)
	}
}

func TestNoTokenEndsByAClockThatIsYetToBeChecked(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n := c.Nodes[0]
	c.Turn(func() { c.Skew, c.Guessing = 3*time.Hour, true })
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	time.AfterFunc(300*time.Millisecond, func() { c.Turn(func() { c.Skew, c.Guessing = 0, false }) })
	callAs(t, n, key.sign("", claimsOf("alice", time.Hour))).want(t, 200)
}

func TestNoTokenIsRefusedByAGuessOfTheTime(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n := c.Nodes[0]
	ended := key.sign("", claimsOf("alice", time.Hour))
	unbegun := key.sign("", claimsOf("alice", 6*time.Hour)+fmt.Sprintf(`,"nbf":%d`, time.Now().Add(5*time.Hour).Unix()))
	for unsure, status := range map[bool]int{true: 503, false: 401} {
		c.Turn(func() { c.Skew, c.Unsure = 3*time.Hour, unsure })
		pasteKeys(t, n, key.jwk("")).want(t, 200)
		callAs(t, n, ended).want(t, status)
		callAs(t, n, unbegun).want(t, status)
		callAs(t, n, key.sign("", claimsOf("alice", 6*time.Hour))).want(t, 200)
	}
}

func TestNoTokenPassesThatTheClocksMayHaveEnded(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n := c.Nodes[0]
	short, long := key.sign("", claimsOf("alice", time.Hour)), key.sign("", claimsOf("alice", 6*time.Hour))
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	callAs(t, n, short).want(t, 200)
	for noClocks, status := range map[bool]int{false: 200, true: 503} {
		c.Turn(func() { c.ClocksAhead, c.Unsure, c.NoClocks = 3*time.Hour, noClocks, noClocks })
		pasteKeys(t, n, key.jwk("")).want(t, 200)
		callAs(t, n, short).want(t, 503)
		callAs(t, n, long).want(t, status)
	}
}

func TestATokenStaysRefusedUntilAnOperatorPutsTheTimeBack(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n, end := c.Nodes[0], time.Now().Add(time.Hour).Truncate(time.Second)
	token := key.sign("", claimsOf("alice", time.Hour)+fmt.Sprintf(`,"exp":%d`, end.Unix()))
	standAt := func(at time.Time) {
		c.Turn(func() { c.StandsAt = at })
		pasteKeys(t, n, key.jwk("")).want(t, 200)
	}
	// The node's time stands still, and the server's runs on between turns.
	const short = 100 * time.Millisecond
	standAt(end.Add(-short))
	time.Sleep(short)
	first := callAs(t, n, token)
	standAt(end.Add(-short))
	if first.StatusCode == 401 { // as it is, unless a turn came between
		callAs(t, n, token).want(t, 401)
	}
	standAt(end.Add(-time.Minute))
	callAs(t, n, token).want(t, 200)
}

func TestANodeWithNoTimeCountsFromItsLastRun(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n := c.Nodes[0]
	c.Turn(func() { c.Unsure, c.NoClocks = true, true })
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	knownbug.Shows(t, "booted-cut-off-node-refuses-players", func() error {
		if a := callAs(t, n, key.token()); a.StatusCode != 200 {
			return fmt.Errorf("with no earlier run, a player gets %s", a.Status)
		}
		return nil
	})
	c.Turn(func() { c.ByUptime = time.Now().Add(3 * time.Hour) })
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	callAs(t, n, key.sign("", claimsOf("alice", time.Hour))).want(t, 503)
	callAs(t, n, key.sign("", claimsOf("alice", 6*time.Hour))).want(t, 200)
}

func TestClocksAreAcceptedWithoutTheRootOnlyWhileTheClusterWaitsForThat(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t, "a")
	n := c.Nodes[0]
	n.Turn(func() { n.OnCatchUp = func() error { return errors.New("no quorum") } })
	request(t, n, "POST /v1/time/accept", "").want(t, 503)
	c.Turn(func() { c.Unsure = true })
	request(t, n, "POST /v1/time/accept", "").want(t, 200)
	n.Turn(func() {
		n.OnCatchUp = func() error {
			_, _ = n.Rotate(t.Context(), schema.AdminCredential, "")
			return errors.New("no quorum")
		}
	})
	request(t, n, "POST /v1/time/accept", "").want(t, 401)
}

func TestTokensAndRequestIDsGoByTheClocksWhileTheTimeLags(t *testing.T) {
	t.Parallel()
	c, key := apitest.Start(t, "a"), newLoginKey("k")
	n := c.Nodes[0]
	c.Turn(func() { c.Skew, c.Lags = -5*time.Minute, 5*time.Minute })
	pasteKeys(t, n, key.jwk("")).want(t, 200)
	callAs(t, n, key.sign("", claimsOf("alice", -time.Minute))).want(t, 401) // so that its client fetches another
	callAs(t, n, key.sign("", claimsOf("alice", time.Minute)), "Idempotency-Key", uuid.Must(uuid.NewV7()).String()).want(t, 200)
}
