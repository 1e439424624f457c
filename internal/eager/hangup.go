package eager

import "golang.org/x/sys/unix"

// HungUp reports whether either end has closed, even if data is still unread.
func (s *Conn) HungUp() (hungUp bool) {
	err := s.Control(func(fd uintptr) {
		n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}, 0)
		hungUp = n > 0
	})
	return hungUp || err != nil
}
