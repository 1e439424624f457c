//go:build subgo

package runtime

// The engine has limits that Node hasn't. A script could catch their errors and go on to commit what Node wouldn't, so they fail its call.

// beginsLike compares the first 16 bytes.
func beginsLike(text, known address) bool {
	return wordAt(text) == wordAt(known) && wordAt(text+8) == wordAt(known+8)
}

func failWith(message address) {
	length := uint32(0)
	for byteAt(message+length) != 0 {
		length++
	}
	fail(message, length)
}

//wasm:call JS_ThrowRangeError
func throwRangeError(r *realm, format, arguments address) value

//wasm:replace JS_ThrowRangeError
func noteRangeError(r *realm, format, arguments address) value {
	if beginsLike(format, cString("Maximum call stack size exceeded")) {
		failWith(cString("the function's calls nest too deeply"))
	} else if beginsLike(format, cString("too many arguments")) {
		failWith(cString("a call with over 65,535 arguments is not supported in a function"))
	} else if beginsLike(format, cString("BigInt is too large")) {
		failWith(cString("a bigint of over a million bits is not supported in a function"))
	}
	return throwRangeError(r, format, arguments)
}

//wasm:call 966
func refusePattern(parser, format, arguments address)

//wasm:replace 966
func notePatternError(parser, format, arguments address) {
	if beginsLike(format, cString("too many captures")) {
		failWith(cString("a regular expression with over 254 groups is not supported in a function"))
	}
	refusePattern(parser, format, arguments)
}
