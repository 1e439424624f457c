package journal

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

var (
	issueRow        = regexp.MustCompile(`(?m)^\| \[([\w-]+)\]\(\.\./journal/([\w/-]+\.md)`)
	expectedFailure = regexp.MustCompile(`\b(?:knownbug\.Shows|stage\.(?:Shows|ShowsAt|ShowsOnSquare|MustShow))\(t, (?:[\w.]+, )?"([\w-]+)"`)
	// An entry is open while it says, in the present tense, that a test is expected to fail.
	openEntry = regexp.MustCompile(`(?:\bis|\bare|,) expected to fail`)
	grave     = regexp.MustCompile(`(?s)## Lost data.*## Groups that stop`)
	inReadme  = regexp.MustCompile(`\[([\w-]+)\]\(journal/bugs/`)
)

func TestEachKnownIssueHasATestThatIsExpectedToFail(t *testing.T) {
	tested := map[string]bool{}
	for _, source := range files(t, ".go") {
		maps.Copy(tested, matches(expectedFailure, 1, read(t, source)))
	}
	for _, script := range glob(t, "../known-issues/*/run") {
		tested[filepath.Base(filepath.Dir(script))] = true
	}
	mustAgree(t, matches(issueRow, 1, knownIssues(t)), tested, "the tests that are expected to fail")
}

func TestEachKnownIssueHasAnOpenEntry(t *testing.T) {
	open := map[string]bool{}
	for _, entry := range glob(t, "bugs/*/*.md") {
		if openEntry.MatchString(read(t, entry)) {
			open[entry] = true
		}
	}
	mustAgree(t, matches(issueRow, 2, knownIssues(t)), open, `the entries that say of a test that it "is expected to fail"`)
}

func TestTheReadmeHasEachLossWrongAnswerAndSecurityHole(t *testing.T) {
	mustAgree(t, matches(issueRow, 1, grave.FindString(knownIssues(t))), matches(inReadme, 1, read(t, "../README.md")), "the README's known issues")
}

func knownIssues(t *testing.T) string { return read(t, "../docs/known-issues.md") }

func matches(pattern *regexp.Regexp, group int, text string) map[string]bool {
	found := map[string]bool{}
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found[match[group]] = true
	}
	return found
}

func mustAgree(t *testing.T, listed, others map[string]bool, what string) {
	t.Helper()
	if len(listed) == 0 {
		t.Fatal("docs/known-issues.md has no such rows")
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if !others[name] {
			t.Errorf("%s is in docs/known-issues.md, but not among %s", name, what)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		if !listed[name] {
			t.Errorf("%s is among %s, but not in that part of docs/known-issues.md", name, what)
		}
	}
}
