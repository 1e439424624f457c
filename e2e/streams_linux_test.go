package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"tagalong/internal/tools/localtest"
)

// redirected runs tagalong under a shell's redirection. The files are descriptors from 3 on.
func redirected(t *testing.T, redirection string, files []*os.File, args ...string) *localtest.Process {
	cmd := exec.Command("sh", append([]string{"-c", `exec "$0" "$@" ` + redirection, localtest.Binary(t)}, args...)...)
	cmd.ExtraFiles = files
	return localtest.StartCommand(t, cmd)
}

func TestACommandFailsIfItsOutputIsLost(t *testing.T) {
	c := up(t)
	c.MustCall("e1", "kv/a", "add", addOne)
	lose := func(args ...string) localtest.Result {
		return redirected(t, ">/dev/full", nil, append(args, "--dir", c.Dir)...).Wait()
	}
	for _, args := range [][]string{{"list", "kv"}, {"list"}, {"call", "kv/a", "count", countIt}, {"mint", "kv"}, {"token", "ann"}, {"status"}, {"list", "--help"}} {
		wantFailure(t, lose(args...), "no space left on device")
	}
	wantFailure(t, lose("credentials", "add", "metrics"), "tagalong rotate metrics")
	wantFailure(t, lose("rotate", "admin"), "the new token is in force")
	localtest.Eventually(t, func() error {
		if r := c.Run("list"); r.Code != 0 {
			return fmt.Errorf("the folder lacks the new admin token: %v", r)
		}
		return nil
	})
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	for _, reader := range []string{"gone", "stalled"} {
		t.Run(reader, func(t *testing.T) {
			c := up(t)
			c.Fault("kill", "e1")
			out, log, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _, _ = out.Close(), log.Close() }()
			if reader == "gone" {
				err = out.Close()
			} else if size, failure := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0); failure == nil {
				_, err = log.Write(make([]byte, size))
			} else {
				err = failure
			}
			if err != nil {
				t.Fatal(err)
			}
			node := redirected(t, "2>&3", []*os.File{log}, byHand(t, c, "e1")...)
			awaitHealthz := func() {
				localtest.Eventually(t, func() error {
					if node.Ended() {
						t.Fatalf("the node has ended: %v", node.Wait())
					}
					if r := c.Do("e1", http.MethodGet, "/healthz", ""); r.Status != http.StatusOK {
						return errors.New(r.String())
					}
					return nil
				})
			}
			awaitHealthz()
			c.Fault("kill", "r3")
			localtest.Eventually(t, func() error { return c.Call("e1", "kv/a", "add", addOne).Failure() })
			awaitHealthz()
			if r := node.Stop(syscall.SIGTERM); r.Code != 0 {
				t.Errorf("its stop: %v", r)
			}
		})
	}
}
