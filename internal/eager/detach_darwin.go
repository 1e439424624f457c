package eager

import "errors"

// Detach is of no use here, where nothing but Go's poller can watch a socket.
func (*Conn) Detach() error { return errors.ErrUnsupported }
