package api_test

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/api/apitest"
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
