package endpoint

import (
	"bytes"
	"io"
	"log"
)

// hideStrayBytes keeps what a service sends after its response out of the standard log, where net/http quotes it. It may repeat a request's secrets.
func hideStrayBytes() {
	if _, hidden := log.Writer().(strayFilter); !hidden {
		log.SetOutput(strayFilter{log.Writer()})
	}
}

type strayFilter struct{ out io.Writer }

func (f strayFilter) Write(line []byte) (int, error) {
	const stray = "Unsolicited response received on idle HTTP channel"
	before, _, found := bytes.Cut(line, []byte(stray))
	if !found {
		return f.out.Write(line)
	}
	_, err := io.WriteString(f.out, string(before)+stray+"\n")
	return len(line), err
}
