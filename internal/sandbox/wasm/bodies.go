package wasm

import "encoding/binary"

// Bodies gives a module's code section without decoding anything, or nil if it finds none.
func Bodies(module []byte) []byte {
	const headerBytes = 8
	for rest := module[min(headerBytes, len(module)):]; len(rest) > 0; {
		size, n := binary.Uvarint(rest[1:])
		if n <= 0 || size > uint64(len(rest)-1-n) {
			break
		}
		section := rest[1+n:][:size]
		if rest[0] == codeSection {
			return section
		}
		rest = rest[1+n+len(section):]
	}
	return nil
}
