package operate

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// Keys of an archive: a receipt, and ledgers with a horizon or a floor.
func heardFrom(sender string) state.Change {
	return state.Change{Key: "i" + sender, Value: []byte{1, 0, 0}} // a number, an age, and no "bounced"
}

var (
	forgotSenders   = state.Change{Key: "l", Value: []byte{1, 0, 0, 0, 0, 0, 0, 0, 0}}
	forgotReceivers = state.Change{Key: "l", Value: []byte{0, 1, 0, 0, 0, 0, 0, 0, 0}}
)

// overwrite restores a backup of the group saved/a over a cluster of the given groups, which it changes, and says which others were emptied or asked about.
func overwrite(t *testing.T, groups map[string][]state.Change, linked Linked) (result Restored, emptied []string, asked []call.Group) {
	strict := function.Manifest{Level: call.Strict}
	functions := []client.Deployment{{Name: "later", Version: 1, Manifest: strict}, {Name: "saved", Version: 1, Manifest: strict}}
	archiveOf := func(group string) []byte { // as after an earlier restore
		return (&archives.Archive{Function: strings.Split(group, "/")[0], Level: call.Strict, Epoch: 1 << 41, Keys: groups[group]}).Bytes()
	}
	var file bytes.Buffer
	w, _ := newArchiveWriter(&file)
	err := errors.Join(w.putJSON(manifestEntry, manifest{Format: backupFormat, Functions: functions[1:]}),
		w.putGroup(groupsPrefix, call.Group{Function: "saved", Name: "a"}, archiveOf("saved/none")),
		w.putJSON(summaryEntry, Summary{Ended: time.Now(), Groups: 1}), w.close())
	if err != nil {
		t.Fatal(err)
	}
	var lock sync.Mutex
	node := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		lock.Lock()
		defer lock.Unlock()
		body, _ := io.ReadAll(r.Body)
		var answer any = map[string]any{"for_ms": 600_000, "consistency": "strict"}
		name, ofGroups := strings.CutPrefix(r.URL.Path, "/v1/groups/")
		switch group, isArchive := strings.CutSuffix(name, "/archive"); {
		case strings.HasPrefix(name, "/v1/bulk/"): // leaves all to be done singly
			return
		case isArchive && r.Method == http.MethodGet:
			_, _ = out.Write(archiveOf(group))
			return
		case isArchive:
			if archive, err := archives.Parse(body); err == nil {
				groups[group] = archive.Keys
			}
			if group != "saved/a" {
				emptied = append(emptied, group)
			}
		case name == "/v1/status":
			answer = statusOf(service.Status{})
		case name == "/v1/functions":
			answer = schema.Functions{Functions: functions}
		case ofGroups && r.URL.Query().Get("deleted") == "" && !strings.Contains(name, "/"):
			var page schema.GroupPage
			for group := range maps.Keys(groups) {
				if own, ok := strings.CutPrefix(group, name+"/"); ok {
					page.Groups = append(page.Groups, own)
				}
			}
			answer = page
		}
		_ = json.NewEncoder(out).Encode(answer)
	}))
	defer node.Close()
	result, err = Connect([]string{node.URL}, "token").Restore(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{Overwrite: true, Linked: linked})
	if question, ok := errors.AsType[*Question](err); ok {
		asked = question.Linked
	} else if err != nil {
		t.Fatal(err)
	}
	return result, slices.Sorted(slices.Values(emptied)), asked
}

// mustAsk demands that a restore with no --linked names so many groups, and empties none.
func mustAsk(t *testing.T, groups map[string][]state.Change, count int) {
	t.Helper()
	if _, emptied, asked := overwrite(t, groups, ""); len(emptied) > 0 || len(asked) != count {
		t.Errorf("it emptied %v, and asked about %v", emptied, asked)
	}
}

func TestAGroupThatHasForgottenItsPeersIsNotTakenForUnlinked(t *testing.T) {
	for name, test := range map[string]struct {
		ours            []state.Change
		emptied, failed int
	}{
		"the other side remembers":      {[]state.Change{heardFrom("later/market")}, 2, 0},
		"both sides have forgotten":     {[]state.Change{forgotSenders}, 0, 2},
		"the other side forgot no such": {[]state.Change{forgotReceivers}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			groups := map[string][]state.Change{
				"saved/a": test.ours, "later/market": {forgotReceivers}, "later/vault": {heardFrom("later/market")}, "later/apart": nil,
			}
			mustAsk(t, groups, test.emptied+test.failed)
			result, emptied, _ := overwrite(t, groups, EmptyLinked)
			if len(emptied) != test.emptied || len(result.Failed) != test.failed || result.Kept != 3-test.emptied-test.failed {
				t.Errorf("%v were emptied: %+v", emptied, result)
			}
			if again, _, _ := overwrite(t, groups, EmptyLinked); len(again.Failed) != test.failed {
				t.Errorf("a second run gave %+v", again)
			}
		})
	}
}

func TestAGroupIsNotEmptiedForAFailedMessageThatAnEarlierReleaseCounted(t *testing.T) {
	for name, count := range map[string]state.Change{
		"a receipt":                   {Key: "isaved/a", Value: []byte{1, 0, 1}},                       // a number, an age, and "bounced"
		"the first release's receipt": {Key: "isaved/a", Value: []byte{1}},                             // whether the letter ran or was dropped
		"a channel":                   {Key: "nsaved/a", Value: []byte{1, 1, 0, 0, 80, 0, 0, 0, 0, 0}}, // with 40 bytes of failed letters
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustAsk(t, map[string][]state.Change{"saved/a": nil, "later/shop": {count}}, 1)
		})
	}
}

func TestASenderIsNeverEmptiedUnasked(t *testing.T) {
	old := state.Change{Key: "nsaved/a", Value: []byte{1, 1, 0}} // whether the letter ran or was discarded
	taken := state.Change{Key: "nsaved/a", Value: []byte{1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}}
	for name, test := range map[string]struct {
		sender   state.Change
		receiver []state.Change
	}{
		"it failed":                       {old, []state.Change{{Key: "ilater/shop", Value: []byte{1, 0, 1}}}},
		"it found no function":            {old, nil},
		"it ran":                          {old, []state.Change{heardFrom("later/shop")}},
		"this release's needs no receipt": {taken, []state.Change{forgotSenders}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustAsk(t, map[string][]state.Change{"saved/a": test.receiver, "later/shop": {test.sender}}, 1)
		})
	}
}

func TestAMessageThatCameBackUnderTheFourthReleaseProvesNoLink(t *testing.T) {
	t.Parallel()
	taken := state.Change{Key: "nsaved/deleted", Value: []byte{1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}}
	bounced := state.Change{Key: "isaved/deleted", Value: []byte{1, 0, 1}}
	for _, counts := range [][]state.Change{{taken}, {bounced, taken}} {
		mustAsk(t, map[string][]state.Change{"saved/a": nil, "later/guild": counts}, 1)
	}
}

func TestAMessageThatCameBackProvesNoLinkToAGroupThatLivesAgain(t *testing.T) {
	t.Parallel()
	taken := state.Change{Key: "nsaved/a", Value: []byte{1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}}
	mustAsk(t, map[string][]state.Change{"saved/a": nil, "later/guild": {taken}}, 1)
}
