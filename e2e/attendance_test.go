package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

// deployLobby gives the command for a function that logs who joins and leaves, and turns mallory away.
func deployLobby(t testing.TB, level, attendance string) []string {
	return []string{"deploy", "--name", "lobby", filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, read, write, Refusal } from "tagalong";
		const turn = (sign: string) => (call) => {
			const n = call.add("turns", 1);
			call.put("last/" + call.caller.id, sign);
			call.put("at", call.now);
			if (n < 20) call.put("log", (call.get("log") ?? "") + sign + call.caller.id);
		};
		const [joined, left] = [turn("+"), turn("-")];
		define("lobby", { consistency: "`+level+`", localKeys: "last/", `+attendance+` methods: {
			here: read("any", (call, { name }) => { if (name === "mallory") throw new Refusal("go away"); return { n: 0 }; }),
			ticks: read("any", (call) => ({ n: call.count("ticks") })),
			tick: write("none", (call) => call.add("ticks", 1)),
			log: read("any", (call) => call.get("log") ?? ""),
			turns: read("none", (call) => ({ turns: call.count("turns"), at: call.get("at") })),
		} });`))}
}

func attendanceBy(read string, graceMs int) string {
	return fmt.Sprintf("attendance: { watch: %q, graceMs: %d, joined, left },", read, graceMs)
}

// attend has a player watch a lobby with a cursor, until the result is called.
func attend(t testing.TB, c *localtest.Cluster, player, group, method string, entries ...string) (stop func()) {
	admin := client.NewAdmin(c.Node("r1").URL, client.Config{Token: c.Token})
	defer admin.Close()
	token, err := admin.MintToken(t.Context(), player, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	var options client.Options
	for _, name := range entries {
		options.Entries = append(options.Entries, client.Entry{Name: name, URL: c.Node(name).URL})
	}
	pool := client.NewPool(client.Config{Token: token.Token})
	ctx, stop := context.WithCancel(t.Context())
	t.Cleanup(func() { pool.Close() })
	read := client.Request{Function: "lobby", Group: group, Method: method, Argument: fmt.Appendf(nil, `{"name":%q}`, player)}
	go func() {
		for _, err := range pool.NewClient(options).WatchSince(ctx, read, "n") {
			if err != nil { // as mallory is told
				return
			}
		}
	}()
	return stop
}

func awaitLog(t testing.TB, c *localtest.Cluster, group, want string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if got := c.Call("r1", "lobby/"+group, "log", ""); got.Body != strconv.Quote(want) {
			return fmt.Errorf("the log of %s is %v; want %s", group, got, want)
		}
		return nil
	})
}

func TestAttendance(t *testing.T) {
	c := up(t)
	deploy := func(attendance string) localtest.Result { return c.Run(deployLobby(t, "strict", attendance)...) }
	wantFailure(t, deploy(attendanceBy("tick", 5000)), "must be one of its reads that players may call")
	wantFailure(t, deploy(attendanceBy("turns", 5000)), "must be one of its reads that players may call")
	wantFailure(t, deploy(attendanceBy("here", 100)), "must be from 3s to an hour")
	wantFailure(t, deploy(`attendance: { watch: "here", left },`), "must be { watch: READ")

	c.Must(deployLobby(t, "strict", "")...)
	stopAnn := attend(t, c, "ann", "early", "here", "e2")
	c.Must(deployLobby(t, "strict", attendanceBy("here", 10_000))...)
	awaitLog(t, c, "early", "+ann") // by a watch that is older than the deploy
	wantFailure(t, c.Run("call", "lobby/early", "$attendance.left"), "has no method")

	attend(t, c, "mallory", "early", "here", "e2")
	attend(t, c, "onlooker", "early", "ticks", "e2")
	file := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", file)
	stopAnn()
	awaitLog(t, c, "early", "+ann-ann")
	c.Must("restore", file, "--overwrite")
	attend(t, c, "bob", "early", "here", "e2")
	localtest.Eventually(t, func() error { // in either order on a slow machine
		if got := c.Call("r1", "lobby/early", "log", "").Body; got != `"+ann+bob-ann"` && got != `"+ann-ann+bob"` {
			return fmt.Errorf("after the restore, the log is %s", got)
		}
		return nil
	})

	attend(t, c, "cy", "alone", "here", "e1")
	attend(t, c, "di", "covered", "here", "e1", "e2")
	for group, want := range map[string]string{"alone": "+cy", "covered": "+di"} {
		awaitLog(t, c, group, want)
		c.Move("lobby/"+group, "e1")
	}
	version := func() string { return c.MustCall("r1", "lobby/covered", "turns", "").Header.Get("Tagalong-Version") }
	before := version()
	c.Fault("kill", "e1")
	awaitLog(t, c, "alone", "+cy-cy")
	if awaitLog(t, c, "covered", "+di"); version() != before {
		t.Error("a switch to the standby has written the group")
	}
	c.Fault("start", "e1")
	awaitLog(t, c, "alone", "+cy-cy+cy")
}

// BenchmarkAttendance has players attend at one edge, which also owns their groups, and then kills it. Run it with -benchtime 1x.
func BenchmarkAttendance(b *testing.B) {
	const grace, rest = 5 * time.Second, 20 * time.Second
	for _, shape := range []struct{ groups, players int }{{1, 10}, {1, 5000}, {3000, 3000}} {
		for _, attendance := range []string{"", attendanceBy("here", int(grace.Milliseconds()))} {
			b.Run(fmt.Sprintf("%d in %d/attendance=%v", shape.players, shape.groups, attendance != ""), func(b *testing.B) {
				c := localtest.Up(b, localtest.SmallCity())
				c.Must(deployLobby(b, "strict", attendance)...)
				for i := range shape.players {
					attend(b, c, fmt.Sprint("player", i), strconv.Itoa(i%shape.groups), "here", "e1")
				}
				sum := func(metric string, nodes ...string) (total float64) {
					for _, node := range nodes {
						for line := range strings.Lines(c.Do(node, "GET", "/metrics", "").Body) {
							if fields := strings.Fields(line); len(fields) == 2 && strings.HasPrefix(line, metric) {
								n, _ := strconv.ParseFloat(fields[1], 64)
								total += n
							}
						}
					}
					return total
				}
				time.Sleep(rest)
				const cpu, syncs = "process_cpu_seconds_total", "tagalong_disk_syncs_total"
				edge, others, synced := sum(cpu, "e1"), sum(cpu, c.Names("e1")...), sum(syncs, c.Names()...)
				time.Sleep(rest)
				b.ReportMetric(100*(sum(cpu, "e1")-edge)/rest.Seconds(), "edge-%core")
				b.ReportMetric(100*(sum(cpu, c.Names("e1")...)-others)/rest.Seconds(), "others-%core")
				b.ReportMetric((sum(syncs, c.Names()...)-synced)/rest.Seconds(), "syncs/s")
				if attendance == "" {
					return
				}
				killed := time.Now()
				c.Fault("kill", "e1")
				time.Sleep(grace + 10*time.Second) // since a call would wake a group
				var last int64
				for i := range shape.groups {
					var got struct{ Turns, At int64 }
					if err := json.Unmarshal([]byte(c.MustCall("r1", fmt.Sprint("lobby/", i), "turns", "").Body), &got); err != nil || got.Turns != int64(2*shape.players/shape.groups) {
						b.Fatalf("lobby %d has %+v (%v)", i, got, err)
					}
					last = max(last, got.At)
				}
				b.ReportMetric((time.UnixMilli(last).Sub(killed) - grace).Seconds(), "s-past-grace")
			})
		}
	}
}
