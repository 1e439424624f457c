//go:build subgo

package runtime

var dateParser value

func hostSetDateParser(_ *realm, _ value, _ uint32, a *values) value {
	dateParser = retain(js, a[0])
	return undefined
}

//wasm:call 1103
func parseUsualDate(r *realm, this value, count uint32, a *values) value

// parseDate is Date.parse, which the constructor uses too.
//
//wasm:replace 1103
func parseDate(r *realm, this value, _ uint32, a *values) value {
	text := toString(r, a[0])
	if text == exception {
		return text
	}
	argument := at[values](allocate(engine, 8))
	argument[0] = text
	instant := call(r, dateParser, undefined, 1, argument)
	if instant == undefined {
		instant = parseUsualDate(r, this, 1, argument)
	}
	deallocate(engine, addressOf(argument))
	release(r, text)
	return instant
}
