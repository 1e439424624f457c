package sandbox

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/google/uuid"

	"tagalong/guest/entry/outward"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/outbound"
)

func (in *instance) sendOr(a []uint64) {
	message := in.message(a)
	message.Key = in.replyMethod(a[8], a[9])
	in.record(message)
}

func (in *instance) request(a []uint64) {
	effect, _ := in.requestIn(a)
	in.record(effect)
}

func (in *instance) requestAlone(a []uint64) {
	effect, key := in.requestIn(a)
	lifetime, deadline := int64(a[14]), int64(0)
	if lifetime < 0 {
		in.fail("a request can't be given up after %d ms", lifetime)
	} else if lifetime > 0 {
		deadline = in.now().UnixMilli() + min(lifetime, math.MaxInt64/2)
	}
	effect.To.Name = outbound.Alone(effect.To.Name, key, len(in.effects), in.inv.Now.UnixMilli(), deadline)
	in.record(effect)
}

func (in *instance) requestIn(a []uint64) (_ function.Effect, key string) {
	endpoint := in.name(a[0], a[1], "endpoint")
	r := outbound.Request{
		Key:         in.requestKey(),
		Method:      cmp.Or(string(in.bounded(a[2], a[3], call.MaxNameBytes, "a request's method")), outward.UsualMethod),
		Path:        string(in.bounded(a[4], a[5], outbound.MaxPathBytes, "a request's path")),
		ContentType: string(in.bounded(a[6], a[7], call.MaxNameBytes, "a content type")),
		Body:        in.bounded(a[8], a[9], outbound.MaxBodyBytes, "a request's body"),
		Context:     in.bounded(a[12], a[13], outbound.MaxBodyBytes, "a request's context"),
	}
	if err := cmp.Or(outbound.CheckName(endpoint), r.Check()); err != nil {
		in.fail("%v", err)
	}
	effect := function.Effect{Op: function.Send, To: call.Group{Function: outbound.Function, Name: endpoint}, Method: r.Method, Value: r.Bytes()}
	if uint32(a[11]) != 0 {
		effect.Key = in.replyMethod(a[10], a[11])
	}
	return effect, r.Key
}

// requestKey is random, since a count would be used again after a restore. The function can't see it, so its run may still be blind.
func (in *instance) requestKey() string {
	const random = 4 // the version of UUID that services expect
	return uuid.NewHash(sha256.New(), uuid.Nil, fmt.Appendln(nil, in.inv.Seed, in.inv.Now.UnixMilli(), len(in.effects), in.inv.Group), random).String()
}

func (in *instance) replyMethod(address, length uint64) string {
	name := in.publicName(address, length, "method")
	if method := in.methods[name]; !method.Write || method.Access != function.NoPlayers {
		in.fail("%v", outward.BadReplyMethod(name))
	}
	return name
}
