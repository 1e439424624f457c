package check

import (
	"testing"

	"tagalong/internal/call"
)

func TestALocalCasIsHeldToWhatAnyRunOfItCanDo(t *testing.T) {
	for name, script := range map[string]string{
		"one that swapped isn't lost": `
			1 0 1 cas {"key":"k","old":null,"new":"a"} {"swapped":true} local
			0 8 9 get {"key":"k"} {"value":«"a"|null»} final`,
		"nor is it missing from a dump": `
			1 0 1 cas {"key":"k","old":null,"new":"a"} {"swapped":true} local
			0 8 9 dump {} {"values":{«"k":"a"|»}} final`,
		"unless its disk is": `
			1 0 1 cas {"key":"k","old":null,"new":"a"} {"swapped":true} local node=e1
			wipe «e1|e2» 2
			0 8 9 get {"key":"k"} {"value":null} final`,
		"its client doesn't see the old value again": `
			1 0 1 put {"key":"k","value":"a"} {}
			1 2 3 cas {"key":"k","old":"a","new":"b"} {"swapped":true} local
			1 4 5 get {"key":"k"} {"value":"«b|a»"}`,
		"nor does its reader": `
			1 0 1 put {"key":"k","value":"a"} {}
			1 2 3 cas {"key":"k","old":"a","new":"b"} {"swapped":true} local
			2 4 5 get {"key":"k"} {"value":"«a|b»"}
			2 6 7 get {"key":"k"} {"value":"a"}`,
		"the owner may have refused it for a later value": `
			1 0 1 put {"key":"k","value":"a"} {}
			2 2 3 put {"key":"k","value":"c"} no_answer
			1 4 5 cas {"key":"k","old":"a","new":"b"} {"swapped":true} local
			0 8 9 get {"key":"k"} {"value":"«c|a»"} final`,
		"or for want of one that its client didn't know": `
			«2|1» 0 1 put {"key":"k","value":"a"} {} local
			1 2 3 cas {"key":"k","old":"a","new":"b"} {"swapped":true} local
			0 8 9 get {"key":"k"} {"value":"a"} final`,
		"a refused one may have swapped at the owner, but not what its client had replaced": `
			1 0 1 put {"key":"k","value":"a"} {}
			«2|1» 2 3 put {"key":"k","value":"c"} {} local
			1 4 5 cas {"key":"k","old":"a","new":"b"} {"swapped":false} local
			3 6 7 get {"key":"k"} {"value":"b"}`,
		"nor what nobody wrote": `
			2 0 1 put {"key":"k","value":"«a|c»"} {}
			1 4 5 cas {"key":"k","old":"a","new":"b"} {"swapped":false} local
			0 8 9 get {"key":"k"} {"value":"b"} final`,
	} {
		judgeBoth(t, name, call.Causal, script)
	}
}
