package e2e

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// prometheus is the URL of a real one.
type prometheus string

// startPrometheus uses the packaged files, but for their hosts and their waits.
func startPrometheus(t *testing.T, c *localtest.Cluster) prometheus {
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", reservePorts(t, 1))
	here := strings.NewReplacer("https://r1.example.net:7480", c.Node("r1").URL, "https://r2.example.net:7480", c.Node("r2").URL, "15s", "1s", "/etc/prometheus", dir)
	for name, text := range map[string]string{
		"prometheus.yml": here.Replace(contentOf(t, "../packaging/monitoring/prometheus.yml")),
		"alerts.yaml":    regexp.MustCompile(`for: \w+`).ReplaceAllString(contentOf(t, "../docs/alerts.yaml"), "for: 0s"),
		"tagalong.token": c.Must("credentials", "add", "metrics"),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	localtest.StartCommand(t, exec.Command("prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address)).AwaitOutput("Server is ready")
	return prometheus("http://" + address)
}

func contentOf(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// await waits until a query has a result. If any are given, its series must be of just those instances.
func (p prometheus) await(t *testing.T, query string, instances ...string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		r := localtest.Do("GET", string(p)+"/api/v1/query?query="+url.QueryEscape(query), "")
		if err := r.Failure(); err != nil {
			return err
		}
		var found []string
		for _, series := range decode[struct {
			Data struct {
				Result []struct{ Metric map[string]string }
			}
		}](t, r.Body).Data.Result {
			found = append(found, series.Metric["instance"])
		}
		if slices.Sort(found); found == nil || instances != nil && !slices.Equal(found, slices.Sorted(slices.Values(instances))) {
			return fmt.Errorf("%s gives %q, want %q", query, found, instances)
		}
		return nil
	})
}

func TestPrometheusFindsEveryNodeAndAlertsOnOneThatIsKilled(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("it needs Prometheus")
	}
	c := up(t)
	c.MustCall("e1", "score/team", "add", `{"n":1}`)
	p := startPrometheus(t, c)
	p.await(t, "up == 1", c.Names()...)
	p.await(t, `up{node_kind="regional"}`, regionals...)

	dashboard := contentOf(t, "../packaging/monitoring/dashboard.json")
	// These need HTTPS and a feed's reader. TestDocumentedMetricsExist has a node with both.
	absent := []string{"tagalong_certificate_expiry_timestamp_seconds", "tagalong_feed_held_ratio"}
	for _, name := range regexp.MustCompile(`(tagalong|process)_\w+`).FindAllString(contentOf(t, "../docs/alerts.yaml")+dashboard, -1) {
		if !slices.Contains(absent, name) {
			p.await(t, name)
		}
	}
	variables := strings.NewReplacer("$__rate_interval", "5m", "$metro", ".+")
	for _, panel := range decode[struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}](t, dashboard).Panels {
		p.await(t, variables.Replace(panel.Targets[0].Expr))
	}

	const gone = `ALERTS{alertname="NodeIsGone",alertstate="firing"}`
	p.await(t, "absent("+gone+")")
	c.Fault("kill", "e4")
	p.await(t, gone, "e4")
	if rules := localtest.Do("GET", string(p)+"/api/v1/rules", "").Body; !strings.Contains(rules, `"health":"ok"`) || strings.Contains(rules, `"health":"err"`) {
		t.Errorf("an alert can't be evaluated: %s", rules)
	}
}
