package replay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
)

// office is where the admin token is used for logins: at a regional, as a studio would.
func (r *run) office() *client.Admin {
	return r.admins[max(slices.IndexFunc(r.net.nodes, func(n member.Profile) bool { return n.Kind == member.Regional }), 0)]
}

func (r *run) credential() string {
	return fmt.Sprintf("server_replay-%08x", crc32.ChecksumIEEE([]byte(r.id)))
}

// access gives a client its token through a source, so that it tries again at a node that has yet to hear of it.
func (r *run) access(token string, d *dialer) client.Config {
	return client.Config{HTTP: r.HTTP, TLS: r.tls, DialContext: d.dial, TokenSource: func(context.Context) (string, error) { return token, nil }}
}

// serverToken gives the run's credential as a game server. The first part adds it, and leaves it in a group for the others.
func (r *run) serverToken() (string, error) {
	if !r.leads() {
		return r.awaitServerToken()
	}
	token, err := r.office().AddCredential(r.ctx, r.credential())
	r.hasCredential = err == nil
	if refused := refusal(err); err != nil && (refused.Code == client.NotFound || refused.Code == client.BadRequest) {
		r.Progress("this cluster has no tokens for game servers, so the admin token stands in")
	} else if err != nil {
		return "", fmt.Errorf("add a credential for the game's server: %w", err)
	}
	if r.Part.Of > 1 {
		if _, err := r.callParts("token", "put", fmt.Sprintf(`{"key":"server","value":"%s"}`, token)); err != nil {
			return "", err
		}
	}
	return token, nil
}

func (r *run) awaitServerToken() (string, error) {
	for began := time.Now(); r.ctx.Err() == nil && time.Since(began) < longestMeeting; time.Sleep(pollEvery) {
		var got struct{ Value *string }
		if result, err := r.callParts("token", "get", `{"key":"server"}`); err == nil && json.Unmarshal(result, &got) == nil && got.Value != nil {
			return *got.Value, nil
		}
		r.Progress("waiting for the first part")
	}
	return "", errors.New("the first part did not come")
}

// callParts calls one of the groups through which the parts of a run talk.
func (r *run) callParts(group, method, argument string) ([]byte, error) {
	caller := r.auditors.NewClient(client.Options{Entries: r.net.entries[r.home]})
	defer func() { _ = caller.Close() }() // the group is strict, so nothing is unsaved
	reply, err := caller.Call(r.ctx, client.Request{Function: "kv", Group: r.id + "-parts-" + group, Method: method, Argument: []byte(argument)})
	return reply.Result, err
}

func (r *run) removeCredential() {
	if !r.hasCredential {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), 2*statusTimeout)
	defer cancel()
	if err := r.office().RemoveCredential(ctx, r.credential()); err != nil {
		r.Progress(fmt.Sprintf("the credential %s is left in the cluster: %v", r.credential(), err))
	}
}
