package transport

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tagalong/internal/env"
)

func TestFramesArriveWhereverTheirStreamPauses(t *testing.T) {
	a, b := pair(t)
	a.say("b", "hello")
	b.expect("a", "hello")
	var c *conn
	a.inTurn(func() { c = a.peer("b").links[env.Prompt].conn })
	random, frames := rand.New(rand.NewPCG(1, 1)), []string{""}
	for i := range 40 {
		frames = append(frames, strings.Repeat(fmt.Sprint(i), random.IntN(12)))
	}
	var stream []byte
	for _, frame := range frames {
		stream = append(header{length: len(frame)}.append(stream), frame...)
	}
	for len(stream) > 0 {
		stream = stream[must(c.tls.Write(stream[:min(1+random.IntN(20), len(stream))])):]
		time.Sleep(time.Millisecond)
	}
	for _, frame := range frames {
		b.expect("a", frame)
	}
}
