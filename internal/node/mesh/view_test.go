package mesh_test

import (
	"bytes"
	"testing"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/rollback"
	"tagalong/internal/wire"
)

var unconfirmed = rollback.UnconfirmedWrite{Group: "f/claimed", Voter: lanetest.Voter("b")}

// update stands for any message of a lane.
type update struct{ number uint64 }

func (*update) Kind() wire.Kind      { return wire.Update }
func (u *update) Code(c *wire.Coder) { wire.Fixed64(c, &u.number) }

func TestAnEarlyPromiseIsNotedBeforeAnyFrameLeaves(t *testing.T) {
	n := lanetest.New(t)
	mark, left := n.View.Dirty(), 0
	n.OnFrame = func() {
		if left++; n.View.Host.Watermark().Promised != uint64(mark) {
			t.Error("a frame has left first")
		}
	}
	n.View.Links.SendBulk(unconfirmed.Voter.Node, &update{})
	n.View.Guard.PromiseEarly(unconfirmed, mark)
	if n.Turn(); left != 1 {
		t.Errorf("%d frames left", left)
	}
}

func TestAUnconfirmedIsStoredWithItsTurn(t *testing.T) {
	n, stored := lanetest.New(t), false
	n.View.Guard.KeepUnconfirmed(unconfirmed, 9)
	if mark := n.View.Dirty(); n.View.Guard.Witnessed() != mark {
		t.Error("the lane needn't wait for its own claim")
	}
	n.Turn()
	n.View.Disk.Scan(keyspace.UnconfirmedWrites.Start(), keyspace.UnconfirmedWrites.End(), func(_, value []byte) bool {
		stored = bytes.Contains(value, []byte(unconfirmed.Group))
		return !stored
	})
	if !stored {
		t.Error("the sync has started without it")
	}
}

func TestStoredCountCoversTheMessagesThatCameBefore(t *testing.T) {
	n := lanetest.New(t)
	frames.Handle(n.View.Links.Inbox, func(frames.Sender, *update) { n.View.Guard.KeepUnconfirmed(unconfirmed, 9) })
	n.Receive("b", 1, &update{})
	n.Deliver("b", lanetest.Blank(wire.Introduce))
	n.EndSync()
	if vouches := n.Take("b", wire.Vouch); len(vouches) != 1 || !bytes.Contains(vouches[0], []byte(unconfirmed.Group)) {
		t.Errorf("b is told %q", vouches)
	}
}

func TestAMalformedMessageEndsOnlyItsFrame(t *testing.T) {
	n, sum := lanetest.New(t), uint64(0)
	frames.Handle(n.View.Links.Inbox, func(_ frames.Sender, u *update) { sum += u.number })
	n.Receive("b", 1, &update{1}, lanetest.Blank(wire.Update), &update{10}, lanetest.Blank(wire.Introduce), &update{100})
	n.Deliver("b", &update{1000})
	if introduced := n.Mesh.Links.Messages()["introduce"]; sum != 1001 || introduced != 0 {
		t.Errorf("it handled updates that add up to %d, and %d introductions", sum, introduced)
	}
}
