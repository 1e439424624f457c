package transport

import (
	"crypto/tls"
	"encoding/base32"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tagalong/internal/server/pki"
)

// A member's pass travels as further protocols, and a joiner's as the server's name, since it may offer only one.
// A release that knows no passes ignores both.
const (
	passPrefix     = "tagalong-pass/"
	passChunkBytes = 255 - len(passPrefix)
)

var (
	asLabel   = base32.StdEncoding.WithPadding(base32.NoPadding)
	ownJoiner = rand.Uint64()
	lastStamp atomic.Uint64
)

// nextStamp follows the date, so as to rise across restarts too.
func nextStamp() uint64 {
	for {
		last := lastStamp.Load()
		if next := max(last+1, uint64(max(time.Now().UnixNano(), 0))); lastStamp.CompareAndSwap(last, next) {
			return next
		}
	}
}

// dialConfig is tlsConfig with the node's pass.
func dialConfig(id pki.Identity, protocols []string, check func(pki.Holder) error) *tls.Config {
	config := tlsConfig(id, slices.Clip(protocols), check)
	for chunk := range slices.Chunk(id.Pass(nextStamp()), passChunkBytes) {
		config.NextProtos = append(config.NextProtos, passPrefix+string(chunk))
	}
	return config
}

func joinPass(token string) string {
	if token == "" {
		return ""
	}
	return asLabel.EncodeToString(pki.HashToken(token).JoinPass(ownJoiner, nextStamp()))
}

// A pass is one that has been checked. A stranger has the zero pass.
type pass struct {
	holder string
	stamp  uint64
}

func (n *Network) passIn(hello *tls.ClientHelloInfo) pass {
	var shown []byte
	for _, protocol := range hello.SupportedProtos {
		if chunk, ok := strings.CutPrefix(protocol, passPrefix); ok {
			shown = append(shown, chunk...)
		}
	}
	if holder, stamp, err := n.cfg.Credentials.Identity().Root.OpenPass(shown); err == nil && n.cfg.Credentials.Admits(holder) == nil {
		return pass{holder.Name, stamp}
	}
	if shown, err := asLabel.DecodeString(hello.ServerName); err == nil && n.cfg.Trust != nil {
		if joiner, stamp, ok := n.cfg.Trust().OpenJoinPass(shown); ok {
			return pass{fmt.Sprint("joiner ", joiner), stamp}
		}
	}
	return pass{}
}
